// The first bytes of a connection from a proxy. However they arrive, the header reads the same.
#include "base/check.h"
#include "net/detail/proxy_header.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const ByteView input(data, size);
  const auto header = net::parse_proxy_header(input);
  if (!header || !*header) return 0;
  const auto& [header_size, client] = **header;
  PLEDGER_CHECK(header_size <= size);
  if (client) PLEDGER_CHECK(net::canonical_ip(client->host).value() == client->host);
  if (header_size == 0) return 0;
  PLEDGER_CHECK(net::parse_proxy_header(input.first(header_size)).value().value().size ==
                header_size);
  PLEDGER_CHECK(!net::parse_proxy_header(input.first(header_size - 1)).value());
  return 0;
}
