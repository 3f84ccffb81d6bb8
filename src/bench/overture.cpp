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
    ask(0);
  });
}

void Overture::ask(ledger::SealNumber wanted) {
  client_->confirm([this](const protocol::Reply& reply) { on_reply(reply); },
                   {.wanted_seal = wanted});
}

void Overture::on_reply(const protocol::Reply& reply) {
  // Zero is from a validator that cannot serve the feed yet.
  if (reply.seal != 0 && reply.seal < last_old_) return found_.set_value(std::nullopt);
  if (reply.seal < last_quiet_) {
    return thread_.loop.after(kAskGap, [this, next = reply.seal + 1] { ask(next); });
  }
  fetch_.emplace(thread_.loop, thread_, *client_, last_old_,
                 [this](const wallet::FetchedSeal& seal) { found_.set_value(seal.header); });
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
