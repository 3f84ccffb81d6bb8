#include "wallet/link/https_transport.h"

#include "discovery/discovery.h"
#include "protocol/feed_signature.h"

namespace pledger::wallet {
namespace {

// The genesis is one file, which may be far larger than a usual reply.
constexpr size_t kMaxBodyBytes = 1 << 30;
// Just under a relay's. A handshake costs the relay as much as twenty calls.
constexpr Duration kIdleLimit = std::chrono::minutes(4);

Response response_of(net::HttpResponse response) {
  const auto signature = net::find_header(response.headers, protocol::kFeedSignatureHeader);
  return {static_cast<int>(response.status), std::move(response.body),
          std::string(signature.value_or(""))};
}

class HttpsTransport final : public Transport {
 public:
  HttpsTransport(net::EventLoop& loop, std::shared_ptr<const Endpoints> endpoints)
      : loop_(loop), endpoints_(std::move(endpoints)), clients_(servers().size()) {}

  uint32_t routes() const override { return is_direct() ? 1 : sources(); }
  uint32_t sources() const override { return servers().size(); }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override {
    send(is_direct() ? validator : route,
         {.method = "POST", .target = protocol::call_path(validator), .body = std::move(envelope)},
         timeout, std::move(done));
  }

  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    send(route, {.target = "/readyz"}, timeout, std::move(done));
  }

  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           Callback<Response> done) override {
    send(server_of(source), {.target = protocol::feed_path(range)}, timeout, std::move(done));
  }

  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<Response> done) override {
    send(server_of(source), {.target = protocol::updates_path(first)}, timeout, std::move(done));
  }

  void follow(const ledger::SharedSet& validators) override {
    if (!is_direct() || validators->version() == 0) return;
    validators_ = validators;
    clients_.resize(std::max(clients_.size(), validators->ever().size()));
  }

 private:
  bool is_direct() const { return endpoints_->relays.empty(); }
  const std::vector<net::Address>& servers() const {
    return is_direct() ? endpoints_->validators : endpoints_->relays;
  }

  // The number of sources never changes, so each stands for one of the present voters.
  uint32_t server_of(uint32_t source) const {
    return validators_ ? validators_->voters()[source % validators_->voters().size()] : source;
  }

  net::Address address_of(uint32_t server) const {
    return validators_ ? discovery::address_of(*validators_, servers(), server) : servers()[server];
  }

  net::Tls tls_for(uint32_t server) const {
    if (!validators_ || server < validators_->founders()) return endpoints_->tls;
    return net::Tls::make(
               {.roots_pem = {validators_->ever()[server].info.authority_pem}, .any_host = true})
        .value_or(endpoints_->tls);
  }

  net::HttpClient& client(uint32_t server) {
    auto& client = clients_.at(server);
    if (!client) {
      client = net::HttpClient::open(loop_, {.server = address_of(server),
                                             .tls = tls_for(server),
                                             .max_body_bytes = kMaxBodyBytes,
                                             .posts_are_idempotent = true,
                                             .idle_limit = kIdleLimit,
                                             .http2 = true});
    }
    return *client;
  }

  void send(uint32_t server, const net::HttpRequest& request, Duration timeout,
            Callback<Response> done) {
    client(server).request(request, timeout,
                           [done = std::move(done)](Result<net::HttpResponse> response) mutable {
                             done(response ? response_of(std::move(*response))
                                           : Response{.failure = response.error()});
                           });
  }

  net::EventLoop& loop_;
  std::shared_ptr<const Endpoints> endpoints_;
  ledger::SharedSet validators_;  // Null with relays, and until the validators first change.
  std::vector<std::unique_ptr<net::HttpClient>> clients_;
};

}  // namespace

std::unique_ptr<Transport> open_https_transport(net::EventLoop& loop,
                                                std::shared_ptr<const Endpoints> endpoints) {
  return std::make_unique<HttpsTransport>(loop, std::move(endpoints));
}

}  // namespace pledger::wallet
