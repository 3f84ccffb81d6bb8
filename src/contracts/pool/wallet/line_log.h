// All of a member's lines as they stood at any past position. Their postings say that too, but for
// a page of the store each. So every transaction that changes lines logs those, and with them the
// next few of the others in turn. Any stretch of the log that is one turn long then has every line,
// however long the history is.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/pool/wallet/credit_line.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class LineLog {
 public:
  static constexpr std::string_view kTable = "line_log.1";  // By position.

  // For any one thread, once the store has saved all that is before `end`.
  class Reader {
   public:
    explicit Reader(ledger::Position end) : rest_{{}, wallet::ordered_key(end), true} {}

    // It says whether there is more to read.
    Result<bool> read_some(wallet::Storage& storage);
    // Ask these once all is read. The log may lack some lines until it has made its first turn.
    const CreditLine* find(const LineId& id) const;
    bool has_every_line() const { return lines_.size() == line_count_; }

   private:
    wallet::KeyRange rest_;
    size_t line_count_ = SIZE_MAX;
    absl::flat_hash_map<std::pair<MemberId, MemberId>, CreditLine> lines_;
  };

  explicit LineLog(wallet::Store& store) : store_(store) {}

  // `lines` are as the transaction at `position` left them.
  void add(ledger::Position position, const std::map<LineId, CreditLine>& lines,
           std::vector<LineId> changed);

 private:
  wallet::Store& store_;
  std::optional<LineId> last_in_turn_;
};

}  // namespace pledger::pool
