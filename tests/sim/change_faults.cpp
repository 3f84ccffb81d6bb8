// The fault that aims at a change of the voters. Random faults meet one too, but hardly ever in the
// order that would show a weak rule.
#include "sim/faults.h"
#include "validator/commit/logged_bodies.h"

namespace pledger::sim {
namespace {

order::Index last_entry_on(store::MemoryFileSystem image, const ledger::LedgerId& ledger) {
  validator::LogContents log;
  std::ignore = open_log(image, ledger, UINT64_MAX, log);
  return log.saved.base.index + log.saved.entries.size();
}

}  // namespace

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

// Three founders become five while one is down. Another then goes back to its first disk, as
// many as the bound allows, so that two founders are a majority of the set that their logs name.
// Or else two go back, and only the files beside their keys keep them from leading. That is
// beyond the bound, so either joiner may then be the only one in a quorum that has the commits.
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
  if (!validators_[2].is_kept_down) return;
  const auto has_grown = [&](ValidatorId id) {
    if (!validators_.is_up(id)) return false;
    const validator::Status status = validators_.status(id);
    return status.ready && status.order.membership == order::Membership{{0, 1, 2, 3, 4}};
  };
  if (!std::ranges::all_of(std::array{0, 1, 3, 4}, has_grown) || !spoiled_.empty()) {
    return world_.scheduler.after(50ms, [=, this] { await_growth(first_images); });
  }
  ++world_.report[Count::faults];
  order::Index commit = 0;
  for (const ValidatorId id : {0, 1, 3, 4})
    commit = std::max(commit, validators_.status(id).order.commit);
  const auto cut_power = [this](ValidatorId id) {
    validators_.stop(id, true);
    undos_.after(dice_.up_to(5s), [this, id] { validators_.start(id); });
  };
  bool are_two = dice_.one_in(2);
  for (const ValidatorId id : {3, 4}) {
    cut_power(id);
    are_two = are_two && last_entry_on(validators_.disk(id), world_.founding.id) >= commit;
  }
  for (ValidatorId id = are_two ? 0 : 1; id < 2; ++id) {
    if (are_two) validators_.keep_known_set(id);
    disk_images_[id] = first_images.at(id);
    spoil(id, Spoiling::roll_back);
  }
  validators_[2].is_kept_down = false;
  for (ValidatorId id = are_two ? 0 : 1; id < 3; ++id) validators_.start(id);
  if (!are_two) cut_power(0);
}

}  // namespace pledger::sim
