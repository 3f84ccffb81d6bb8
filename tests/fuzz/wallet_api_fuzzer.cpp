// Calls to a wallet's API, as a clerk with every role. An input is "METHOD TARGET\nBODY", and a
// form feed starts another call.
#include <absl/strings/str_split.h>

#include "service/testing/test_service.h"

namespace pledger::service {
namespace {

constexpr size_t kMaxCalls = 4;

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
  using namespace pledger;
  const std::vector<std::string> calls = absl::StrSplit(
      std::string(as_text({data, size})), absl::MaxSplits('\f', service::kMaxCalls - 1));
  service::TestService service;
  for (const std::string& call : calls) service::make_call(service, call);
  return 0;
}
