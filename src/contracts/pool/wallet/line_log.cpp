#include "contracts/pool/wallet/line_log.h"

namespace pledger::pool {
namespace {

struct LoggedLine {
  LineId id;
  Bytes line;  // A CreditLine may grow, and so needs its length.
};

struct LoggedLines {
  uint32_t line_count = 0;  // Of the whole book.
  LineId last_in_turn;
  std::vector<LoggedLine> lines{};
};

// After a read that fails the store saves nothing more.
LineId last_in_turn_before(const wallet::Store& store, ledger::Position end) {
  const auto last = store.range(LineLog::kTable, {{}, wallet::ordered_key(end), true}, 1)
                        .and_then(wallet::values_in<LoggedLines>);
  return last && !last->empty() ? last->front().last_in_turn : LineId{};
}

}  // namespace

void LineLog::add(ledger::Position position, const std::map<LineId, CreditLine>& lines,
                  std::vector<LineId> changed) {
  constexpr int kOthers = 2;
  if (changed.empty()) return;
  if (!last_in_turn_) last_in_turn_ = last_in_turn_before(store_, position);
  for (int count = 0; count < kOthers; ++count) {
    const auto next = lines.upper_bound(*last_in_turn_);
    last_in_turn_ = changed.emplace_back((next != lines.end() ? next : lines.begin())->first);
  }
  std::ranges::sort(changed);
  changed.erase(std::ranges::unique(changed).begin(), changed.end());
  LoggedLines row{uint32_t(lines.size()), *last_in_turn_};
  for (const LineId& id : changed) row.lines.push_back({id, encode(lines.at(id))});
  store_.put(kTable, wallet::ordered_key(position), encode(row));
}

Result<bool> LineLog::Reader::read_some(wallet::Storage& storage) {
  constexpr size_t kRows = 1'024;
  const auto rows = storage.range(kTable, rest_, kRows);
  const auto page = rows.and_then(wallet::values_in<LoggedLines>);
  PLEDGER_TRY(page);
  if (page->empty()) return false;
  if (lines_.empty()) line_count_ = page->front().line_count;
  lines_.reserve(line_count_);
  for (const LoggedLines& row : *page) {
    for (const auto& [id, encoded] : row.lines) {
      const Result<CreditLine> line = decode<CreditLine>(encoded);
      PLEDGER_TRY(line);
      lines_.try_emplace({id.lender, id.borrower}, *line);
    }
    if (has_every_line()) return false;
  }
  rest_.pass(rows->back().key);
  return true;
}

const CreditLine* LineLog::Reader::find(const LineId& id) const {
  const auto found = lines_.find({id.lender, id.borrower});
  return found != lines_.end() ? &found->second : nullptr;
}

}  // namespace pledger::pool
