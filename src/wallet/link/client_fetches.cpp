// Fetches are sent once, and teach the client nothing. So no answer to one can affect where a
// transaction goes. Silence earns a ping, whose fate is the relay's alone.
#include "protocol/envelope.h"
#include "wallet/link/client.h"

namespace pledger::wallet {

void Client::fetch(uint32_t route, uint32_t validator, const protocol::Fetch& call,
                   OnFetched done) {
  follow_validators();
  // A recovery may have left it out.
  if (validator >= set_->ever().size())
    return loop_.post(lifetime_.guard(std::bind_front(std::move(done), std::nullopt)));
  encrypt_and_post(route, validator, std::make_shared<protocol::Call>(call),
                   [this, route, done = std::move(done)](const crypto::Key& key,
                                                         const Response& response) mutable {
                     if (response.status == Response::kNone) routes_->ping(route);
                     auto fetched = protocol::open_fetched(key, response.body);
                     done(fetched ? std::optional(std::move(*fetched)) : std::nullopt);
                   });
}

// Only a light wallet needs the path. But every wallet asks after every verdict, even one that
// comes too late to matter, or the validator could tell which kind of wallet it was.
void Client::fetch_path(const Copy& copy, const ledger::Receipt& receipt) {
  const bool has_row = receipt.verdict == ledger::Verdict::committed;
  const ledger::Position position = receipt.position - (has_row ? 0 : 1);
  fetch(copy.route, copy.validator, {protocol::Fetch::Kind::path, position},
        [on_path = has_row ? copy.on_path : nullptr, position](const auto& fetched) {
          if (on_path && fetched) on_path(position, fetched->siblings);
        });
}

}  // namespace pledger::wallet
