// What a wallet's store records about itself, so that the wallet notices when an older copy of the
// store has been put in its place. journal/restored-wallets.md lists the signs.
#pragma once

#include "wallet/store/store.h"

namespace pledger::service {

struct Provenance {
  enum class Stage : uint8_t {
    current,
    put_back,     // It is an older copy, or a new one for an old party. Its credentials are stale.
    unconfirmed,  // They have been ended, and an administrator must confirm the clerks.
  };
  friend constexpr Stage last_value(Stage) { return Stage::unconfirmed; }

  // Rises at each start and with each change of access. A file outside the data folder has a copy.
  uint64_t generation = 0;
  Stage stage = Stage::current;
  // The operator gave `admin` new credentials after the wallet last caught up, so they are not
  // stale.
  bool has_new_administrator = false;
  // Another wallet with the same seed has run beside this one, so a request that another store
  // made is no sign of a restore.
  bool has_met_other_copy = false;

  // A store with no record has the default one.
  static Result<Provenance> load(wallet::Storage& storage);
  static Result<Provenance> load(const wallet::Store& store);
  Result<> save(wallet::Storage& storage) const;
  void save(wallet::Store& store) const;

  void note_put_back() {
    stage = Stage::put_back;
    has_new_administrator = false;
  }
};

// For before a store is opened. A file that was taken for none could hide a restore.
Result<> check_generation_is_readable(const std::filesystem::path& data);
// The generation that was last recorded beside the folder `data`, or 0.
uint64_t read_generation(const std::filesystem::path& data);
Result<> write_generation(const std::filesystem::path& data, uint64_t generation);

}  // namespace pledger::service
