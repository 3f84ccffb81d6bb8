// When faults strike and end, and those of the network and the wallets.
#include "sim/faults.h"

namespace pledger::sim {
namespace {

constexpr size_t kLeastFaults = 5;
constexpr size_t kBackups = 2;
constexpr Duration kWindowSpan = 20s;  // Time enough for a root to leave the window.

}  // namespace

void Faults::schedule(Duration span) {
  static constexpr std::array kAll{&Faults::crash,          &Faults::crash_while_writing,
                                   &Faults::crash_everyone, &Faults::pause,
                                   &Faults::split,          &Faults::split,
                                   &Faults::cut_one_way,    &Faults::spoil_disks,
                                   &Faults::spoil_disks,    &Faults::fill_disk,
                                   &Faults::slow_machine,   &Faults::jump_calendar,
                                   &Faults::bad_weather,    &Faults::lose_relay,
                                   &Faults::lose_relay,     &Faults::replay_envelopes,
                                   &Faults::crash_wallet,   &Faults::restore_wallet,
                                   &Faults::hinder_wallet,  &Faults::slow_link,
                                   &Faults::crash,          &Faults::crash_wallet_while_saving,
                                   &Faults::fail_syncs,     &Faults::hang_disks};
  // A few kinds, met often, go deeper than all kinds met now and then.
  std::vector<Fault> kinds(2 + dice_.below(10));
  for (Fault& kind : kinds) kind = dice_.pick(kAll);

  Duration at{};
  for (size_t count = kLeastFaults + dice_.below(dice_.any_of({6, 16, 36})); count > 0; --count) {
    at = dice_.one_in(3) ? std::min(at + dice_.up_to(500ms), span) : dice_.up_to(span);
    world_.scheduler.after(at, [this, fault = dice_.pick(kinds), count] {
      if (count > kLeastFaults && dice_.one_in(2)) return at_next_commit(calls_.told_end(), fault);
      ++world_.report[Count::faults];
      (this->*fault)();
    });
  }
  if (world_.founding.changes_validators()) await_change(0);
  if (span >= kWindowSpan) schedule_late_proofs();
  back_up();
  if (world_.founding.founders() == 3 && world_.founding.voter_sets.contains({0, 1, 2, 3, 4}) &&
      dice_.one_in(2)) {
    strike_growth(span);
  }
  for (size_t count = 0; count < kBackups; ++count) {
    world_.scheduler.after(dice_.up_to(span), [this] { back_up(); });
  }
}

void Faults::schedule_late_proofs() {
  for (int count = 0; count < 3; ++count) {
    world_.scheduler.after(dice_.up_to(3s), [this] {
      LateProving* proving = dice_.pick(offices_).proving();
      const ledger::SealNumber seals = ledger::kWindowSeals - 2 + dice_.below(4);
      if (proving != nullptr) proving->hold_next_for(seals);
    });
  }
}

// The moment after a receipt is when a promise is newest, and so easiest to break.
void Faults::at_next_commit(ledger::Position told_end, Fault fault) {
  if (world_.is_calm) return;
  if (calls_.told_end() == told_end) {
    return world_.scheduler.after(2ms, [=, this] { at_next_commit(told_end, fault); });
  }
  ++world_.report[Count::faults];
  (this->*fault)();
}

void Faults::back_up() {
  for (const ValidatorId id : validators_.all()) {
    disk_images_[id] = {validators_.disk(id), validators_[id].has_damaged_seals};
  }
  for (Office& office : offices_) {
    wallet_backups_[{office.name(), office.key_number()}] = office.storage().after_power_cut();
  }
}

Duration Faults::outage() { return dice_.up_to(dice_.any_of<Duration>({50ms, 1s, 1s, 5s})); }

void Faults::calm() {
  world_.trace("calm");
  world_.is_calm = true;
  undos_.run_all();
  check_sound_disks();
  for (Office& office : offices_) office.start();
}

ValidatorId Faults::victim() {
  const ValidatorId anyone = dice_.below(validators_.size());
  return dice_.one_in(2) ? validators_.newest_leader().value_or(anyone) : anyone;
}

ValidatorIds Faults::victims(size_t most) {
  std::set<ValidatorId> chosen{victim()};
  for (const size_t count = 1 + dice_.below(std::max<size_t>(most, 1)); chosen.size() < count;) {
    chosen.insert(dice_.below(validators_.size()));
  }
  return {chosen.begin(), chosen.end()};
}

void Faults::suspend(Process& process) {
  const Duration span = outage();
  world_.trace("pause {} for {} ms", process.name(), span / 1ms);
  process.pause();
  undos_.after(span, [&process] { process.resume(); });
}

void Faults::split() {
  ValidatorIds side = victims(validators_.size() / 2);
  if (const Distances& distances = world_.distances; distances.has_regions() && dice_.one_in(2)) {
    const Distances::Place lost = distances.of_validator(victim());
    side = validators_.all();
    std::erase_if(side, [&](ValidatorId id) { return distances.of_validator(id) != lost; });
  }
  validators_.split(side);
  undo_later([this] { validators_.heal(); });
}

void Faults::cut_one_way() {
  const ValidatorIds few = victims(validators_.size() / 2);
  const ValidatorIds others = dice_.one_in(2) ? validators_.all() : victims(validators_.size());
  dice_.one_in(2) ? validators_.cut(few, others) : validators_.cut(others, few);
  undo_later([this] { validators_.heal(); });
}

void Faults::bad_weather() {
  const bool hits_wallets = dice_.one_in(2);
  world_.trace("bad weather for {}", hits_wallets ? "wallets" : "validators");
  Weather& weather = hits_wallets ? world_.to_wallets : world_.between_validators;
  weather = {.delay = dice_.any_of<Duration>({500us, 40ms}),
             .jitter = dice_.any_of<Duration>({1ms, 20ms, 100ms}),
             .loss_percent = dice_.any_of({0U, 5U, 30U}),
             .duplicate_percent = dice_.any_of({0U, 20U}),
             .straggler_percent = dice_.any_of({0U, 10U}),
             .longest_straggle = dice_.any_of<Duration>({1s, 8s})};
  undos_.after(dice_.up_to(8s), [&weather] { weather = {}; });
}

void Faults::lose_relay() { undo_later(relays_.strike()); }

void Faults::replay_envelopes() {
  for (int count = 0; count < 5; ++count) relays_.replay_any();
}

void Faults::crash_wallet() {
  Office& office = dice_.pick(offices_);
  office.stop(dice_.one_in(2));
  undo_later([&office] { office.start(); });
}

void Faults::crash_wallet_while_saving() {
  Office& office = dice_.pick(offices_);
  world_.trace("the disk of {} is failing", office.name());
  office.storage().cut_power_after(dice_.below(4));
  undo_later([&office] {
    office.stop(true);
    office.start();
  });
}

void Faults::restore_wallet() {
  Office& office = dice_.pick(offices_);
  const auto backup = wallet_backups_.find({office.name(), office.key_number()});
  const bool has_backup = dice_.one_in(2) && backup != wallet_backups_.end();
  world_.trace("restore {} from {}", office.name(), has_backup ? "a backup" : "its seed");
  office.replace_storage(has_backup ? backup->second->after_power_cut()
                                    : std::make_shared<wallet::MemoryStorage>());
  undo_later([&office] { office.start(); });
}

void Faults::hinder_wallet() {
  Office& office = dice_.pick(offices_);
  const uint64_t kind = dice_.below(4);
  world_.trace("hinder {} in way {}", office.name(), kind);
  if (kind == 0) {
    if (Process* process = office.process()) suspend(*process);
  } else if (kind == 1) {
    office.storage().set_full(true);
    undo_later([&office] { office.storage().set_full(false); });
  } else if (kind == 2) {
    office.slowest_sync = 300ms;
    undo_later([&office] { office.slowest_sync = 3ms; });
  } else {
    office.slowest_proof = 10s;
    undos_.after(1s, [&office] { office.slowest_proof = 300ms; });
  }
}

}  // namespace pledger::sim
