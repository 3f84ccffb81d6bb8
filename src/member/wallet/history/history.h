// A member's history: a line for each thing that the ledger holds of it, in the ledger's order.
#pragma once

#include <variant>

#include "ledger/seal.h"
#include "notes/note.h"
#include "wallet/requests/request.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {

// What another member's request sent to this one.
struct Transfer {
  MemberId from = 0;
  Operation operation{};
  Amount amount;
  std::string ref;  // Empty if the sender's reference does not travel with it.
  Bytes details;
  bool operator==(const Transfer&) const = default;
};

// The genesis, or a later act, gave the member something.
struct Opening {
  bool operator==(const Opening&) const = default;
};

using Event = std::variant<Decision, Transfer, Opening>;

// What a contract reads from a row of the ledger.
struct HistoryLine {
  Event what;
  notes::Values change{};  // To the member's balances. Zero in a contract that moves no money.
  std::string about{};  // Another request's reference, or an id, that a search should find it by.
  bool is_overtaken = false;  // The ledger gives that reason for a withdrawal. See kOvertaken.
  // For the request's answer, if the transaction says more of it than its message does.
  std::optional<Bytes> details_as_entered{};
};

// All but the clerks' names comes from the ledger, so a restored wallet has the same entries.
struct HistoryEntry {
  uint64_t sequence = 0;      // Rises, with gaps.
  uint64_t unix_time_ms = 0;  // Of its seal.
  ledger::Position position = 0;
  Event what;
  std::string clerk;
  notes::Values change{};
  notes::Values after{};  // The sum of all changes up to and including this one.
  std::string approver;
  std::string declined_by;
  std::string about;
  bool operator==(const HistoryEntry&) const = default;
};

// Turns a member's lines into entries, one seal after another.
class HistoryBuilder {
 public:
  explicit HistoryBuilder(const notes::Values& balances = {}) : balances_(balances) {}

  // Takes a line of the transaction at `position`, and returns its entry, which names no clerk.
  HistoryEntry& add(const ledger::SealHeader& seal, ledger::Position position, HistoryLine line);
  // The entries since the last call. Call it at the end of each seal.
  std::vector<HistoryEntry> take() { return std::exchange(entries_, {}); }

 private:
  notes::Values balances_;
  std::vector<HistoryEntry> entries_;
};

// Above the sequence of every entry up to this position.
uint64_t sequence_after(ledger::Position position);

// For HistoryQuery::with_labels. Its `containing` looks in the ref, the clerks and the
// counterparty.
uint32_t label_of(Operation operation);
inline constexpr uint32_t kCommittedLabel = 1U << 8;  // Transfers and openings have it too.
inline constexpr uint32_t kRefusedLabel = 1U << 9;
inline constexpr uint32_t kReceivedLabel = 1U << 10;
inline constexpr uint32_t kRejectedLabel = 1U << 11;  // Withdrawals have it too.
// For HistoryQuery::containing: a clerk's whole name, as it stands in a row's text.
HistoryQuery::Spellings spellings_of_clerk(const std::string& name);

HistoryRow to_row(const HistoryEntry& entry, const notes::Registry& registry);
Result<std::vector<HistoryEntry>> from_rows(std::span<const HistoryRow> rows);

}  // namespace pledger::wallet
