// The governors' orders to add and remove validators. An act only puts one in the system's fields.
// The validators then carry it out in steps, which validator_set.h describes.
#pragma once

#include "ledger/genesis.h"

namespace pledger::ledger {

// The founders count from 0 and joiners follow. No id is ever used again.
using ValidatorId = uint16_t;
using ValidatorIds = std::vector<ValidatorId>;  // Sorted and distinct.

// Items: encoded numbers, from 0. Values: ValidatorChange, or CallOff.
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

// A set may shrink only so far below the largest that there has been. An act is judged by the
// largest that was ever wanted, which counts joiners that never came.
//
// If only that stops the last act, the validators write this in its place.
struct CallOff {
  ValidatorChange change;
  uint64_t most_voters = 0;  // At once, until then. The change is judged by this.
};

// The validators that the governors have asked for.
class WantedValidators {
 public:
  // After every change in `fields`. One that cannot work has no effect, for every reader alike.
  WantedValidators(const Charter& charter, const Fields& fields);
  WantedValidators(const Charter& charter, std::vector<Joiner> ever, ValidatorIds ids,
                   size_t most_voters);

  // Whether these and the joiners can run the ledger.
  Result<> check_with(const std::vector<Joiner>& joiners) &&;

  // What a further change would come to, as a call-off if need be. Fails with `bad_proposal`, and
  // then changes nothing.
  Result<> apply(const ValidatorChange& change);
  // What the validators are to write, if the last change in the fields needs a CallOff.
  const std::optional<FieldChange>& due_call_off() const { return due_call_off_; }

  const ValidatorIds& ids() const { return ids_; }
  const std::vector<Joiner>& ever() const { return ever_; }  // By id. Founders have no addresses.

 private:
  Result<> apply(const ValidatorChange& change, size_t largest_set);
  Result<> remove(const std::string& name);
  Result<> add(const Joiner& joiner);
  Result<> check_whole() const;

  uint32_t verifiers_;
  std::vector<Joiner> ever_;
  ValidatorIds ids_;
  size_t most_at_once_;  // That were wanted, leaving out those that were called off.
  size_t most_voters_;
  std::optional<FieldChange> due_call_off_;
};

uint64_t count_changes(const Fields& fields);  // That the governors have ordered.

// The script that makes `change` the next after those in `fields`.
Script script_of(const ValidatorChange& change, const Fields& fields);
// The change that such a script among the steps would make.
std::optional<ValidatorChange> change_in(const Motion& motion);

}  // namespace pledger::ledger
