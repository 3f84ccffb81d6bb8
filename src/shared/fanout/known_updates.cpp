#include "fanout/known_updates.h"

#include <absl/strings/numbers.h>

#include "protocol/routes.h"

namespace pledger::fanout {

net::HttpRequest with_known_updates(net::HttpRequest request, const ledger::ValidatorSet& known) {
  if (known.version() > 0) {
    request.headers.emplace_back(protocol::kUpdatesHeader, std::to_string(known.version()));
  }
  return request;
}

uint64_t updates_known_to_sender(const net::HttpRequest& request) {
  const std::string text(net::find_header(request.headers, protocol::kUpdatesHeader).value_or(""));
  uint64_t updates = 0;
  return absl::SimpleAtoi(text, &updates) ? updates : 0;
}

net::HttpReply lacks_update_reply() {
  return net::error_reply(503, "behind", "its ledger lacks a change of the validators");
}

}  // namespace pledger::fanout
