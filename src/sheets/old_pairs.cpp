#include "sheets/old_pairs.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sheets/text.h"

namespace pledger::sheets {

void OldPairs::look_at(const Line& line, std::string_view row_of_upload) {
  constexpr size_t kMaxRowBytes = 16;
  if (row_of_upload.empty() || row_of_upload.size() > kMaxRowBytes) return;
  const std::string operation = fold(line.operation);
  if (operation != "draw" && operation != "pay") return;
  Halves& halves = halves_[{std::string(row_of_upload), fold(line.reference)}];
  (operation == "draw" ? halves.draw : halves.pay) = line.number;
}

void OldPairs::join(std::vector<Line>& lines) const {
  const auto at = [&](uint32_t number) -> Line& {
    return *std::ranges::lower_bound(lines, number, {}, &Line::number);
  };
  std::set<uint32_t> joined;
  for (const auto& [name, halves] : halves_) {
    if (halves.draw == 0 || halves.pay == 0) continue;
    Line& whole = at(halves.draw);
    const Line& pay = at(halves.pay);
    whole.operation = "draw-and-pay";
    whole.counterparty = pay.counterparty;
    whole.flaw_spoils_others |= pay.flaw_spoils_others;
    whole.flaw_is_in_words |= pay.flaw_is_in_words;
    if (!pay.flaw.empty()) {
      whole.flaw = fmt::format("in its payment, row {}, {}", pay.number, pay.flaw);
    } else if (whole.flaw.empty() && whole.amount != pay.amount) {
      whole.flaw =
          fmt::format("its payment, row {}, has another amount: give both the same", pay.number);
    }
    joined.insert(pay.number);
  }
  std::erase_if(lines, [&](const Line& line) { return joined.contains(line.number); });
}

}  // namespace pledger::sheets
