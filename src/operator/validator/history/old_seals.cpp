#include "validator/history/old_seals.h"

namespace pledger::validator {
namespace {

// A plan that needed more shards would let a minority of lost disks destroy its seals.
bool is_sound(const store::SegmentPlan& plan, const ledger::ValidatorSet& set) {
  const size_t holders = plan.holders.size();
  return plan.is_valid() && holders <= set.most_voters() &&
         plan.needed == ledger::shards_needed(holders);
}

}  // namespace

OldSeals::OldSeals(Context& context, const std::shared_ptr<store::StoredLedger>& stored,
                   const Ordering& ordering, const Head& head, ShardServer& server,
                   const OnlyWhole& only_whole, Events events)
    : context_(context),
      stored_(stored),
      archive_(stored, &stored->archive()),
      ordering_(ordering),
      head_(head),
      events_(std::move(events)),
      only_whole_(only_whole),
      content_(context, archive_),
      fetch_(context, server, [this] { return ordering_.core().leader(); }),
      keeper_(context, stored, head.coded, fetch_,
              {[this] { report(); }, on_damage(), [this] { return may_drop_whole_seals(); }}),
      reader_(context, archive_, keeper_, fetch_, on_damage()),
      rounds_(
          context, ordering, head, archive_,
          {.ask_self = [this](const HoldingWanted& wanted) { receive(context_.self(), wanted); },
           .record_due = [this] { events_.record_due(); },
           .seal_damaged = on_damage()}),
      shard_scrub_(context, keeper_),
      seal_scrub_(context, archive_, head.seal, on_damage()),
      run_scrub_(context, stored) {}

// The archive cannot tell a seal that it dropped from one that it lost.
Callback<ledger::SealNumber> OldSeals::on_damage() {
  return [this](ledger::SealNumber number) {
    if (number >= archive_->first() || number > head_.coded.through) events_.seal_damaged(number);
  };
}

HistoryStatus OldSeals::status() const {
  HistoryStatus status{
      .coded_through = head_.coded.through,
      .whole_from = archive_->first(),
      .holds_all_shards = keeper_.holds_all(),
      .shards_missing = keeper_.inventory().lost(),
      .segments_gone = keeper_.inventory().gone(),
      .coding = keeper_.has_work() || rounds_.has_work() || stored_->checkpoint_awaits()};
  if (head_.coded.segments == 0) return status;
  status.may_fail =
      ordering_.leads() ? rounds_.may_fail() : asked_.value_or(HoldingWanted{}).may_fail;
  return status;
}

// The holders that the ledger records of those seals are gone, so they wait for as many new ones.
// The margin cannot show those, since it also counts validators that have given the segments up.
bool OldSeals::may_drop_whole_seals() const {
  if (content_from(*archive_) > only_whole_.first) return true;
  const size_t shards = ledger::shards_needed(context_.validators()->most_voters());
  return 1 + keeper_.census().count_holders(only_whole_.segments) >=
         ledger::holders_needed(context_.size(), shards);
}

void OldSeals::receive(ValidatorId from, const HoldingWanted& wanted) {
  const order::Core& core = ordering_.core();
  if (core.leader() != from || core.term() != wanted.term || !events_.is_ready()) return;
  if (wanted.plan && !is_sound(*wanted.plan, *context_.validators())) {
    return context_.refuse(from, {"malformed", "its plan for a segment cannot be carried out"});
  }
  asked_ = wanted;
  if (wanted.plan) keeper_.set_plan(wanted.plan);
  report();
}

void OldSeals::report() {
  const order::Core& core = ordering_.core();
  const std::optional<ValidatorId> leader = core.leader();
  if (!asked_ || asked_->term != core.term() || !leader) return;
  const HoldingReport report{asked_->term, core.nonce(), events_.is_ready() && keeper_.holds_all(),
                             keeper_.coded_plan()};
  leader == context_.self() ? rounds_.receive(*leader, report) : context_.send(*leader, report);
}

void OldSeals::leader_changed() {
  asked_.reset();
  keeper_.set_plan(std::nullopt);
  rounds_.leader_changed();
}

void OldSeals::tick() {
  fetch_.tick();
  keeper_.tick();
  rounds_.tick();
}

}  // namespace pledger::validator
