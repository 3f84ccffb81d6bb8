#include "validator/commit/all_clear.h"

namespace pledger::validator {
namespace {

constexpr Duration kPatienceForAllClear = 2s;
constexpr Duration kAllClearPingGap = 100ms;

}  // namespace

void AllClear::begin() {
  const ledger::ValidatorIds& voters = context_.validators()->voters();
  unheard_ = {voters.begin(), voters.end()};
  unheard_.erase(context_.self());
  ticked_at_ = context_.now();
  give_up_at_ = ticked_at_ + kPatienceForAllClear;
}

bool AllClear::has_slept() const { return context_.now() - ticked_at_ > kPatienceForAllClear; }

bool AllClear::is_given() const { return unheard_.empty() && !has_slept(); }

void AllClear::tick(bool has_leader) {
  const bool is_cut_off =
      !has_leader && !ledger::is_majority(context_.reachable_peers().size() + 1, context_.size());
  if (has_slept() || is_cut_off) begin();
  ticked_at_ = context_.now();
  if (ticked_at_ >= give_up_at_) unheard_.clear();
  if (ticked_at_ < ping_at_) return;
  ping_at_ = ticked_at_ + kAllClearPingGap;
  for (const ValidatorId peer : unheard_) context_.send(peer, Ping{UINT64_MAX});
}

}  // namespace pledger::validator
