#include "validator/commit/clock_evidence.h"

#include <ranges>

#include "crypto/hash.h"
#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kClocksVersion = 1;
// Together they are well within what DateLimit tolerates.
constexpr uint64_t kSigningGapMs = 60'000;
constexpr uint64_t kSavingGapMs = 20'000;

auto hash_of_clock(const ledger::ValidatorSet& set, const SignedClock& clock) {
  return crypto::hash<Digest<struct SignedClockTag>>("pledger.clock", set.ledger(), set.epoch(),
                                                     clock.seal, clock.unix_time_ms);
}

}  // namespace

std::vector<SignedClock> ClockEvidence::load(store::FileSystem& disk) {
  return store::load_checked<std::vector<SignedClock>>(disk, store::kClocksName, kClocksVersion)
      .value_or(std::vector<SignedClock>{});
}

ClockEvidence::ClockEvidence(Context& context, const std::vector<SignedClock>& saved)
    : context_(context) {
  std::ignore = take(saved);  // They may be of an earlier epoch.
}

uint64_t ClockEvidence::time_ms() const {
  std::vector<uint64_t> times;
  for (const auto& [id, clock] : newest_) {
    if (clock.seal >= head_ && std::ranges::binary_search(context_.validators()->voters(), id))
      times.push_back(clock.unix_time_ms);
  }
  std::ranges::sort(times, std::greater{});
  const size_t majority = context_.size() / 2 + 1;
  return head_ && times.size() >= majority ? times[majority - 1] : 0;
}

void ClockEvidence::tick(const ledger::SealHeader& head) {
  if (std::exchange(head_, head.number) != head.number) saved_ms_ = 0;
  SignedClock clock{context_.self(), head.number, context_.calendar.unix_time_ms()};
  const auto own = newest_.find(clock.signer);
  const bool has_signed = own != newest_.end() && own->second.seal >= head.number;
  const uint64_t shown_ms = has_signed ? own->second.unix_time_ms : head.unix_time_ms;
  if (context_.size() > 1 && clock.unix_time_ms > shown_ms + kSigningGapMs) {
    clock.signature = context_.signer.sign(hash_of_clock(*context_.validators(), clock));
    newest_[clock.signer] = clock;
    context_.broadcast(SignedClocks{{clock}});
  }
  save_if_due();
}

// A validator that restarts may be the only one left with a dead voter's signature. A full disk
// does without.
void ClockEvidence::save_if_due() {
  const uint64_t proven_ms = time_ms();
  if (proven_ms <= saved_ms_ + kSavingGapMs) return;
  saved_ms_ = proven_ms;
  context_.threads.seals.run([&disk = context_.disk, clocks = all()] {
    std::ignore = store::save_checked(disk, store::kClocksName, kClocksVersion, clocks);
  });
}

void ClockEvidence::meet(ValidatorId leader) const {
  if (leader != context_.self() && !newest_.empty())
    context_.send(leader, SignedClocks{all(), true});
}

void ClockEvidence::receive(ValidatorId from, const SignedClocks& clocks) {
  if (const Result<> taken = take(clocks.all); !taken) return context_.refuse(from, taken.error());
  if (clocks.wants_reply) show_if_later(from, 0);
}

void ClockEvidence::show_if_later(ValidatorId peer, uint64_t unix_time_ms) const {
  const auto is_later = [&](const auto& one) { return one.second.unix_time_ms > unix_time_ms; };
  if (std::ranges::any_of(newest_, is_later)) context_.send(peer, SignedClocks{all()});
}

bool ClockEvidence::is_news(const SignedClock& clock) const {
  if (!context_.validators()->is_member(clock.signer)) return false;
  const auto held = newest_.find(clock.signer);
  return held == newest_.end() || std::pair(clock.seal, clock.unix_time_ms) >
                                      std::pair(held->second.seal, held->second.unix_time_ms);
}

Result<> ClockEvidence::take(const std::vector<SignedClock>& clocks) {
  const ledger::ValidatorSet& set = *context_.validators();
  const auto is_out_of_order = [](ValidatorId one, ValidatorId next) { return one >= next; };
  if (std::ranges::adjacent_find(clocks, is_out_of_order, &SignedClock::signer) != clocks.end())
    return fail("malformed", "its signed clocks are not in the order of their signers");
  for (const SignedClock& clock : clocks) {
    if (!is_news(clock)) continue;
    if (!crypto::is_signed_by(set.ever()[clock.signer].info.signer, hash_of_clock(set, clock),
                              clock.signature)) {
      return fail("bad_signature", "it shows a clock that its validator has not signed");
    }
    newest_[clock.signer] = clock;
  }
  return {};
}

std::vector<SignedClock> ClockEvidence::all() const {
  const auto clocks = std::views::values(newest_);
  return {clocks.begin(), clocks.end()};
}

}  // namespace pledger::validator
