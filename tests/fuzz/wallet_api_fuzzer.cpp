// Calls to a bank's API, as a clerk with every role. An input is "METHOD TARGET\nBODY", and a form
// feed starts another call.
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "contracts/auction/rules/relation.h"
#include "service/api/error_statuses.h"
#include "service/testing/test_service.h"
#include "testing/seeded_random.h"

namespace pledger::service {
namespace {

constexpr size_t kMaxCalls = 4;
// A fresh service costs as much as dozens of calls, so under libFuzzer inputs share one. A crash
// that does not replay from its input alone needed what an earlier one had changed.
#ifdef PLEDGER_LIBFUZZER
constexpr size_t kInputsForOneService = 50;
#else
constexpr size_t kInputsForOneService = 1;
#endif

// The same keys every time, so that the seeds' signatures and openings fit.
consortium::TestGenesis seeded_genesis() {
  const testing::SeededRandom seeded(1);
  return consortium::TestLedger().genesis();
}

void list_an_invoice(consortium::TestLedger& ledger) {
  const auction::Lot lot{consortium::kMill, "INV-1", {100}, 2};
  const auto witness = auction::make_witness(ledger.state()->registry(), ledger.key(lot.seller),
                                             lot, auction::List{})
                           .value();
  const ledger::Statement statement = witness.statement(ledger.id(), ledger.anchor()).value();
  PLEDGER_CHECK(ledger.apply(ledger::Transaction{statement})->verdict ==
                ledger::Verdict::committed);
  ledger.seal();
}

// Its ledger has an open auction, and a period that has ended.
std::unique_ptr<TestService> fresh_service() {
  static const consortium::TestGenesis kGenesis = seeded_genesis();
  auto service = std::make_unique<TestService>(consortium::kAlder, kGenesis);
  service->ledger.enact(consortium::Deploy{auction::kRelation});
  service->ledger.enact(consortium::EndPeriod{});
  list_an_invoice(service->ledger);
  PLEDGER_CHECK(service->call("almighty", "GET /v1/governance").status == 200);
  return service;
}

void make_call(TestService& service, const std::string& text) {
  const auto [line, body] =
      std::pair<std::string, std::string>(absl::StrSplit(text, absl::MaxSplits('\n', 1)));
  const auto response = service.begin(TestService::request_by("almighty", line, body));
  // A disclosure or an act may wait for longer, but no call may be dropped without an answer.
  service.loop.run_until([&] { return response->status != 0; }, std::chrono::seconds(61));
  PLEDGER_CHECK(response->status != 0 || !response->is_over);
  PLEDGER_CHECK(response->status != 500);
  if (response->status >= 400) PLEDGER_CHECK(error_statuses().contains(response->code()));
}

}  // namespace
}  // namespace pledger::service

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger::service;
  static std::unique_ptr<TestService> service;
  static size_t inputs = 0;
  spdlog::set_level(spdlog::level::off);
  if (inputs++ % kInputsForOneService == 0) service = fresh_service();

  const std::vector<std::string> calls = absl::StrSplit(std::string(pledger::as_text({data, size})),
                                                        absl::MaxSplits('\f', kMaxCalls - 1));
  for (const std::string& call : calls) make_call(*service, call);
  return 0;
}
