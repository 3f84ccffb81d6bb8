#include "contracts/pool/wallet/line_log.h"

#include <gtest/gtest.h>

#include <random>

#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool::line_log_test {
namespace {

TEST(LineLog, GivesEveryLineAtAnyPositionFromAShortStretchDespiteRestarts) {
  testing::VirtualLoop loop;
  const auto storage = std::make_shared<wallet::MemoryStorage>();
  wallet::Store store(loop, loop, storage);
  std::optional<LineLog> log;
  std::mt19937_64 random(1);
  std::map<LineId, CreditLine> lines;
  std::map<ledger::Position, std::map<LineId, CreditLine>> before;
  for (ledger::Position position = 0; position < 20'000; ++position) {
    if (position % 50 == 0) log.emplace(store);
    if (position < 5 || position % 499 == 0) before[position] = lines;
    std::vector<LineId> changed(random() % 4);
    for (LineId& id : changed) {
      id = {0, MemberId(random() % (position < 10'000 ? 3'000 : 5))};  // Most then lie still.
      lines[id].limit += Amount{1};
      lines[id].terms = random() % 2 == 0 ? std::optional(LineTerms{}) : std::nullopt;
    }
    log->add(position, lines, changed);
  }
  loop.run_for(2 * wallet::Store::kLinger);
  for (const auto& [end, expected] : before) {
    LineLog::Reader reader(end);
    int pages = 1;
    while (reader.read_some(*storage).value()) ++pages;
    EXPECT_LE(pages, 2) << end;
    std::map<LineId, CreditLine> found;
    for (const auto& [id, line] : lines) {
      if (const CreditLine* then = reader.find(id)) found[id] = *then;
    }
    EXPECT_TRUE(found == expected) << end;
  }
}

}  // namespace
}  // namespace pledger::pool::line_log_test
