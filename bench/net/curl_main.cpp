// Our HTTP/2 client against libcurl, as a wallet's link would use either: each member has a
// certificate and a connection of its own, and keeps a few calls of a transaction's size open.
//
//   curl_bench ours|curl MEMBERS OPEN_CALLS_EACH CALLS
#include <curl/curl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <openssl/ssl.h>

#include <future>

#include "base/check.h"
#include "net/http_client.h"
#include "net/http_server.h"

namespace {

using namespace pledger;

constexpr size_t kCallBytes = 3200;
constexpr size_t kReplyBytes = 100;

struct Run {
  net::Address server;
  std::string authority_pem;
  std::vector<net::Identity> members;
  size_t open_each = 0;
  size_t calls = 0;
};

// Counts answers on the client's thread. The first round holds the handshakes, and is not timed.
class Meter {
 public:
  explicit Meter(const Run& run) : warm_up_(2 * run.members.size() * run.open_each), run_(run) {}

  // Whether to go on.
  bool on_answer() {
    if (++answers_ == warm_up_) began_s_ = thread_cpu_s();
    if (answers_ == warm_up_ + run_.calls) {
      fmt::print("{:.1f} us of CPU a call, {} KiB of heap a member\n",
                 1e6 * (thread_cpu_s() - began_s_) / run_.calls,
                 (mallinfo2().uordblks - heap_before_) / run_.members.size() / 1024);
    }
    return answers_ < warm_up_ + run_.calls;
  }

 private:
  static double thread_cpu_s() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
  }

  size_t warm_up_;
  const Run& run_;
  size_t answers_ = 0;
  double began_s_ = 0;
  size_t heap_before_ = mallinfo2().uordblks;
};

void with_ours(const Run& run) {
  Meter meter(run);
  net::EventLoop loop("client");
  std::vector<std::unique_ptr<net::HttpClient>> clients;
  for (const net::Identity& member : run.members) {
    const net::Tls tls = net::Tls::make({member, {run.authority_pem}}).value();
    clients.push_back(
        net::HttpClient::open(loop, {.server = run.server, .tls = tls, .http2 = true}));
  }
  std::promise<void> done;
  bool is_done = false;
  const net::HttpRequest request{"POST", "/v1/call/1", {}, Bytes(kCallBytes)};
  std::function<void(net::HttpClient&)> call = [&](net::HttpClient& client) {
    client.request(request, std::chrono::seconds(60), [&](Result<net::HttpResponse> response) {
      PLEDGER_CHECK(response && response->body.size() == kReplyBytes);
      if (meter.on_answer()) return call(client);
      if (!std::exchange(is_done, true)) done.set_value();
    });
  };
  loop.call([&] {
    for (size_t at = 0; at < clients.size() * run.open_each; ++at)
      call(*clients[at % clients.size()]);
  });
  done.get_future().wait();
  loop.stop();
}

size_t keep_reply(char* data, size_t, size_t size, void* reply) {
  static_cast<std::string*>(reply)->append(data, size);
  return size;
}

// Handles are made once and used again, which is libcurl's best case.
void with_curl(const Run& run) {
  Meter meter(run);
  CURLM* multi = curl_multi_init();
  const std::string url = fmt::format("https://{}/v1/call/1", to_string(run.server));
  const Bytes body(kCallBytes);
  std::vector<std::string> replies(run.members.size() * run.open_each);
  for (size_t at = 0; at < replies.size(); ++at) {
    CURL* easy = curl_easy_init();
    const auto set_text = [&](CURLoption option, std::string text) {
      curl_blob blob{text.data(), text.size(), CURL_BLOB_COPY};
      curl_easy_setopt(easy, option, &blob);
    };
    set_text(CURLOPT_CAINFO_BLOB, run.authority_pem);
    set_text(CURLOPT_SSLCERT_BLOB, run.members[at % run.members.size()].certificate_pem);
    set_text(CURLOPT_SSLKEY_BLOB, run.members[at % run.members.size()].key_pem);
    curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(easy, CURLOPT_PROXY, "");
    curl_easy_setopt(easy, CURLOPT_URL, url.c_str());
    curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_2TLS);
    curl_easy_setopt(easy, CURLOPT_PIPEWAIT, 1L);
    curl_easy_setopt(easy, CURLOPT_POSTFIELDS, body.data());
    curl_easy_setopt(easy, CURLOPT_POSTFIELDSIZE, long{kCallBytes});
    curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, keep_reply);
    curl_easy_setopt(easy, CURLOPT_WRITEDATA, &replies[at]);
    curl_easy_setopt(easy, CURLOPT_PRIVATE, &replies[at]);
    curl_multi_add_handle(multi, easy);
  }
  for (int count = 0;; curl_multi_poll(multi, nullptr, 0, 100, nullptr)) {
    curl_multi_perform(multi, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi, &count)) {
      CURL* easy = message->easy_handle;
      std::string* reply = nullptr;
      long version = 0;
      curl_easy_getinfo(easy, CURLINFO_PRIVATE, &reply);
      curl_easy_getinfo(easy, CURLINFO_HTTP_VERSION, &version);
      PLEDGER_CHECK(std::exchange(*reply, {}).size() == kReplyBytes &&
                    version == CURL_HTTP_VERSION_2);
      if (!meter.on_answer()) return;
      curl_multi_remove_handle(multi, easy);
      curl_multi_add_handle(multi, easy);
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  PLEDGER_CHECK(argc == 5);
  const net::Identity office = net::make_authority("office");
  const net::Tls tls =
      net::Tls::make({net::issue(office, {.name = "relay"}).value(), {office.certificate_pem}})
          .value();
  // As a relay does, it takes HTTP/2 from a client that also offers HTTP/1.1.
  SSL_CTX_set_alpn_select_cb(
      tls.context(),
      [](SSL*, const uint8_t** chosen, uint8_t* size, const uint8_t*, unsigned, void*) {
        *chosen = as_bytes("h2").data();
        *size = 2;
        return SSL_TLSEXT_ERR_OK;
      },
      nullptr);
  const auto server =
      net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = tls},
                            [](const net::HttpRequest&, const net::Responder& responder) {
                              responder.send({200, {}, {net::share(Bytes(kReplyBytes))}});
                            })
          .value();
  Run run{{"127.0.0.1", server->port()},
          office.certificate_pem,
          {},
          std::stoul(argv[3]),
          std::stoul(argv[4])};
  while (run.members.size() < std::stoul(argv[2])) {
    run.members.push_back(net::issue(office, net::client_leaf("member")).value());
  }
  std::string_view(argv[1]) == "curl" ? with_curl(run) : with_ours(run);
}
