#include "wallet/link/transport.h"

#include "protocol/detours.h"
#include "protocol/feed_signature.h"
#include "protocol/pace.h"

#include "crypto/random.h"

namespace pledger::wallet {

RouteLots::RouteLots(uint32_t routes) : favourite(crypto::random_below(routes)), by_route(routes) {
  for (uint32_t& lot : by_route) lot = crypto::random<uint32_t>();
}

Response Response::of(net::HttpResponse response) {
  const auto header = [&](const char* name) {
    return std::string(net::find_header(response.headers, name).value_or(""));
  };
  return {static_cast<int>(response.status),
          std::move(response.body),
          header(protocol::kFeedSignatureHeader),
          header(protocol::kPaceHeader),
          {},
          header(protocol::kDetoursHeader),
          header(protocol::kLinksFullHeader)};
}

}  // namespace pledger::wallet
