#include "wallet/link/https_transport.h"

#include <absl/strings/match.h>

#include <numeric>
#include <set>

#include "crypto/random.h"
#include "discovery/discovery.h"
#include "fanout/known_updates.h"
#include "net/round_trip.h"

namespace pledger::wallet {
namespace {

// The genesis is one file, which may be far larger than a usual reply.
constexpr size_t kMaxBodyBytes = 1 << 30;
// Just under a relay's. A handshake costs the relay as much as twenty calls.
constexpr Duration kIdleLimit = std::chrono::minutes(4);
// A lane that has moved on leaves no socket behind for long.
constexpr Duration kFeedIdleLimit = std::chrono::seconds(30);

net::HttpDone responding_to(Callback<Response> done) {
  return [done = std::move(done)](Result<net::HttpResponse> response) mutable {
    done(response ? Response::of(std::move(*response)) : Response{.failure = response.error()});
  };
}

class HttpsTransport final : public Transport {
 public:
  HttpsTransport(net::EventLoop& loop, std::shared_ptr<const Endpoints> endpoints)
      : loop_(loop), endpoints_(std::move(endpoints)) {}

  uint32_t routes() const override { return is_direct() ? 1 : endpoints_->relays.size(); }
  uint32_t sources() const override {
    return is_direct() ? endpoints_->validators.size() : routes() + endpoints_->feed_relays.size();
  }
  bool has_feed_relays() const override { return !is_direct() && sources() > routes(); }

  std::string operator_of(uint32_t route) const override {
    const auto known = operators_.find(route);
    return known == operators_.end() ? "" : known->second;
  }

