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

}  // namespace pledger::sim
