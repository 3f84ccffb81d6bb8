// Any bytes, to the HTTP/2 server. Whatever it says must begin with its settings.
#include "base/check.h"
#include "http_target.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  constexpr size_t kFrameType = 3;
  constexpr uint8_t kSettings = 4;
  const Bytes reply = fuzz::send_to_server(fuzz::HttpVersion::two, {data, size});
  PLEDGER_CHECK(reply.empty() || reply.at(kFrameType) == kSettings);
  return 0;
}
