#include "sim/lying/trial.h"

#include "ledger/sample.h"
#include "sim/lying/aftermath.h"
#include "testing/seeded_random.h"

namespace pledger::sim {
namespace {

// Whole seals begin to go after a window of 16 s.
constexpr Duration kUntilSealsAreDropped = 22s;

// With one spare machine.
Founding found_for_liar(size_t validators, bool everyone_verifies) {
  auto [charter, secrets] = validator::testing::make_operators(
      validators, everyone_verifies ? ledger::kEveryValidatorVerifies : 2);
  secrets.push_back(validator::testing::make_validator(validators).second);
  return {.genesis = std::make_shared<const ledger::Genesis>(charter, ledger::sample::founding()),
          .id = id_of(charter),
          .validators = secrets};
}

class Trial {
 public:
  Trial(const Founding& founding, uint64_t seed, bool is_traced)
      : stage_(founding, seed, is_traced) {}

  Report run() {
    if (stage_.require(stage_.go_on(stage_.sound(), 5s), Promise::all_are_answered,
                       "nothing starts")) {
      lie();
      settle_after_liar(stage_);
    }
    stage_.oracle.check();
    world_.report[Count::lying_leaders] = stage_.has_liar_led();
    world_.report[Count::virtual_seconds] = world_.now() / 1s;
    world_.report[Count::steps] = world_.scheduler.steps();
    return world_.report;
  }

 private:
  void lie() {
    const bool drops_seals = ledger::is_coded_among(size_) && dice_.one_in(4);
    if (drops_seals && dice_.one_in(2)) spend_many();
    pass(drops_seals ? kUntilSealsAreDropped : dice_.up_to(1s));
    const ValidatorId anyone = dice_.below(size_);
    stage_.corrupt(dice_.one_in(2) ? anyone : validators_.newest_leader().value_or(anyone));
    const order::Status before = validators_.status(anyone).order;
    const Duration storm = drops_seals ? 8s : dice_.any_of<Duration>({1s, 2s, 3s, 5s});
    const size_t faults = dice_.any_of({0, 0, 1, 2, 4}) + drops_seals;
    for (size_t count = 0; count < faults; ++count) {
      const bool wipes = drops_seals && count == 0;
      world_.scheduler.after(wipes ? 0s : dice_.up_to(storm),
                             [=, this] { wipes ? restart(victim(), true) : strike(); });
    }
    const bool banks_act = dice_.one_in(3);
    const Duration before_act = dice_.up_to(storm);
    pass(before_act);
    if (banks_act) stage_.ask_for_removal();
    pass(storm - before_act);
    if (faults == 0 && before.leader != stage_.liar()) require_service(before.term);
    world_.report[Count::faults] = faults;
    world_.is_calm = true;
    world_.between_validators = {};
    validators_.heal();
  }

  // Only a large set of nullifiers can be forged.
  void spend_many() {
    for (int burst = 0; burst < 8; ++burst, pass(100ms)) {
      for (int count = 0; count < 32; ++count) stage_.callers.submit(dice_.below(size_));
    }
  }

  // By the true distances, with the liar or without it, since it may pass for dead.
  bool is_truly_better(const HandOver& move) const {
    const auto way = [&](ValidatorId from, ValidatorId to) {
      const Distances& distances = world_.distances;
      return distances.between(distances.of_validator(from), distances.of_validator(to));
    };
    const auto worst_and_mean_detour = [&](ValidatorId leader, const ValidatorIds& ids) {
      Duration worst{};
      Duration sum{};
      for (const ValidatorId origin : ids) {
        std::vector<Duration> direct;
        std::vector<Duration> by_leader;
        for (const ValidatorId voter : ids) {
          direct.push_back(2 * way(origin, voter));
          by_leader.push_back(way(origin, leader) + way(leader, voter) + way(voter, origin));
        }
        std::ranges::sort(direct);
        std::ranges::sort(by_leader);
        const Duration detour =
            std::max(by_leader[size_ / 2], 2 * way(origin, leader)) - direct[size_ / 2];
        worst = std::max(worst, detour);
        sum += detour;
      }
      return worst + sum / std::ssize(ids);
    };
    const ValidatorIds all = order::Membership::of_founders(size_).voters;
    ValidatorIds others = all;
    std::erase(others, stage_.liar());
    return std::ranges::any_of(std::array{all, others}, [&](const ValidatorIds& ids) {
      return worst_and_mean_detour(move.to, ids) < worst_and_mean_detour(move.from, ids);
    });
  }

