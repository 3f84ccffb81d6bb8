// Reads what a bank sends back: statements (camt.053), notifications (camt.054) and status reports
// (pain.002), in any version and inside any envelope. Real files stray from their schemas, so it
// asks only for what it uses. It says what a file says, and knows nothing of orders or loans.
#pragma once

#include "iso20022/xml.h"

namespace pledger::iso20022 {

inline constexpr size_t kMaxItems = 100'000;  // Movements and statuses, in one file.

// An amount has no sign, and at least two decimals. It has more only if they are not zeros.
struct Money {
  std::string amount;
  std::string currency;
  bool operator==(const Money&) const = default;
};

// What the sender of a transfer called it. Each is empty if the file lacks it.
struct SendersIds {
  std::string message{};
  std::string batch{};
  std::string instruction{};
  std::string end_to_end{};
  std::string uetr{};
  bool operator==(const SendersIds&) const = default;
};

// An invoice that a structured remittance names.
struct Invoice {
  std::vector<std::string> names;  // Its number and its creditor's reference, if it has them.
  std::optional<Money> paid{};     // Its currency is XXX, which means none, if it cannot be read.
  bool operator==(const Invoice&) const = default;
};

// An entry that has several transactions.
struct Sum {
  std::string bank_ref;
  Money money;
  bool is_credit = false;
  bool is_reversal = false;
  bool operator==(const Sum&) const = default;
};

// One movement of money: an entry, or one transaction of an entry that has several.
struct Movement {
  std::string account;    // Whose statement it is on.
  std::string statement;  // That statement's id.
  Money money;
  bool is_credit = false;
  bool is_booked = false;    // Otherwise it is pending, future or only for information.
  bool is_reversal = false;  // Or a return.
  // It is an entry of several transactions, which the file does not list in full, or whose amounts
  // do not add up to it.
  bool is_lump = false;
  std::optional<Sum> sum{};           // That it is a part of, if that has a reference.
  std::string instructed_currency{};  // If the sender gave another.
  std::string date{};                 // Its value date, or else its booking date, or nothing.
  // The bank's own references, the most exact first. A notification and a statement may each give
  // only some of them. That of an entry with several transactions is followed by a number.
  std::vector<std::string> bank_refs{};
  SendersIds ids{};
  // The debtor of a credit, or the creditor of a debit.
  std::string party{};
  std::string party_account{};
  std::string party_bic{};
  std::vector<Invoice> invoices{};
  std::vector<std::string> remittance{};  // The sender's free text.
  std::string note{};                     // The bank's.
  bool operator==(const Movement&) const = default;
};

// A movement, with the rest of what its file says of it. A wallet stores the Movement and makes
// entries' ids of its fields, so those must be read as they always were.
struct ListedMovement : Movement {
  bool is_in_a_notification = false;  // Otherwise it is in a statement.
  std::string page{};                 // Of its statement, if that has several.
  std::string entry_ref{};            // NtryRef, which may be unique only within its statement.
  std::string transaction_id{};       // The first bank's, which the others pass on.
  std::string party_routing{};        // The number of the party's bank in a clearing system.
  std::optional<Money> gross{};       // What was sent, if charges have made the entry smaller.
  std::optional<Money> whole{};       // Its entry's amount, if it is one transaction of several.
  // Words, or a code of the bank's own, suggest what `is_reversal` does not say.
  bool may_be_a_reversal = false;
  // One of its `invoices` is a document of another kind, such as a purchase order.
  bool names_other_documents = false;
  bool operator==(const ListedMovement&) const = default;
};

// Of a transfer if its ids name one, else of a batch if they name one, and else of a whole message.
struct Status {
  enum class Scope : uint8_t { message, batch, transfer };
  friend constexpr Scope last_value(Scope) { return Scope::transfer; }

  Scope scope{};
  SendersIds ids;
  std::string code;                    // Such as ACCP or RJCT.
  std::vector<std::string> reasons{};  // Their codes, and those of its batch and message.
  std::string note{};
  bool operator==(const Status&) const = default;

  bool is_rejection() const { return code == "RJCT" || code == "CANC"; }
  // The bank says that it has had the same before, so the first may well have been paid.
  bool is_about_a_duplicate() const;
  // It says that a credit transfer will not be paid, for a reason that rules out that it has been.
  bool is_plain_rejection() const;
  // It says that a credit transfer is on its way, or has been paid.
  bool is_progress() const;
};

inline bool means_paid(std::string_view code) { return code == "ACSC" || code == "ACCC"; }

struct BankFile {
  std::string kind;  // Such as "camt.053".
  std::string id;
  std::vector<ListedMovement> movements;
  std::vector<Status> statuses;  // The narrowest come first.
};

// Errors are `bad_document` and `too_large`.
Result<BankFile> read_bank_file(ByteView file);

}  // namespace pledger::iso20022
