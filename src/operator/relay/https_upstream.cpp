#include "relay/https_upstream.h"

#include <map>

#include "discovery/discovery.h"

namespace pledger::relay {
namespace {

// The genesis is one file, which may be far larger than a usual reply.
constexpr size_t kMaxBodyBytes = 1 << 30;

class HttpsUpstream final : public Upstream {
 public:
  HttpsUpstream(net::EventLoop& loop, std::vector<net::Address> configured, Trust trust)
      : loop_(loop), configured_(std::move(configured)), trust_(trust) {}

  void request(const ledger::SharedSet& validators, ValidatorId to, const net::HttpRequest& request,
               Duration timeout, net::HttpDone done, const net::SharedControl& control) override {
    if (to >= validators->ever().size() && (trust_ != Trust::anyone || to >= configured_.size())) {
      const Error gone{"unreachable", "a recovery has left out this validator's admission"};
      return loop_.post(std::bind_front(std::move(done), fail(gone)));
    }
    auto& [epoch, client] = clients_[to];
    // A recovery may have given the id to another validator.
    if (validators->epoch() > std::exchange(epoch, std::max(epoch, validators->epoch())) &&
        client) {
      retired_.push_back(std::exchange(client, nullptr));
    }
    if (!client) {
      const Result<net::Tls> tls = tls_for(*validators, to);
      if (!tls) return loop_.post(std::bind_front(std::move(done), fail(tls.error())));
      client = net::HttpClient::open(loop_,
                                     {.server = discovery::address_of(*validators, configured_, to),
                                      .tls = *tls,
                                      .max_body_bytes = kMaxBodyBytes,
                                      .http2 = true});
    }
    client->request(request, timeout, std::move(done), control);
  }

  void hang_up(ValidatorId validator) override {
    if (const auto& client = clients_[validator].second) client->hang_up();
  }

 private:
  Result<net::Tls> tls_for(const ledger::ValidatorSet& validators, ValidatorId id) const {
    if (trust_ == Trust::anyone) return discovery::trust_anyone();
    return discovery::trust_one(validators.ever().at(id).info);
  }

  net::EventLoop& loop_;
  const std::vector<net::Address> configured_;
  const Trust trust_;
  std::map<ValidatorId, std::pair<ledger::Epoch, std::unique_ptr<net::HttpClient>>> clients_;
  std::vector<std::unique_ptr<net::HttpClient>> retired_;  // Their requests must still end.
};

}  // namespace

std::unique_ptr<Upstream> open_https_upstream(net::EventLoop& loop,
                                              std::vector<net::Address> configured, Trust trust) {
  return std::make_unique<HttpsUpstream>(loop, std::move(configured), trust);
}

}  // namespace pledger::relay
