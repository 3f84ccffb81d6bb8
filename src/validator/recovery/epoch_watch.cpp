#include "validator/recovery/epoch_watch.h"

#include "validator/recovery/testimony.h"

namespace pledger::validator {
namespace {

constexpr Duration kEpochWatchGap = 500ms;

}  // namespace

EpochWatch::EpochWatch(Context& context, const Supervisor& supervisor)
    : context_(context),
      supervisor_(supervisor),
      ticker_(context.threads.loop, [this] { tick(); }) {
  ticker_.ring_by(context_.now() + kEpochWatchGap);
}

void EpochWatch::tick() {
  ticker_.ring_by(context_.now() + kEpochWatchGap);
  Status status = supervisor_.status();
  status.validators = context_.validators();
  outage_.look(status, context_.now());

  Replica* replica = supervisor_.replica();
  const ledger::SignedUpdate* link = status.validators->last_recovery();
  if (replica == nullptr || link == nullptr) return;
  const ledger::Recovery& terms = link->recovery->terms;
  if (!context_.is_in_epoch()) {
    replica->fault({"epoch_ended", fmt::format("epoch {} has begun", terms.epoch)});
  } else if (status.seal >= terms.certificate.seal.number && status.seal < terms.kept.number + 2 &&
             std::exchange(reopened_in_, terms.epoch) != terms.epoch) {
    replica->fault({"act_is_due", "it has fetched the seals from which the recovery act goes on"});
  }
}

void EpochWatch::testify(ByteView request, HttpRespond respond) {
  const auto sealed = read_testimony_request(*context_.validators(), context_.self(), request);
  if (!sealed) return respond(net::error_reply(403, sealed.error().code, sealed.error().message));
  if (supervisor_.status().serving) {
    return respond(net::error_reply(kStillCommitsStatus, "still_commits", "the ledger commits"));
  }
  context_.threads.log.run([&context = context_, sealed = *sealed,
                            is_stale = !context_.is_in_epoch(),
                            respond = std::move(respond)]() mutable {
    auto testimony = testimony_of(context.disk, context.rules.ledger(), sealed);
    if (!testimony)
      return respond(net::error_reply(500, testimony.error().code, testimony.error().message));
    testimony->blank |= is_stale;
    respond({200,
             {{"Content-Type", "application/octet-stream"}},
             {net::share(encode_testimony(*testimony))}});
  });
}

}  // namespace pledger::validator
