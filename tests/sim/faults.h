// Everything that goes wrong in a seed. Each fault ends by itself after a while.
#pragma once

#include <set>

#include "sim/office.h"
#include "sim/undos.h"

namespace pledger::sim {

class Faults {
 public:
  Faults(World& world, Validators& validators, Relays& relays, const CallCheck& calls,
         std::deque<Office>& offices)
      : world_(world),
        dice_(world.dice),
        validators_(validators),
        relays_(relays),
        calls_(calls),
        offices_(offices) {}

  // Schedules at least five over `span`.
  void schedule(Duration span);
  // Ends those that have not ended.
  void calm();

 private:
  using Fault = void (Faults::*)();
  enum class Spoiling : uint8_t { wipe, roll_back, damage, lose_file, bad_sector };
  struct DiskImage {
    store::MemoryFileSystem disk;
    bool has_damaged_seals = false;
  };

  void crash();
  void crash_while_writing();
  void crash_everyone();
  void pause();
  void split();
  void cut_one_way();
  void spoil_disks();
  void fill_disk();
  void fail_syncs();
  void hang_disks();
  void slow_machine();
  void slow_link();
  void jump_calendar();
  void bad_weather();
  void lose_relay();
  void replay_envelopes();
  void crash_wallet();
  void crash_wallet_while_saving();
  void restore_wallet();
  void hinder_wallet();

  void undo_later(Task undo) { undos_.after(outage(), std::move(undo)); }
  Duration outage();
  ValidatorId victim();
  ValidatorIds victims(size_t most);
  void suspend(Process& process);
  void take_down(ValidatorId id, bool cuts_power);
  void at_next_commit(ledger::Position told_end, Fault fault);
  void await_change(uint64_t struck_version);
  void strike_change(ValidatorId leader, const ValidatorIds& voters);
  void strike_growth(Duration span);
  void await_growth(const std::map<ValidatorId, DiskImage>& first_images);
  void check_sound_disks();
  void spoil(ValidatorId id, Spoiling kind);
  void forget_mended_disks();
  bool may_spoil(ValidatorId id);
  void back_up();
  void schedule_late_proofs();

  World& world_;
  Dice& dice_;
  Validators& validators_;
  Relays& relays_;
  const CallCheck& calls_;
  std::deque<Office>& offices_;

  Undos undos_{world_.scheduler};
  std::set<ValidatorId> spoiled_;
  std::map<ValidatorId, DiskImage> disk_images_;
  // By office and key number, since a store opens only with the seed that made it.
  std::map<std::pair<std::string, size_t>, Office::Storage> wallet_backups_;
};

}  // namespace pledger::sim