  void require_service(order::Term term) {
    ValidatorIds founders = stage_.sound();
    std::erase(founders, size_);
    const bool goes_on = stage_.go_on(founders, 3s);
    // Across regions, a sound leader hands over to one that is better placed, which may be the
    // liar.
    const order::Term first = term;
    const auto& hand_overs = stage_.hand_overs();
    while (hand_overs.contains(term) && is_truly_better(hand_overs.at(term))) {
      if (hand_overs.at(term++).to == stage_.liar()) return;
    }
    stage_.require(goes_on, Promise::majority_serves, "a follower holds the others up");
    for (const ValidatorId id : founders) {
      const order::Term own = validators_.status(id).order.term;
      stage_.require(first <= own && own <= term, Promise::majority_serves,
                     "a follower has ended a sound leader's term");
    }
  }

  void pass(Duration span) {
    for (; span > 0s; span -= 8s) {
      stage_.pass(std::min<Duration>(span, 8s));
      stage_.oracle.read_disks();
    }
  }

  ValidatorId victim() {
    const ValidatorIds sound = stage_.sound();
    const ValidatorId leader = validators_.newest_leader().value_or(stage_.liar());
    return leader == stage_.liar() || dice_.one_in(3) ? dice_.pick(sound) : leader;
  }

  void strike() {
    const ValidatorId id = victim();
    const Duration span = dice_.between(200ms, 2s);
    switch (dice_.below(4)) {
      case 0:
        return restart(id, dice_.one_in(4));
      case 1:
        world_.trace("pause v{} for {} ms", id, span / 1ms);
        validators_[id].process->pause();
        return world_.scheduler.after(span,
                                      [process = validators_[id].process] { process->resume(); });
      case 2:
        return split_around(id, span);
      default:
        world_.trace("the network gets worse");
        world_.between_validators = {dice_.up_to(10ms), dice_.up_to(10ms), 5, 5, 2};
    }
  }

  // The liar reaches both sides.
  void split_around(ValidatorId id, Duration span) {
    std::array<ValidatorIds, 2> sides;
    const unsigned odds = dice_.any_of({2, 100});
    for (const ValidatorId one : stage_.sound())
      sides[one == id || dice_.one_in(odds)].push_back(one);
    validators_.cut(sides[0], sides[1]);
    validators_.cut(sides[1], sides[0]);
    world_.scheduler.after(span, [this] { validators_.heal(); });
  }

  // The liar and those that start again are together a minority.
  void restart(ValidatorId id, bool wipes) {
    if (2 * (++restarts_ + 1) >= size_) return;
    validators_.stop(id, dice_.one_in(2));
    if (wipes) {
      world_.trace("wipe v{}", id);
      ++world_.report[Count::spoiled_disks];
      stage_.oracle.excuse(id);
      validators_.disk(id) = {};
    }
    validators_.start(id);
  }

  Stage stage_;
  World& world_ = stage_.world;
  Dice& dice_ = world_.dice;
  Validators& validators_ = stage_.validators;
  const size_t size_ = world_.founding.founders();
  size_t restarts_ = 0;
};

}  // namespace

Report simulate_liar(size_t validators, uint64_t seed, bool is_traced) {
  Dice dice(~seed);
  const testing::SeededRandom seeded(dice.next());
  const Founding founding = found_for_liar(validators, dice.one_in(4));
  return Trial(founding, seed, is_traced).run();
}

}  // namespace pledger::sim
