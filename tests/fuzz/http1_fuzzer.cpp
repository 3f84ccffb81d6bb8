// Any bytes, to the HTTP/1.1 server. Whatever it says must begin as a reply does.
#include "base/check.h"
#include "http_target.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const Bytes reply = fuzz::send_to_server(fuzz::HttpVersion::one, {data, size});
  PLEDGER_CHECK(reply.empty() || as_text(reply).starts_with("HTTP/1.1 "));
  return 0;
}
