#include "bench/subscribers.h"

#include <deque>
#include <nlohmann/json.hpp>

#include "base/cores.h"
#include "crypto/random.h"
#include "net/http_client.h"
#include "protocol/routes.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;

class Subscriber {
 public:
  Subscriber(net::EventLoop& loop, const cluster::Layout& layout, size_t validator)
      : loop_(loop), layout_(layout) {
    turn_to(validator);
    loop.post([this] { find_head(); });
  }

  const std::vector<double>& lags_s() const { return lags_s_; }

 private:
  void turn_to(size_t validator) {
    const auto& validators = layout_.addresses().validators;
    client_ = net::HttpClient::open(
        loop_, {validators[validator % validators.size()], layout_.validator_tls()});
  }

  void find_head() {
    client_->request({.target = "/v1/status"}, 10s, [this](Result<net::HttpResponse> response) {
      const auto status = nlohmann::json::parse(response ? response->body : Bytes{}, {}, false);
      if (!status.is_object()) return loop_.after(100ms, [this] { find_head(); });
      next_ = status.value("seal", ledger::SealNumber{0}) + 1;
      poll();
    });
  }

  void poll() {
    const net::HttpRequest request{.target = protocol::feed_path({next_, 16})};
    client_->request(request, 5s, [this](Result<net::HttpResponse> response) {
      if (response && response->status == 200) take(response->body);
      if (response && response->status < 300) return loop_.post([this] { poll(); });
      loop_.after(20ms, [this] {
        turn_to(crypto::random<uint32_t>());
        poll();
      });
    });
  }

  void take(ByteView body) {
    for (const ByteView file : protocol::split_feed_files(body).value_or(std::vector<ByteView>{})) {
      const auto header = ledger::read_header(file);
      if (!header || header->number != next_ || !ledger::read_scan(*header, file)) return;
      lags_s_.push_back((double(loop_.unix_time_ms()) - double(header->unix_time_ms)) / 1000);
      ++next_;
    }
  }

  net::EventLoop& loop_;
  const cluster::Layout& layout_;
  std::unique_ptr<net::HttpClient> client_;
  ledger::SealNumber next_ = 0;
  std::vector<double> lags_s_;
};

}  // namespace

Result<std::vector<double>> measure_feed_lag(const cluster::Layout& layout, uint32_t count,
                                             uint32_t seconds) {
  std::vector<std::unique_ptr<net::EventLoop>> loops(usable_cores());
  for (auto& loop : loops) loop = std::make_unique<net::EventLoop>("subscribers");
  const size_t first = crypto::random<uint32_t>();
  std::deque<Subscriber> subscribers;
  for (uint32_t index = 0; index < count; ++index) {
    subscribers.emplace_back(*loops[index % loops.size()], layout, first + index);
  }
  std::this_thread::sleep_for(std::chrono::seconds(seconds));
  for (auto& loop : loops) loop->stop();

  std::vector<double> lags_s;
  size_t most_seals = 0;
  size_t fewest_seals = SIZE_MAX;
  for (const Subscriber& subscriber : subscribers) {
    lags_s.insert(lags_s.end(), subscriber.lags_s().begin(), subscriber.lags_s().end());
    most_seals = std::max(most_seals, subscriber.lags_s().size());
    fewest_seals = std::min(fewest_seals, subscriber.lags_s().size());
  }
  // One that stalled for good has no lag to show for the seals that it never got.
  if (lags_s.empty() || fewest_seals * 10 < most_seals * 9) {
    return fail("stalled", "a subscriber got under nine tenths of the seals, or there were none");
  }
  return lags_s;
}

}  // namespace pledger::bench
