// How a wallet's bytes reach validators: HTTPS in a real wallet, a faulty network in the simulator.
#pragma once

#include <atomic>

#include "base/loop.h"
#include "ledger/validator_set.h"
#include "net/http.h"
#include "protocol/routes.h"

namespace pledger::wallet {

class Routes;

struct Response {
  static constexpr int kNone = 0;  // The connection failed, or the time ran out.
  static constexpr int kOk = 200;
  static constexpr int kNotYet = 204;
  static constexpr int kNotForThisLedger = 400;  // The validator cannot open the envelope.
  static constexpr int kBarred = 403;
  static constexpr int kTooManyCalls = 429;
  static constexpr int kUnreachable = 503;  // The relay cannot reach that validator.

  int status = kNone;
  Bytes body;
  std::string feed_signature;
  std::string pace;          // As in protocol::kPaceHeader, or empty.
  Error failure;             // With kNone: the cause, if it is known.
  std::string detours{};     // As in protocol::kDetoursHeader, or empty.
  std::string links_full{};  // As in protocol::kLinksFullHeader, or empty.

  static Response of(net::HttpResponse response);
};

// What decides between routes that are equally good. Thread-safe.
struct RouteLots {
  explicit RouteLots(uint32_t routes);

  std::atomic<uint32_t> favourite;
  std::vector<uint32_t> by_route;  // So that a lost relay's wallets spread over all the rest.
};

// Used from one loop. Each `done` runs once, on that loop, later than the call and by `timeout`.
class Transport {
 public:
  virtual ~Transport() = default;

  // How many ways lead to each validator: the number of relays, or 1 without them.
  virtual uint32_t routes() const = 0;
  virtual void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
                    Callback<Response> done) = 0;
  // Who runs that relay. Unless a transport knows better, each has an operator of its own.
  virtual std::string operator_of(uint32_t route) const { return std::to_string(route); }
  // Whether that operator is known to have a validator too, and so could tell whose a call is.
  virtual bool is_beside_validator(uint32_t /*route*/) const { return false; }
  // The relay itself answers, with kOk if it can reach any validator that is ready.
  virtual void ping(uint32_t route, Duration timeout, Callback<Response> done) = 0;

  // How many servers offer the feed: the routes' relays and then any that serve only the feed, or
  // the validators without relays.
  virtual uint32_t sources() const = 0;
  virtual bool has_feed_relays() const { return false; }
  virtual void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
                   const net::SharedControl& control, Callback<Response> done) = 0;
  // The updates of the validators' set, from number `first` on.
  virtual void get_updates(uint32_t source, uint64_t first, Duration timeout,
                           Callback<Response> done) = 0;
  // The round trip to a source, at almost no cost to it. This `done` runs only if that is found.
  virtual void measure(uint32_t /*source*/, Duration /*timeout*/, Callback<Duration> /*done*/) {}

  virtual std::shared_ptr<RouteLots> lots() const { return std::make_shared<RouteLots>(routes()); }
  virtual void follow(const ledger::SharedSet&) {}

  // From now on its clients pool what they learn of the relays. So a host's wallets, which open by
  // the hundred in a second, do not each ping them, and need not each find out that one is lost.
  void share_routes() { shared_routes_.emplace(); }

 private:
  friend class Routes;

  std::optional<std::weak_ptr<Routes>> shared_routes_;
};

}  // namespace pledger::wallet
