#include "validator/recovery/epoch_watch.h"

#include <fmt/format.h>

#include "chain/disk_source.h"
#include "chain/feed.h"

namespace pledger::validator {
namespace {

constexpr Duration kEpochWatchGap = 500ms;
constexpr Duration kTimeToCertify = 3s;

net::HttpReply testimony_reply(int status, const Testimony& testimony) {
  return net::make_reply(status, "application/octet-stream", as_text(encode_testimony(testimony)));
}

net::HttpReply stranger_reply() {
  return net::error_reply(kStrangerStatus, "forbidden", "only a validator may ask");
}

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

// Until its epoch has certified a seal, a validator that the act removes may draft another.
ledger::SharedSet EpochWatch::set_before_unsettled_act() const {
  const ledger::SharedSet& set = context_.validators();
  const auto newest = supervisor_.newest_certificate().value_or(ledger::Certificate{});
  if (newest.seal.electorate.epoch >= set->epoch()) return set;
  return set->as_of(set->last_recovery()->update.number);
}

std::optional<EpochWatch::Asker> EpochWatch::asker_of(ByteView summons) const {
  ledger::SharedSet askers = context_.validators();
  auto sealed =
      read_testimony_request(*askers, context_.self(), summons, context_.grounds().governors);
  if (!sealed) {
    askers = set_before_unsettled_act();
    sealed = read_testimony_request(*askers, context_.self(), summons);
  }
  return sealed ? std::optional(Asker{*sealed, askers->epoch()}) : std::nullopt;
}

void EpochWatch::serve_feed(ByteView request, HttpRespond respond) const {
  auto wanted = decode<WitnessFeedRequest>(request);
  if (!wanted || !asker_of(wanted->summons)) return respond(stranger_reply());
  context_.threads.readers.run([&disk = context_.disk, newest = supervisor_.newest_certificate(),
                                path = std::move(wanted->path),
                                respond = std::move(respond)]() mutable {
    const auto own = chain::open_disk("this validator", disk, newest);
    respond(own ? chain::feed_reply(**own, path)
                : net::error_reply(500, own.error().code, own.error().message));
  });
}

void EpochWatch::check_shards(ByteView request, HttpRespond respond) const {
  auto check = decode<ShardCheck>(request);
  if (!check || check->segments.size() > kMostShardsToRead || !asker_of(check->summons))
    return respond(stranger_reply());
  context_.threads.readers.run([&context = context_, segments = std::move(check->segments),
                                respond = std::move(respond)]() mutable {
    const Bytes sound = encode(sound_shards_of(context.disk, context.self(), segments));
    respond(net::make_reply(200, "application/octet-stream", as_text(sound)));
  });
}

void EpochWatch::testify(ByteView request, HttpRespond respond) {
  const std::optional<Asker> asker = asker_of(request);
  if (!asker) return respond(testimony_reply(kStrangerStatus, without_log()));
  const Status status = supervisor_.status();
  if (!status.serving) return give_testimony(asker->sealed, asker->epoch, std::move(respond));
  // A lying leader can keep its followers serving, so only a new certificate shows that all is
  // well.
  supervisor_.replica()->confirm({.wanted_seal = status.seal + 1}, [](const auto&) {});
  context_.threads.loop.after(kTimeToCertify, [this, asker = *asker, seal = status.seal,
                                               respond = std::move(respond)]() mutable {
    if (supervisor_.status().certified <= seal)
      return give_testimony(asker.sealed, asker.epoch, std::move(respond));
    respond(testimony_reply(kStillCommitsStatus, without_log()));
  });
}

Testimony EpochWatch::without_log() const {
  const std::optional<ledger::Certificate> newest = supervisor_.newest_certificate();
  return newest ? Testimony{{*newest}} : Testimony{};
}

void EpochWatch::give_testimony(order::Index sealed, ledger::Epoch asker_in,
                                HttpRespond respond) const {
  context_.threads.log.run([&context = context_, sealed, asker_in,
                            unsaved = without_log().certificates,
                            respond = std::move(respond)]() mutable {
    auto testimony = testimony_of(context.disk, context.rules.ledger(), sealed);
    if (!testimony)
      return respond(net::error_reply(500, testimony.error().code, testimony.error().message));
    if (testimony->epoch > asker_in) *testimony = Testimony{testimony->certificates};
    std::ranges::copy(unsaved, std::back_inserter(testimony->certificates));
    respond(testimony_reply(200, *testimony));
  });
}

}  // namespace pledger::validator
