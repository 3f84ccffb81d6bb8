// The governors' orders to add and remove validators. An act only puts one in the system's fields.
// The validators then carry it out in steps, which validator_set.h describes.
#pragma once

#include "ledger/genesis.h"

namespace pledger::ledger {

// The founders count from 0 and joiners follow. No id is ever used again.
using ValidatorId = uint16_t;
using ValidatorIds = std::vector<ValidatorId>;  // Sorted and distinct.

// Items: encoded numbers, from 0. Values: ValidatorChange.
inline constexpr const char* kValidatorChangesField = "validator_changes";
// A joiner's id is below this, so that it has a shard of its own in every segment of history.
inline constexpr size_t kMostValidatorsEver = 255;

// A validator that is not in the charter. Its addresses are HOST:PORT.
struct Joiner {
  ValidatorInfo info;
  std::string peer_address;
  std::string client_address;
};

// To replace a validator, a change removes one and adds another, which may take the same name.
struct ValidatorChange {
  std::vector<Joiner> add;
  std::vector<std::string> remove;  // By name.
};

// The validators that the governors have asked for.
class WantedValidators {
 public:
  // After every change in `fields`. One that `apply` refuses has no effect, for every reader alike.
  WantedValidators(const Charter& charter, const Fields& fields);

  // Fails with `bad_proposal`, and then changes nothing.
  Result<> apply(const ValidatorChange& change);

  const ValidatorIds& ids() const { return ids_; }
  const std::vector<Joiner>& ever() const { return ever_; }  // By id. Founders have no addresses.

 private:
  Result<> remove(const std::string& name);
  Result<> add(const Joiner& joiner);
  Result<> check_whole() const;

  uint32_t verifiers_;
  std::vector<Joiner> ever_;
  ValidatorIds ids_;
  size_t most_at_once_;
};

// The script that makes `change` the next after those in `fields`.
Script script_of(const ValidatorChange& change, const Fields& fields);
// The change that such a script among the steps would make.
std::optional<ValidatorChange> change_in(const Motion& motion);

}  // namespace pledger::ledger
