#include "provers/link.h"

#include <fmt/format.h>

#include "net/http_client.h"

namespace pledger::provers {
namespace {

class HttpsLink final : public Link {
 public:
  HttpsLink(net::EventLoop& loop, const net::Address& worker, const net::Tls& tls)
      : worker_(worker),
        client_(net::HttpClient::open(loop, {.server = worker,
                                             .tls = tls,
                                             .max_body_bytes = 4096,
                                             .posts_are_idempotent = true,
                                             .http2 = true})) {}

  std::string name() const override { return to_string(worker_); }

  void ask_cores(Duration patience, Callback<Result<uint16_t>> done) override {
    ask<uint16_t>({.target = kCoresPath}, patience, std::move(done));
  }

  void ask_proof(Bytes job, Duration patience, Callback<Result<ledger::Proof>> done) override {
    ask<ledger::Proof>({.method = "POST", .target = kProofsPath, .body = std::move(job)}, patience,
                       std::move(done));
  }

 private:
  template <class Answer>
  void ask(const net::HttpRequest& request, Duration patience, Callback<Result<Answer>> done) {
    client_->request(request, patience,
                     [done = std::move(done)](const Result<net::HttpResponse>& reply) mutable {
                       if (!reply) return done(tl::unexpected(reply.error()));
                       if (reply->status == 200) return done(decode<Answer>(reply->body));
                       done(fail("refused", fmt::format("it answered {}: {:?}", reply->status,
                                                        as_text(reply->body))));
                     });
  }

  const net::Address worker_;
  const std::unique_ptr<net::HttpClient> client_;
};

}  // namespace

std::unique_ptr<Link> open_link(net::EventLoop& loop, const net::Address& worker,
                                const net::Tls& tls) {
  return std::make_unique<HttpsLink>(loop, worker, tls);
}

}  // namespace pledger::provers
