#include "bench/overture.h"

#include "wallet/link/times.h"

namespace pledger::bench {
namespace {

// Well under the gap between seals, so that the leader always knows that the next is wanted.
constexpr Duration kAskGap = std::chrono::milliseconds(60);

}  // namespace

Overture::Overture(const ledger::Charter& charter, cluster::SharedEndpoints endpoints,
                   ledger::SealNumber last_old, ledger::SealNumber last_quiet)
    : last_old_(last_old),
      last_quiet_(last_quiet),
      transport_(wallet::open_https_transport(thread_.loop, std::move(endpoints))) {
  thread_.loop.call([&] {
    client_.emplace(thread_.loop, *transport_, wallet::Client::Validators::of(charter));
    asking_
        .emplace(
            thread_.loop, *client_, [this] { return std::exchange(next_call_, {}); },
            std::bind_front(&Overture::on_answer, this))
        .wake();
  });
}

Duration Overture::on_answer(const protocol::Reply& reply) {
  // Zero is from a validator that cannot serve the feed yet.
  if (reply.seal != 0 && reply.seal < last_old_) {
    found_.set_value(std::nullopt);
  } else if (reply.seal < last_quiet_) {
    next_call_ = {.wanted_seal = reply.seal + 1};
    if (reply.seal > std::exchange(newest_, reply.seal)) keep_relays_reading();
  } else {
    fetch_.emplace(thread_.loop, thread_, *client_, last_old_,
                   [this](const wallet::FetchedSeal& seal) { found_.set_value(seal.header); });
  }
  return kAskGap;
}

// A relay in service has readers, and so holds the recent seals. One with none passes them over.
void Overture::keep_relays_reading() {
  const uint32_t first = transport_->has_feed_relays() ? transport_->routes() : 0;
  for (uint32_t source = first; source < transport_->sources(); ++source) {
    transport_->get(source, {.first = newest_, .is_header_only = true}, wallet::kTimeout,
                    std::make_shared<net::RequestControl>(), [](const wallet::Response&) {});
  }
}

Result<> Overture::await(const ledger::SealHeader& expected, Duration patience) {
  auto found = found_.get_future();
  if (found.wait_for(patience) != std::future_status::ready) {
    return fail("not_ready", "the cluster does not close seals");
  }
  if (found.get() == expected) return {};
  return fail("other_filler", "the ledger was aged with other options");
}

}  // namespace pledger::bench
