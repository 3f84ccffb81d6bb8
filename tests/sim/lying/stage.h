// Validators with callers, whose every message the oracle hears and a liar may alter.
#pragma once

#include "sim/lying/liar.h"
#include "sim/lying/oracle.h"

namespace pledger::sim {

struct HandOver {
  ValidatorId from = 0;
  ValidatorId to = 0;
};

class Stage {
 public:
  Stage(const Founding& founding, uint64_t seed, bool is_traced);

  void corrupt(ValidatorId id);
  void stop_liar();
  ValidatorId liar() const { return liar_id_.value(); }
  bool has_liar_led() const { return has_liar_led_; }
  // By the terms that a sound leader has ended itself.
  const std::map<order::Term, HandOver>& hand_overs() const { return hand_overs_; }
  ValidatorIds sound() const;  // Those that are up.

  void pass(Duration span);
  bool wait_until(const std::function<bool()>& done, Duration limit);
  bool are_ready(const ValidatorIds& ids) const;
  // Whether they come to commit a new transaction, and all to serve the seal that has it.
  bool go_on(
      const ValidatorIds& ids, Duration limit, const std::function<void()>& meanwhile = [] {});
  // The banks' act against the liar, which may bring in the spare machine. Gives the new voters.
  ValidatorIds ask_for_removal();
  bool require(bool holds, Promise promise, std::string_view otherwise);

  World world;
  Validators validators{world};
  Callers callers{world, validators};
  Oracle oracle{world, validators, callers};
  const bool replaces_liar = world.dice.one_in(2);
  bool has_load = true;

 private:
  void intercept(ValidatorId from, ValidatorId to, validator::SharedBytes bytes);

  std::optional<ValidatorId> liar_id_;
  std::optional<Liar> liar_;
  bool has_liar_led_ = false;
  std::map<order::Term, HandOver> hand_overs_;
  std::optional<ledger::Act> removal_;
  ValidatorIds voters_after_removal_;
};

}  // namespace pledger::sim
