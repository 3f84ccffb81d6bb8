#include "bench/subscribers.h"

#include <fmt/format.h>

#include <deque>

#include "base/cores.h"
#include "cluster/endpoints.h"
#include "crypto/random.h"
#include "wallet/link/confirm_loop.h"
#include "wallet/sync/file_stream.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAskInterval = 3s;  // As in a wallet's feed.
// Readers start evenly over half of this, and seals are timed from its end.
constexpr Duration kWarmUp = 12s;

class Subscriber {
 public:
  Subscriber(net::EventLoop& loop, cluster::SharedEndpoints endpoints,
             const std::shared_ptr<const wallet::Client::Validators>& validators, Duration delay,
             uint64_t timed_from_ms)
      : loop_(loop),
        timed_from_ms_(timed_from_ms),
        transport_(wallet::open_https_transport(loop, std::move(endpoints))),
        client_(loop, *transport_, validators),
        scans_(
            loop, client_.feed_sources(), ledger::Part::scan, wallet::FileStream::AtEnd::poll,
            [this] { take(); }, &client_.seal_check()),
        asking_(
            loop, client_, [] { return protocol::Confirm{}; },
            std::bind_front(&Subscriber::on_answer, this)) {
    client_.seal_check().allow_sampling();  // As an exporter's wallet does.
    loop.post([this, delay] { loop_.after(delay, [this] { asking_.wake(); }); });
  }

  const std::vector<double>& lags_s() const { return lags_s_; }

 private:
  Duration on_answer(const protocol::Reply& reply) {
    scans_.know(reply.seal);
    if (scans_.next() == 0) scans_.seek(reply.seal + 1);
    return kAskInterval;
  }

  void take() {
    while (const auto file = scans_.take()) {
      const auto header = ledger::read_header(file->bytes);
      if (!header || !ledger::read_scan(*header, file->bytes)) return scans_.reject(file->seal);
      if (header->unix_time_ms < timed_from_ms_) continue;
      lags_s_.push_back((double(loop_.unix_time_ms()) - double(header->unix_time_ms)) / 1000);
    }
  }

  net::EventLoop& loop_;
  uint64_t timed_from_ms_;
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  wallet::FileStream scans_;
  wallet::ConfirmLoop asking_;
  std::vector<double> lags_s_;
};

}  // namespace

Result<std::vector<double>> measure_feed_lag(const cluster::Layout& layout, uint32_t count,
                                             uint32_t seconds, bool is_direct) {
  std::vector<cluster::SharedEndpoints> endpoints;
  while (endpoints.size() < count) {
    const std::string name = fmt::format("reader-{:x}", crypto::random<uint64_t>());
    auto made = is_direct ? cluster::direct_endpoints(layout) : cluster::endpoints_of(layout, name);
    PLEDGER_TRY(made);
    endpoints.push_back(std::move(*made));
  }
  std::vector<std::unique_ptr<net::EventLoop>> loops(usable_cores());
  for (auto& loop : loops) loop = std::make_unique<net::EventLoop>("subscribers");
  const auto validators = wallet::Client::Validators::of(layout.charter());
  const uint64_t timed_from_ms = loops.front()->unix_time_ms() + kWarmUp / 1ms;
  std::deque<Subscriber> subscribers;
  for (uint32_t index = 0; index < count; ++index) {
    subscribers.emplace_back(*loops[index % loops.size()], std::move(endpoints[index]), validators,
                             kWarmUp / 2 * index / count, timed_from_ms);
  }
  std::this_thread::sleep_for(kWarmUp + std::chrono::seconds(seconds));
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