  bool is_beside_validator(uint32_t route) const override {
    return beside_validator_.contains(route);
  }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override {
    client(Use::calls, is_direct() ? validator : route)
        .request(with_updates({.method = "POST",
                               .target = protocol::call_path(validator),
                               .body = std::move(envelope)}),
                 timeout, responding_to(std::move(done)));
  }

  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    client(is_direct() ? Use::unproven : Use::calls, route)
        .request({.target = "/readyz"}, timeout, responding_to(std::move(done)));
  }

  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<Response> done) override {
    client(Use::feed, server_of(source))
        .request(with_updates({.target = protocol::feed_path(range)}), timeout,
                 responding_to(moving_on_after_failure(source, std::move(done))), control);
  }

  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<Response> done) override {
    net::HttpClient& asked =
        is_direct() ? client(Use::unproven, any_validator()) : client(Use::feed, source);
    asked.request({.target = protocol::updates_path(first)}, timeout,
                  responding_to(std::move(done)));
  }

  // Without relays a source stands for different validators as the set changes.
  void measure(uint32_t source, Duration timeout, Callback<Duration> done) override {
    if (!is_direct()) net::measure_round_trip(loop_, address_of(source), timeout, std::move(done));
  }

  void follow(const ledger::SharedSet& validators) override {
    if (is_direct() && validators->version() > 0) validators_ = validators;
    newest_set_ = validators;
    for (const auto& [key, client] : clients_) {
      const auto& [use, route, epoch] = key;
      if (use == Use::calls && operators_.contains(route) &&
          !check_operator(route, operators_[route]))
        client->hang_up();
    }
  }

 private:
  // Each has its own connections, so that no call waits behind a seal. A joiner that is not yet
  // known may give updates, which prove themselves. It may also answer a ping, which decides only
  // which member of a group leads: the other members read no feed, so they know no joiner.
  enum class Use : uint8_t { calls, feed, unproven };

  bool is_direct() const { return endpoints_->relays.empty(); }

  Result<> check_operator(uint32_t route, const std::string& name) {
    operators_[route] = name;
    const auto is_theirs = [&](ledger::ValidatorId id) {
      return absl::EqualsIgnoreCase(newest_set_->ever()[id].info.operator_name, name);
    };
    beside_validator_.erase(route);
    if (newest_set_ && std::ranges::any_of(newest_set_->members(), is_theirs))
      beside_validator_.insert(route);
    if (!endpoints_->needs_independent_relays || (!name.empty() && !is_beside_validator(route)))
      return {};
    return fail("unfit_operator",
                "a light wallet calls only through an operator that has no validator, and " +
                    (name.empty() ? "this certificate names none" : name + " has one"));
  }

  // A relay does this for the wallets behind it.
  net::HttpRequest with_updates(net::HttpRequest request) const {
    if (!validators_) return request;
    return fanout::with_known_updates(std::move(request), *validators_);
  }

  // The number of sources never changes, so each stands for one of the present voters.
  uint32_t server_of(uint32_t source) const {
    if (!validators_) return source;
    const ledger::ValidatorIds& voters = validators_->voters();
    return voters[(source + (*moves_)[source] * sources()) % voters.size()];
  }

  // Where the voters outnumber the sources, one that fails makes way for another.
  Callback<Response> moving_on_after_failure(uint32_t source, Callback<Response> done) const {
    if (!validators_ || validators_->voters().size() <= sources()) return done;
    return [moves = moves_, source, before = (*moves_)[source],
            done = std::move(done)](Response response) mutable {
      if (response.status != Response::kOk && response.status != Response::kNotYet) {
        (*moves)[source] = std::max((*moves)[source], before + 1);
      }
      done(std::move(response));
    };
  }

  // Of those that are listed or known to vote, since all of either kind may have left.
  uint32_t any_validator() const {
    std::vector<uint32_t> servers(sources());
    std::iota(servers.begin(), servers.end(), 0);
    if (validators_) {
      std::ranges::copy_if(validators_->voters(), std::back_inserter(servers),
                           [this](uint32_t voter) { return voter >= sources(); });
    }
    return servers[crypto::random_below(servers.size())];
  }

  net::Address address_of(uint32_t server) const {
    if (validators_) return discovery::address_of(*validators_, endpoints_->validators, server);
    if (is_direct()) return endpoints_->validators.at(server);
    return server < routes() ? endpoints_->relays[server]
                             : endpoints_->feed_relays.at(server - routes());
  }

  net::Tls tls_for(Use use, uint32_t server) const {
    if (use == Use::unproven) return discovery::trust_anyone();
    if (!validators_ || server < validators_->founders()) return endpoints_->tls;
    return discovery::trust_one(validators_->ever()[server].info).value_or(endpoints_->tls);
  }

  net::HttpClient& client(Use use, uint32_t server) {
    const bool is_joiner = validators_ && server >= validators_->founders();
    auto& client =
        clients_[{use, server, is_joiner ? std::optional(validators_->epoch()) : std::nullopt}];
    if (!client) {
      net::HttpClientOptions options{.server = address_of(server),
                                     .tls = tls_for(use, server),
                                     .max_body_bytes = kMaxBodyBytes,
                                     .posts_are_idempotent = true,
                                     .idle_limit = use == Use::feed ? kFeedIdleLimit : kIdleLimit,
                                     .http2 = true,
                                     .is_urgent = use == Use::calls && !is_direct(),
                                     .line = endpoints_->line};
      if (options.is_urgent)
        options.check_operator = std::bind_front(&HttpsTransport::check_operator, this, server);
      client = net::HttpClient::open(loop_, std::move(options));
    }
    return *client;
  }

  net::EventLoop& loop_;
  std::shared_ptr<const Endpoints> endpoints_;
  ledger::SharedSet validators_;  // Null with relays, and until the validators first change.
  ledger::SharedSet newest_set_;
  std::map<uint32_t, std::string> operators_;  // Of the routes that it has connected to.
  std::set<uint32_t> beside_validator_;
  // How often each source has moved on to another voter.
  std::shared_ptr<std::vector<uint64_t>> moves_ =
      std::make_shared<std::vector<uint64_t>>(sources());
  // The epoch is for a known joiner. A client that was opened before it was known does not trust
  // it, and a recovery may give its id to another.
  std::map<std::tuple<Use, uint32_t, std::optional<ledger::Epoch>>,
           std::unique_ptr<net::HttpClient>>
      clients_;
};

}  // namespace

std::unique_ptr<Transport> open_https_transport(net::EventLoop& loop,
                                                std::shared_ptr<const Endpoints> endpoints) {
  return std::make_unique<HttpsTransport>(loop, std::move(endpoints));
}

}  // namespace pledger::wallet
