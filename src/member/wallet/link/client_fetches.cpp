// Fetches teach the client nothing. So no answer to one can affect where a
// transaction goes. Silence earns a ping, whose fate is the relay's alone.
#include "protocol/envelope.h"
#include "wallet/link/client.h"

namespace pledger::wallet {
namespace {

constexpr size_t kMostFetchesOfPath = 3;

}  // namespace

struct Client::PathFetch {
  ledger::Position position;
  OnPath on_path;  // Null if nobody needs it.
  uint32_t route;
  std::vector<uint32_t> asked{};
  bool has_come = false;
  Timer hedge{};  // Null while the next copy waits for the relay's ping.
};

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
  ask_for_path(std::make_shared<PathFetch>(
                   PathFetch{position, has_row ? copy.on_path : nullptr, copy.route}),
               copy.validator);
}

// Without its path a light wallet's row must wait for a slot, and so must all its later change.
void Client::ask_for_path(const std::shared_ptr<PathFetch>& path, uint32_t validator) {
  path->asked.push_back(validator);
  // Two seals at least.
  const Duration patience = retry_times_.lost_after(loop_.now()) / 2 + own_delay(loop_);
  path->hedge = loop_.start_timer(patience, lifetime_.guard([this, weak = std::weak_ptr(path)] {
    ask_another_for_path(weak.lock());
  }));
  fetch(path->route, validator, {protocol::Fetch::Kind::path, path->position},
        [this, path, copy = path->asked.size()](const auto& fetched) {
          if (path->has_come) return;
          path->has_come = fetched && !fetched->siblings.empty();
          if (path->has_come) {
            path->hedge.reset();
            if (path->on_path) path->on_path(path->position, fetched->siblings);
          } else if (copy == path->asked.size()) {
            ask_another_for_path(path);
          }
        });
}

// It keeps to the transaction's relay, which validators know already, unless that has been lost.
void Client::ask_another_for_path(const std::shared_ptr<PathFetch>& path) {
  if (path->asked.size() == kMostFetchesOfPath) return;
  routes_->ping(path->route);
  path->hedge = nullptr;
  loop_.after(2 * kMoment, lifetime_.guard([this, path] {
    if (path->has_come || path->hedge) return;
    if (routes_->is_down(path->route)) path->route = routes_->best();
    ask_for_path(path, picker_.choose(loop_.now(), routes_->detours_by(path->route), path->asked));
  }));
}

}  // namespace pledger::wallet
