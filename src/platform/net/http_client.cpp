#include "net/http_client.h"

#include <future>

#include "net/detail/clients.h"

namespace pledger::net {

std::unique_ptr<HttpClient> HttpClient::open(EventLoop& loop, HttpClientOptions options) {
  const auto open = options.http2 ? open_http2_client : open_http1_client;
  return open(loop, std::move(options));
}

Result<HttpResponse> fetch(const Address& server, const Tls& tls, const HttpRequest& request,
                           Duration timeout, size_t max_body_bytes) {
  std::promise<Result<HttpResponse>> outcome;
  EventLoop loop("fetch");
  const auto client =
      HttpClient::open(loop, {.server = server, .tls = tls, .max_body_bytes = max_body_bytes});
  loop.call([&] {
    client->request(request, timeout,
                    [&](Result<HttpResponse> response) { outcome.set_value(std::move(response)); });
  });
  return outcome.get_future().get();
}

}  // namespace pledger::net
