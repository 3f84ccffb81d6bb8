#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <future>

#include "chain/feed.h"
#include "net/http_client.h"
#include "protocol/routes.h"

namespace pledger::chain {
namespace {

constexpr size_t kMaxReplyBytes = 512 << 20;  // A genesis may be far larger than any other seal.
constexpr Duration kLongestRequest = std::chrono::minutes(10);

class FeedClient final : public Source {
 public:
  FeedClient(std::string name, Get get) : name_(std::move(name)), get_(std::move(get)) {}

  std::string name() const override { return name_; }

  // A validator that is out of its quorum gives the number too, with another status.
  Result<ledger::SealNumber> newest() override {
    const auto response = ask(protocol::kNewestSealPath);
    PLEDGER_TRY(response);
    ledger::SealNumber number = 0;
    if (absl::SimpleAtoi(std::string(as_text(response->body)), &number)) return number;
    return refusal(*response);
  }

  Result<Headers> headers(ledger::SealNumber first, size_t count) override {
    auto items = items_of({.first = first,
                           .count = static_cast<uint32_t>(count),
                           .is_header_only = true,
                           .with_certificate = true});
    PLEDGER_TRY(items);
    Headers found;
    if (items->empty()) return found;
    if (!items->back().empty()) {
      auto certificate = ledger::decode_certificate(items->back());
      if (!certificate) return named(certificate.error());
      found.certificate = std::move(*certificate);
    }
    items->pop_back();
    for (const Bytes& item : *items) {
      const auto header = ledger::read_header(item);
      if (!header) return named(header.error());
      found.headers.push_back(*header);
    }
    return found;
  }

  Result<std::vector<Bytes>> files(ledger::Part part, ledger::SealNumber first,
                                   size_t count) override {
    return items_of({first, static_cast<uint32_t>(count), part});
  }

  Result<std::vector<ledger::SignedUpdate>> updates() override {
    return body_of(protocol::updates_path(0)).and_then(ledger::decode_updates);
  }

  Result<store::Segment> segment(store::SegmentIndex index,
                                 const ledger::SegmentHash& hash) override {
    return body_of(fmt::format("/v1/segments/{}/{}", index, to_hex(hash)))
        .and_then([](const Bytes& body) { return decode<store::Segment>(body); });
  }

 private:
  tl::unexpected<Error> named(const Error& error) const {
    return fail(error.code, name_ + ": " + error.message);
  }

  tl::unexpected<Error> refusal(const net::HttpResponse& response) const {
    return fail(response.status == 404 ? kNotOffered : "unavailable",
                fmt::format("{} answers with HTTP {}", name_, response.status));
  }

  Result<net::HttpResponse> ask(const std::string& path) const {
    auto response = get_(path);
    if (!response) return named(response.error());
    return response;
  }

  Result<Bytes> body_of(const std::string& path) const {
    auto response = ask(path);
    PLEDGER_TRY(response);
    if (response->status != 200 && response->status != 204) return refusal(*response);
    return std::move(response->body);
  }

  Result<std::vector<Bytes>> items_of(const protocol::FeedRange& range) const {
    const auto body = body_of(protocol::feed_path(range));
    PLEDGER_TRY(body);
    const auto views = protocol::split_feed_files(*body);
    if (!views) return named(views.error());
    std::vector<Bytes> items;
    for (const ByteView view : *views) items.push_back(to_bytes(view));
    return items;
  }

  const std::string name_;
  const Get get_;
};

class BlockingClient {
 public:
  BlockingClient(const net::Address& address, const net::Tls& tls, Duration longest_silence)
      : client_(net::HttpClient::open(
            loop_,
            {.server = address, .tls = tls, .max_body_bytes = kMaxReplyBytes, .http2 = true})),
        longest_silence_(longest_silence) {}

  Result<net::HttpResponse> get(const std::string& path) {
    const auto control = std::make_shared<net::RequestControl>();
    const auto outcome = std::make_shared<std::promise<Result<net::HttpResponse>>>();
    auto future = outcome->get_future();
    loop_.call([&] {
      client_->request(
          {.target = path}, kLongestRequest,
          [outcome](Result<net::HttpResponse> response) {
            outcome->set_value(std::move(response));
          },
          control);
    });
    for (size_t seen = 0; future.wait_for(longest_silence_) != std::future_status::ready;) {
      bool is_silent = false;
      loop_.call([&] {
        is_silent = std::exchange(seen, control->received_bytes) == control->received_bytes;
        if (is_silent) client_->hang_up();
      });
      if (is_silent) return fail("timeout", "no answer in time");
    }
    return future.get();
  }

 private:
  net::EventLoop loop_{"feed"};
  const std::unique_ptr<net::HttpClient> client_;
  const Duration longest_silence_;
};

}  // namespace

std::shared_ptr<Source> open_feed(std::string name, Get get) {
  return std::make_shared<FeedClient>(std::move(name), std::move(get));
}

std::shared_ptr<Source> open_feed(const net::Address& address, const net::Tls& tls,
                                  Duration longest_silence) {
  return open_feed(to_string(address),
                   std::bind_front(&BlockingClient::get, std::make_shared<BlockingClient>(
                                                             address, tls, longest_silence)));
}

}  // namespace pledger::chain
