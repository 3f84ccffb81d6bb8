#include "bench/overture.h"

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
  } else {
    fetch_.emplace(thread_.loop, thread_, *client_, last_old_,
                   [this](const wallet::FetchedSeal& seal) { found_.set_value(seal.header); });
  }
  return kAskGap;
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
