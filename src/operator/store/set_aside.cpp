#include "store/set_aside.h"

#include <ranges>

#include "store/certificate_store.h"
#include "store/snapshot.h"
#include "store/spent_audit.h"
#include "store/stored_ledger.h"

namespace pledger::store {
namespace {

class Shelf {
 public:
  Shelf(FileSystem& disk, std::string prefix) : disk_(disk), prefix_(std::move(prefix)) {}

  Result<> move(const std::string& name) const {
    return free_name(name)
        .and_then([&](const std::string& to) { return disk_.rename(name, to); })
        .and_then([&] { return disk_.sync_names(); });
  }

  Result<> move_all(const char* prefix) const {
    const auto names = list_own(disk_, prefix);
    PLEDGER_TRY(names);
    for (const std::string& name : *names) PLEDGER_TRY(move(name));
    return {};
  }

  // The newest go first, so that a crash leaves a whole, shorter history. Gives the newest number
  // that stays, or 0.
  Result<uint64_t> move_after(const char* prefix, uint64_t last) const {
    const auto numbers = list_numbers(disk_, prefix);
    PLEDGER_TRY(numbers);
    for (const uint64_t number : std::views::reverse(*numbers)) {
      if (number <= last) return number;
      PLEDGER_TRY(move(numbered_name(prefix, number)));
    }
    return 0;
  }

  Result<> copy(const std::string& name) const {
    const auto to = free_name(name);
    PLEDGER_TRY(to);
    return read_whole(disk_, name).and_then([&](const Bytes& bytes) {
      return replace_whole(disk_, *to, bytes);
    });
  }

 private:
  Result<std::string> free_name(const std::string& name) const {
    return disk_.list(prefix_ + name).map([&](const std::vector<std::string>& taken) {
      std::string free = prefix_ + name;
      while (std::ranges::binary_search(taken, free)) free += '~';
      return free;
    });
  }

  FileSystem& disk_;
  std::string prefix_;
};

Result<> shelve_certificates(FileSystem& disk, const Shelf& shelf, ledger::SealNumber last) {
  const auto certificates = CertificateStore::open(disk);
  PLEDGER_TRY(certificates);
  if (!(*certificates)->at_or_after(last + 1)) return {};
  const auto straddling = shelf.move_after(kCertificatesPrefix, last);
  PLEDGER_TRY(straddling);
  PLEDGER_TRY(shelf.move_all(numbered_name(kCertificatesPrefix, *straddling).c_str()));
  return disk.open(kCertificateName, Open::read) ? shelf.move(kCertificateName) : Result<>{};
}

Result<> shelve_states(FileSystem& disk, const Shelf& shelf, ledger::SealNumber last) {
  // The seal after a snapshot vouches for it.
  const auto snapshot = load_snapshot(disk);
  if (!snapshot || snapshot->checkpoint.header.number >= last) {
    PLEDGER_TRY(shelf.move_all(kSnapshotName));
  }
  // A sum of lost seals would make every true set of nullifiers look false.
  if (SpentAudit::may_go_beyond(disk, last)) PLEDGER_TRY(shelf.move_all(kSpentAuditName));
  for (const char* prefix : {kCheckpointName, kKeptCheckpointPrefix}) {
    const auto names = list_own(disk, prefix);
    PLEDGER_TRY(names);
    for (const std::string& name : *names) {
      const auto seal = NullifierCheckpoint::load(disk, name).and_then(StoredLedger::seal_in);
      if (!seal || *seal > last) PLEDGER_TRY(shelf.move(name));
    }
  }
  return {};
}

}  // namespace

Result<> set_log_aside(FileSystem& disk, const std::string& prefix) {
  const Shelf shelf(disk, prefix);
  PLEDGER_TRY(shelf.move_all(kLogPrefix));
  PLEDGER_TRY(shelf.move_all(kNewestLogPrefix));
  // They hold records that the log had dropped, and the new log counts its segments from 1 again.
  return remove_all(disk, kSparePrefix);
}

Result<> set_rivals_aside(FileSystem& disk, const std::string& prefix) {
  return Shelf(disk, prefix).move_all(kRivalsName);
}

Result<> set_seals_aside(FileSystem& disk, const std::string& prefix, ledger::SealNumber last) {
  const Shelf shelf(disk, prefix);
  PLEDGER_TRY(shelve_certificates(disk, shelf, last));
  PLEDGER_TRY(shelve_states(disk, shelf, last));
  PLEDGER_TRY(shelf.move_after(kRepairPrefix, last));
  const auto segment = shelf.move_after(kIndexPrefix, last);
  PLEDGER_TRY(segment);
  PLEDGER_TRY(shelf.move_after(kSealsPrefix, last));
  if (*segment == 0) return {};
  const ArchiveIndex index(disk, *segment);
  const auto listed = index.recover();
  PLEDGER_TRY(listed);
  if (*segment + *listed <= last + 1) return {};
  PLEDGER_TRY(shelf.copy(numbered_name(kSealsPrefix, *segment)));
  PLEDGER_TRY(shelf.copy(numbered_name(kIndexPrefix, *segment)));
  return index.write_in_new_file(last + 1, {});
}

}  // namespace pledger::store
