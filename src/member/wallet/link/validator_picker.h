// Which validator gets the next copy of a call.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/loop.h"
#include "protocol/detours.h"

namespace pledger::wallet {

// There are three ranks: validators that have lately been quick, those that have lately declined or
// failed, and the others between them. Every choice is drawn at random from the best rank, and none
// depends on what is sent. All that are about as quick share a rank, so a validator gains little by
// claiming to be the quickest. Being quick counts only while it gets a call somewhere: a call goes
// back to no validator until all have had their turn.
// The first two ranks hold only those that are nearest to the call's relay, unless all of those
// have been slow for some seconds. A detour gains nothing, since they reach a far validator as
// quickly as the relay does, and a short stall is most likely the whole ledger's.
class ValidatorPicker {
 public:
  explicit ValidatorPicker(size_t validators);  // All are chosen among, at first.

  // Sorted, and not empty. Copies that are out with others are still counted when they return.
  void choose_among(std::span<const uint16_t> ids);

  // Any of the nearest few that has not failed lately, or else any other.
  uint32_t explore(Instant now, const protocol::Detours& detours = {}) const;
  // Prefers a quick validator that has just answered. Those that hold a copy are `taken`, and come
  // last, after those that have been `tried` in vain.
  uint32_t choose(Instant now, const protocol::Detours& detours, std::span<const uint32_t> taken,
                  std::span<const uint32_t> tried = {}) const;
  bool has_untried(std::span<const uint32_t> taken, std::span<const uint32_t> tried) const;

  bool trusts_any(Instant now) const;
  // Whether the few that have answered lately are all slower than validators used to be.
  bool trusts_only_slow(Instant now) const;
  // How long a record should take there, from sending to receipt. Zero if nothing is known.
  Duration expected_wait(uint32_t validator, Instant now) const;

  void on_sent(uint32_t validator) { ++standings_[validator].copies_out; }
  void on_returned(uint32_t validator);
  // `way` is the round trip, without the time that the validator held the call.
  void on_answer(uint32_t validator, Instant now, Duration expected_wait, Duration way);
  // It has kept a copy waiting far longer than expected.
  void on_overdue(uint32_t validator, Instant now);
  // It replied that it cannot serve just now.
  void on_declined(uint32_t validator, Instant now);
  // It did not take a record that another then took. Its answers to Confirms do not undo this.
  void on_passed_over(uint32_t validator, Instant now);
  // No reply came.
  void on_failed(uint32_t validator, Instant now);
  // Validators that were nearer than `way` have probably been lost together with their relays.
  void on_site_lost(Duration way, Instant now);

 private:
  struct Standing {
    std::optional<Instant> answered_at;
    Duration expected_wait{};
    Duration way = Duration::max();
    // The least expected waits of two spells, each of which began with an answer.
    Instant spell_began = Instant::min();
    Duration least_wait{};
    Duration least_wait_before{};
    Instant avoided_until = Instant::min();
    Instant slow_until = Instant::min();  // However quickly it answers.
    Instant passed_over_since;
    Instant left_until = Instant::min();  // It has been passed over for long.
    Instant overdue_until = Instant::min();
    uint32_t copies_out = 0;

    bool answered_within(Duration span, Instant now) const {
      return answered_at && now - *answered_at < span;
    }
  };

  Duration detour_for_a_few(const protocol::Detours& detours) const;
  std::vector<Duration> expected_waits(Duration answered_within, Instant now) const;

  std::vector<uint32_t> choices_;
  std::vector<Standing> standings_;  // By id.
};

}  // namespace pledger::wallet
