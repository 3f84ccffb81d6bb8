// All that has happened on each line, in the ledger's order. The loans follow from it, and so do a
// line's statement and its figures at any past time.
#pragma once

#include "contracts/pool/wallet/credit_line.h"
#include "wallet/store/store.h"

namespace pledger::pool {

// One of the member's own lines.
struct Account {
  bool is_lent = false;
  MemberId other = 0;
  auto operator<=>(const Account&) const = default;
};

// The start of the keys of an account's rows. They sort as accounts do.
Bytes prefix_of(const Account& account);
// The keys of one account, or of all on one side.
wallet::KeyRange keys_of(bool is_lent, std::optional<MemberId> other);

// From format 4, no payback goes to a loan before that loan's value date. Until then one passes
// over loans only if it says so, and never over one that was accepted before the day of its payout.
// Release 0.6 books by that rule, so both sides must keep to it on the formats that 0.6 reads.
constexpr bool books_by_value_dates(ledger::Format format) { return format > ledger::Format::v3; }

struct Posting {
  enum Kind : uint8_t {
    grant,
    release,
    payment,
    payout,
    returned,
    payback,
    stop,
    resume,
    cut,
    write_off,
    terms,
    extension,
    reversal,
    cancellation,
    write_back,
    refund,
    repricing,
  };
  friend constexpr Kind last_value(Kind) { return repricing; }

  Account account;
  Place step;  // Unlike an id, its index also counts what the other side is not told.
  uint64_t unix_time_ms = 0;
  bool is_between_banks = false;
  Kind kind{};
  std::string ref;  // For anything about a payment, the payment's.
  Amount amount;
  // The payment or the payback. A payback of format 1 has none, since its receiver saw only sums.
  std::optional<Place> id;
  Bytes details;
  CreditLine after;
  std::vector<Place> loans;  // That a payback or a repricing counts for. The loan book fills it in.
  bool goes_by_value_dates = false;  // See `books_by_value_dates`.

  Amount change_of_paid_out() const;
  Amount change_of_credit() const;
  // Between banks one wire is on both lines, and each has only the part that is not set off.
  Amount change_of_loans() const;
  bool moves_money() const { return kind == payout || kind == payback || is_correction(); }
  bool is_correction() const { return kind == reversal || kind == cancellation; }  // Of loans.
  ledger::Position first_position_booked_again() const;                            // By such a one.
};
inline bool read_custom(Decoder& in, Posting& row) { return read_as_far_as_stored(in, row); }
std::string_view to_string(Posting::Kind kind);
// That of its kind, unless it is a payout or a payback with no wire.
std::string_view name_of_entry(const Posting& posting);
// What a payback has added to the credit of its line, which its reversal takes back.
inline Amount surplus_held_by(const Posting& payback) {
  return std::max(Amount{}, payback.change_of_credit());
}
inline Place step_after(const Place& step) { return {step.position, uint8_t(step.index + 1)}; }

class Postings {
 public:
  static constexpr std::string_view kTable = "postings.1";  // By account and step.
  static Bytes key(const Account& account, const Place& step);

  explicit Postings(wallet::Store& store) : store_(&store) {}

  Result<> erase_saved();
  void put(const Posting& posting);
  Result<std::vector<Posting>> read(const wallet::KeyRange& keys, size_t most) const;
  // The one with this reference, among those that the transaction at `position` made.
  Result<std::optional<Posting>> find_payback(const Account& account, ledger::Position position,
                                              const std::string& ref) const;

  // The lines on which anything has ever been written off.
  Result<std::vector<Account>> with_write_offs() const;
  // The line with what is written off once this posting is made. After a read that fails the store
  // saves nothing more, so this need not report one. `outstanding` is what is left of a loan after
  // a step. Without it, the write-offs that name loans may be too high.
  using Outstanding = std::function<Amount(const Place& loan, const Place& step)>;
  CreditLine with_write_offs_after(const Posting& last, const Outstanding& outstanding = {}) const;

 private:
  wallet::Store* store_;
};

}  // namespace pledger::pool
