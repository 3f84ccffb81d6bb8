#include "contracts/pool/files/old_pairs.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sheets/text.h"

namespace pledger::sheets {

void join_old_pairs(std::vector<Line>& lines) {
  struct Halves {
    Line* draw = nullptr;
    Line* pay = nullptr;
  };
  std::map<std::pair<std::string /*row*/, std::string /*reference*/>, Halves> pairs;
  for (Line& line : lines) {
    if (line.row_of_upload.empty()) continue;
    const std::string operation = fold(line.operation);
    if (operation != "draw" && operation != "pay") continue;
    Halves& halves = pairs[{line.row_of_upload, fold(line.reference)}];
    (operation == "draw" ? halves.draw : halves.pay) = &line;
  }
  std::set<uint32_t> joined;
  for (const auto& [name, halves] : pairs) {
    if (halves.draw == nullptr || halves.pay == nullptr) continue;
    Line& whole = *halves.draw;
    const Line& pay = *halves.pay;
    whole.operation = "draw-and-pay";
    whole.texts = pay.texts;
    whole.flaw_spoils_others |= pay.flaw_spoils_others;
    std::ranges::copy(pay.doubts, std::back_inserter(whole.doubts));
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
