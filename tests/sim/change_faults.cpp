// The fault that aims at a change of the voters. Random faults meet one too, but hardly ever in the
// order that would show a weak rule.
#include "sim/faults.h"

namespace pledger::sim {

// Waits for a leader that has recorded new voters and has yet to put them in its log.
void Faults::await_change(uint64_t struck_version) {
  if (world_.is_calm) return;
  if (const std::optional<ValidatorId> leader = validators_.newest_leader()) {
    const validator::Status status = validators_.status(*leader);
    const order::Membership& membership = status.order.membership;
    if (status.validators->version() > struck_version && !membership.is_joint() &&
        membership.voters != status.validators->voters()) {
      struck_version = status.validators->version();
      if (dice_.one_in(2)) strike_change(*leader, status.validators->voters());
    }
  }
  world_.scheduler.after(5ms, [=, this] { await_change(struck_version); });
}

// The leader goes on with a bare majority of the new voters. Then it comes back on its disk from
// before the change, among those who never heard of it.
void Faults::strike_change(ValidatorId leader, const ValidatorIds& voters) {
  ++world_.report[Count::faults];
  ValidatorIds allies;
  const size_t needed = voters.size() / 2 + 1 - std::ranges::count(voters, leader);
  while (allies.size() < needed) {
    const ValidatorId id = dice_.pick(voters);
    if (id != leader && std::ranges::count(allies, id) == 0) allies.push_back(id);
  }
  ValidatorIds side = allies;
  side.push_back(leader);
  validators_.split(side);
  const DiskImage image{validators_.disk(leader), validators_[leader].has_damaged_seals};
  undos_.after(dice_.up_to(2s), [=, this] {
    validators_.heal();
    if (world_.is_calm || !may_spoil(leader)) return;
    disk_images_[leader] = image;
    spoil(leader, Spoiling::roll_back);
    validators_.split(allies);
    undos_.after(dice_.up_to(6s), [this] { validators_.heal(); });
  });
}

// Three founders are to become five while one is down, until the change waits for it. As soon as
// they have, two founders go back to their first disks, which is as many as the bound allows, and
// the rest lose power. Those two are a majority of the set that their logs name.
void Faults::strike_growth(Duration span) {
  if (world_.is_calm) return;
  // A new ledger starts only once every founder has answered.
  const auto has_started = [&](ValidatorId id) {
    return validators_.is_up(id) && validators_.status(id).ready;
  };
  if (!std::ranges::all_of(std::array{0, 1, 2}, has_started)) {
    return world_.scheduler.after(10ms, [=, this] { strike_growth(span); });
  }
  back_up();
  validators_.stop(2, false);
  validators_[2].is_kept_down = true;
  undos_.after(span, [this] {
    validators_[2].is_kept_down = false;
    validators_.start(2);
  });
  await_growth(disk_images_);
}

void Faults::await_growth(const std::map<ValidatorId, DiskImage>& first_images) {
  if (world_.is_calm) return;
  const auto has_grown = [&](ValidatorId id) {
    if (!validators_.is_up(id)) return false;
    const validator::Status status = validators_.status(id);
    return status.ready && status.order.membership == order::Membership{{0, 1, 2, 3, 4}};
  };
  const std::optional<ValidatorId> leader = validators_.newest_leader();
  if (validators_[2].is_kept_down && leader &&
      validators_.status(*leader).change.value_or("").find("start or remove") !=
          std::string::npos) {
    validators_[2].is_kept_down = false;
    validators_.start(2);
  }
  forget_mended_disks();
  if (!std::ranges::all_of(std::array{0, 1, 3, 4}, has_grown) || !spoiled_.empty()) {
    return world_.scheduler.after(50ms, [=, this] { await_growth(first_images); });
  }
  ++world_.report[Count::faults];
  const ValidatorId spared = dice_.one_in(2) ? 2 : dice_.below(2);
  world_.trace("put back both founders but v{}", spared);
  const bool keeps_set_files = dice_.one_in(2);
  for (ValidatorId id = 0; id < 3; ++id) {
    if (id == spared) continue;
    if (keeps_set_files && validators_.is_up(id)) validators_.keep_known_set(id);
    disk_images_[id] = first_images.at(id);
    spoil(id, Spoiling::roll_back);
  }
  validators_.stop(spared, true);
  for (const ValidatorId id : {3, 4}) {
    validators_.stop(id, true);
    undos_.after(dice_.up_to(5s), [this, id] { validators_.start(id); });
  }
  validators_[2].is_kept_down = false;
  for (ValidatorId id = 0; id < 3; ++id) validators_.start(id);
}

}  // namespace pledger::sim
