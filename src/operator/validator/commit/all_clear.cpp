#include "validator/commit/all_clear.h"

#include "validator/commit/bad_proofs.h"

namespace pledger::validator {
namespace {

constexpr Duration kPatienceForAllClear = 2s;
constexpr Duration kAllClearPingGap = 100ms;

}  // namespace

AllClear::AllClear(Context& context, const order::Core& core,
                   std::shared_ptr<const store::Archive> archive, const Head& head,
                   Callback<const BadProofFound&> on_bad_proof)
    : context_(context),
      core_(core),
      archive_(std::move(archive)),
      head_(head),
      on_bad_proof_(std::move(on_bad_proof)) {
  begin();
}

void AllClear::begin() {
  const ledger::ValidatorIds& voters = context_.validators()->voters();
  unheard_ = {voters.begin(), voters.end()};
  unheard_.erase(context_.self());
  end_at_return_.reset();
  last_missed_.reset();
  ticked_at_ = context_.now();
  verify_at_ = ticked_at_ + kPatienceForAllClear;
}

bool AllClear::has_slept() const { return context_.now() - ticked_at_ > kPatienceForAllClear; }

bool AllClear::is_given() const {
  return unheard_.empty() || (last_missed_ && *last_missed_ <= sound_through_);
}

bool AllClear::covers(ledger::SealNumber number) const {
  return number <= sound_through_ || (is_given() && !has_slept());
}

void AllClear::note_return() {
  if (!end_at_return_ && core_.available(context_.now())) end_at_return_ = core_.last().index;
  if (!last_missed_ && end_at_return_ && *end_at_return_ <= head_.applied)
    last_missed_ = head_.seal.number;
}

void AllClear::tick(ledger::SealNumber certified) {
  // One that reaches only its leader is not cut off, and its signature may be needed.
  const bool is_cut_off =
      !core_.leader() &&
      !ledger::is_majority(context_.reachable_peers().size() + 1, context_.size());
  if (has_slept() || is_cut_off) begin();
  ticked_at_ = context_.now();
  sound_through_ = std::max({sound_through_, certified, kept_by_recovery(*context_.validators())});
  if (is_given()) return;
  if (ticked_at_ >= verify_at_) {
    note_return();
    verify_more();
  }
  if (ticked_at_ < ping_at_) return;
  ping_at_ = ticked_at_ + kAllClearPingGap;
  for (const ValidatorId peer : unheard_) context_.send(peer, Ping{UINT64_MAX});
}

// It leaves half of the verifiers to new calls. Only certified seals leave the archive.
void AllClear::verify_more() {
  sound_through_ = std::max(sound_through_ + 1, archive_->first()) - 1;
  while (verified_.contains(sound_through_ + 1) && verified_.at(sound_through_ + 1))
    ++sound_through_;
  verified_.erase(verified_.begin(), verified_.upper_bound(sound_through_));
  const ledger::SealNumber last =
      std::min(last_missed_.value_or(head_.seal.number),
               sound_through_ + (context_.setup.policy.verifiers + 1) / 2);
  for (auto number = sound_through_ + 1; number <= last; ++number) {
    if (!verified_.try_emplace(number, false).second) continue;
    offload(
        context_.threads.verifiers, context_.threads.loop,
        [&context = context_, archive = archive_, number] {
          return find_bad_proof(context, *archive, number);
        },
        lifetime_.guard([this, number](const Result<std::optional<BadRow>>& bad) {
          if (!bad) {
            verified_.erase(number);
            verify_at_ = context_.now() + kPatienceForAllClear;
          } else if (*bad) {
            on_bad_proof_({number, (*bad)->transaction});
          } else {
            verified_[number] = true;
            verify_more();
          }
        }));
  }
}

}  // namespace pledger::validator
