// What a wallet's store records about itself, so that the wallet notices when an older copy of the
// store has been put in its place. journal/restored-wallets.md lists the signs.
#pragma once

#include "service/clerks/repair.h"
#include "wallet/store/store.h"

namespace pledger::service {

// Which stores this one replaces, and which can replace it.
struct Succession {
  enum class Step : uint8_t {
    settled,
    undeclared,  // It was restored, and no clerk has changed it. So a trial harms no other store.
    declaring,   // Its marks are declarations until the ledger has one.
  };
  friend constexpr Step last_value(Step) { return Step::declaring; }

  Step step = Step::settled;
  wallet::CopyId copy = wallet::CopyId::first;
  // The ledger does not know of that copy yet, so a store that replaces all leaves it alone.
  bool is_new_copy = false;
  // The operator last gave `admin` credentials after every record before this position.
  ledger::Position issued_at = 0;
  // It was made before stores declared themselves, and so may be the store that replaced it.
  bool is_inherited = false;
  bool has_met_other_copy = false;
};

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
  // `admin` has the operator's credentials, and no sign of a restore is later than they are.
  bool has_new_administrator = false;
  // Until then the store takes itself for the party's only one, as after `wallet init`, and any
  // other store's transaction is a sign of a restore. It gets a place by a transaction of its own,
  // or when it or another store is declared to run beside the rest.
  bool has_place = false;
  Succession succession{};
  // Every token and session that is in force was issued after every record before this position.
  ledger::Position cleared_at = 0;
  // It is one of several copies from before stores declared themselves, and has not caught up since
  // its upgrade. So any store that it had not met by then may be its successor.
  bool suspects_strangers = false;
  // For a store that was made from the seed, and does not know which copy it is: the party's past
  // is what lies before this position. Such a store replaces all the others.
  std::optional<ledger::Position> from_seed_at{};
  // It was put back, and nobody has said that it is more than a trial. So it sends nothing.
  bool is_on_trial = false;

  // A store with no record has the default one.
  static Result<Provenance> load(wallet::Storage& storage);
  static Result<Provenance> load(const wallet::Store& store);
  Result<> save(wallet::Storage& storage) const;
  void save(wallet::Store& store) const;

  void note_put_back() {
    stage = Stage::put_back;
    has_new_administrator = false;
  }
  // For a new store's first repair.
  void note_new_store(const Repair& repair);
  // For a repair that gives `admin` credentials.
  void note(const Repair& repair);
};

// For before a store is opened. A file that was taken for none could hide a restore.
Result<> check_generation_is_readable(const std::filesystem::path& data);
// The generation that was last recorded beside the folder `data`, or 0.
uint64_t read_generation(const std::filesystem::path& data);
Result<> write_generation(const std::filesystem::path& data, uint64_t generation);

}  // namespace pledger::service
