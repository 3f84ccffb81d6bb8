#include "wallet/outbox/pacer.h"

#include <algorithm>
#include <cmath>

#include "base/fading.h"
#include "ledger/types.h"
#include "protocol/pace.h"

namespace pledger::wallet {
namespace {

// These are shares of a proof's time. A shorter gap would shorten no wait by much, and would use up
// notes and the ledger's capacity.
constexpr double kLeastThinGap = 0.05;
// Within this, a rush shows that it is one before it has spent many notes on single requests.
constexpr double kQuietGap = 0.02;
constexpr double kLongestSilence = 0.45;
constexpr double kShortestSilence = 0.25;
// A confirmed position takes a verdict's time, its seal is closed within an interval, and that
// takes another verdict's time to be certified and to arrive. This has the interval, and a margin.
constexpr Duration kWaitForASeal = std::chrono::milliseconds(350);
constexpr double kMostLostByAbandoning = 0.6;
// With hundreds of cores the gap is shorter than a timer's error, or than applying a seal.
constexpr double kMostLatenessMadeUp = 0.1;
// In flight is from the start of a proof to its verdict. Under overload a record then waits about
// as long as its proof took, which is enough to keep the ledger busy until the next proofs end.
constexpr double kProofTimesInFlight = 2;
// Transactions that are not full start this slowly until some have committed. Thousands of wallets
// may wake together, and no pace can reach them until their first proofs have ended.
constexpr double kFirstThinStarts = 3.5;
constexpr double kMoreThinStarts = 2.5;
// The first records are still out as the next proofs are due, and must not hold those up.
constexpr size_t kInFlightBeforeAnyCommit = 11;
// With so many more records out than have lately committed, the ledger sets the rate, not the
// cores.
constexpr double kLongQueue = 128;
// A shorter pace only asks for fuller transactions, so it holds up none that is full.
constexpr double kPaceOfOverload = 0.5;
// A feed is further behind than this only if it cannot keep up, and not when a relay fails.
constexpr uint64_t kSealsOnTheWay = 8;
constexpr Duration kPaceForFurtherSeal = std::chrono::milliseconds(500);
// A proof on a root so old may go stale, and takes the time that reading needs.
constexpr uint64_t kSealsTooFarBehind = ledger::kWindowSeals / 2;

Duration share_of(Duration time, double share) {
  return std::chrono::round<Duration>(share * time);
}

}  // namespace

std::optional<Duration> Pacer::wait(Instant now, const Conditions& conditions, bool is_resuming) {
  const bool is_idle = running_.size() + conditions.records_out == 0;
  if (conditions.backlog < 1 && (is_idle || !was_full_)) has_outrun_ledger_ = false;
  has_outrun_ledger_ |=
      static_cast<double>(conditions.records_out) > kLongQueue + recent_commits(now);
  const bool may_hurry = pace_of(conditions) < share_of(proving_.proof_time(), kPaceOfOverload);
  const double backlog = may_hurry ? conditions.backlog : 0;
  const bool is_full = was_full_ || backlog >= 1;
  const size_t most = most_in_flight(now, conditions.validators_pace, is_full);
  const size_t allowed = may_hurry ? std::max(most, kInFlightBeforeAnyCommit) : most;
  if (const Duration reading = time_for_reading(now, conditions); reading > Duration{})
    return reading;
  if (running_.size() >= proving_.slots() || running_.size() + conditions.records_out >= allowed)
    return std::nullopt;
  if (now < rests_until_) return rests_until_ - now;
  const size_t places = std::min(proving_.slots(), most);
  const Duration gap = proving_.proof_time() / static_cast<int64_t>(places);
  // A gap that outlasts a commit hides from a relay whether a transaction waited for the last.
  const bool clears_backlog = gap < least_thin_gap() && backlog >= 1 &&
                              running_.size() + static_cast<size_t>(backlog) < places;
  if (!last_start_ || (is_resuming && was_full_) || clears_backlog) return Duration{};

  const bool is_filling = !is_full || (backlog > 0 && backlog < 1);
  const Instant due = is_filling ? std::max(*last_start_ + thin_gap(now, places),
                                            last_thin_start_ + pace_of(conditions))
                                 : (places == proving_.slots() ? last_turn_ : *last_start_) + gap;
  return std::max(due - now, Duration{});
}

// Starts that were close together end together, so the gap is also wide enough for the free cores
// to last until each running proof ends.
Duration Pacer::thin_gap(Instant now, size_t places) const {
  constexpr double kMarginForChance = 1.5;
  const Duration proof = proving_.proof_time();
  const double to_come = recent_requests_.at(now, memory()) / kProofTimesInFlight;
  const bool is_quiet =
      to_come > 0 && static_cast<double>(running_.size() + 1) + kMarginForChance * to_come <
                         static_cast<double>(places);
  if (is_quiet) return share_of(proof, kQuietGap);
  Duration gap = std::max(proof / static_cast<int64_t>(places), least_thin_gap());
  auto starts = static_cast<int64_t>(proving_.slots() - running_.size());
  for (const Instant began : running_) {
    if (gap * ++starts >= proof) break;
    gap = std::max(gap, (began + proof - *last_start_) / starts);
  }
  return gap;
}

// It is validators' word that the wallet is behind, and that must not stop it for good.
Duration Pacer::time_for_reading(Instant now, const Conditions& conditions) {
  if (conditions.seals_behind <= kSealsTooFarBehind) {
    reads_since_.reset();
    return {};
  }
  reads_since_ = reads_since_.value_or(now);
  return *reads_since_ + protocol::kSlowestPace - now;
}

// A relay that does not know its link's rate cannot tell that its replies queue in the network. Its
// wallets can, since they fall behind, and they then slow down as if it had asked them to.
Duration Pacer::pace_of(const Conditions& conditions) {
  const auto late = static_cast<int64_t>(conditions.seals_behind -
                                         std::min(conditions.seals_behind, kSealsOnTheWay));
  return std::max(
      {conditions.validators_pace, conditions.relays_pace,
       std::min(late, protocol::kSlowestPace / kPaceForFurtherSeal) * kPaceForFurtherSeal});
}

// The cap follows this wallet's own commits, so it suits a ledger of any size, and no pace can keep
// full transactions from a ledger that takes them. Beyond those, it allows for `starts` more in
// each proof's time. By the cube, that is plenty while the validators' pace only asks for fuller
// transactions, and almost none once the pace is longer than a proof.
size_t Pacer::most_in_flight(Instant now, Duration pace, bool is_full) const {
  const auto allowing = [&](double starts) {
    if (pace > Duration{})
      starts = std::min(starts, std::pow(1.0 * proving_.proof_time() / pace, 3));
    return kProofTimesInFlight * starts;
  };
  const double starts =
      is_full && !has_outrun_ledger_ ? static_cast<double>(proving_.slots()) : kMoreThinStarts;
  return 1 + static_cast<size_t>(std::max(allowing(starts) + recent_commits(now),
                                          is_full ? 0 : allowing(kFirstThinStarts)));
}

Duration Pacer::least_thin_gap() const { return share_of(proving_.proof_time(), kLeastThinGap); }

Duration Pacer::silence() const {
  const Duration proof = proving_.proof_time();
  return std::clamp(proof - 2 * verdict_time_ - kWaitForASeal, share_of(proof, kShortestSilence),
                    share_of(proof, kLongestSilence));
}

Duration Pacer::even_gap() const {
  return proving_.proof_time() / static_cast<int64_t>(std::max<size_t>(proving_.slots(), 1));
}

Duration Pacer::least_hold(Instant now) const {
  const Duration gap = std::max(even_gap(), least_thin_gap());
  const bool is_early = last_start_ && !was_full_ && now < *last_start_ + gap;
  return is_early ? gap : Duration{};
}

bool Pacer::is_young(Instant now, Instant start, Instant oldest) const {
  return now - start < silence() &&
         now - oldest < share_of(proving_.proof_time(), kMostLostByAbandoning);
}

size_t Pacer::on_start(Instant now, bool is_full) {
  was_full_ = is_full;
  reads_since_.reset();
  if (!is_full) last_thin_start_ = now;
  last_start_ = now;
  const Instant due = last_turn_ + even_gap();
  last_turn_ =
      due < now && now - due < share_of(proving_.proof_time(), kMostLatenessMadeUp) ? due : now;
  running_.push_back(now);
  return running_.size();
}

void Pacer::on_no_draft(Instant asked, Instant now) {
  constexpr int kRestForWork = 4;
  rests_until_ = now + std::min(kRestForWork * (now - asked), least_thin_gap() / 2);
}

Duration Pacer::memory() const {
  return std::max(share_of(proving_.proof_time(), kProofTimesInFlight), Duration(1));
}

double Pacer::Recent::at(Instant now, Duration memory) const {
  return count * fading(now - as_of, memory);
}

}  // namespace pledger::wallet
