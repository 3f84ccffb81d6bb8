#include "wallet/link/transport.h"

#include "protocol/feed_signature.h"
#include "protocol/pace.h"

namespace pledger::wallet {

Response Response::of(net::HttpResponse response) {
  const auto header = [&](const char* name) {
    return std::string(net::find_header(response.headers, name).value_or(""));
  };
  return {static_cast<int>(response.status), std::move(response.body),
          header(protocol::kFeedSignatureHeader), header(protocol::kPaceHeader)};
}

}  // namespace pledger::wallet
