#include "ledger/genesis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "crypto/hash.h"

namespace pledger::ledger {
namespace {

constexpr uint8_t kGenesisVersion = 1;
constexpr uint8_t kCharterVersion = 1;

template <class Field>
bool all_differ(const std::vector<ValidatorInfo>& validators, Field ValidatorInfo::* field) {
  std::set<Field> seen;
  return std::ranges::all_of(validators, [&](auto& one) { return seen.insert(one.*field).second; });
}

// The worst majority is the one made of the largest operators.
size_t fewest_operators_in_a_majority(const std::vector<ValidatorInfo>& validators) {
  std::map<std::string, size_t> by_operator;
  for (const auto& validator : validators) ++by_operator[validator.operator_name];
  std::multiset<size_t, std::greater<>> sizes;
  for (const auto& [name, size] : by_operator) sizes.insert(size);
  size_t operators = 0;
  size_t taken = 0;
  for (auto size = sizes.begin(); taken <= validators.size() / 2; ++size, ++operators) {
    taken += *size;
  }
  return operators;
}

}  // namespace

LedgerId id_of(const Charter& charter) {
  return crypto::hash<LedgerId>("pledger.charter", charter);
}

Result<> check(const Charter& charter) {
  const auto& validators = charter.validators;
  if (validators.empty()) return fail("bad_charter", "name at least one validator");
  if (!all_differ(validators, &ValidatorInfo::name) ||
      !all_differ(validators, &ValidatorInfo::signer) ||
      !all_differ(validators, &ValidatorInfo::envelope)) {
    return fail("bad_charter", "two validators share a name or a key; give each its own");
  }
  if (const size_t most = fewest_operators_in_a_majority(validators); charter.verifiers > most) {
    return fail("bad_charter",
                fmt::format("{} operators cannot verify each proof, since some majority of the "
                            "validators has only {}; ask for fewer, or for all",
                            charter.verifiers, most));
  }
  return {};
}

Bytes encode_genesis(const Genesis& genesis) { return encode_versioned(kGenesisVersion, genesis); }

Result<Genesis> decode_genesis(ByteView bytes) {
  auto genesis = decode_versioned<Genesis>(kGenesisVersion, bytes);
  if (genesis) PLEDGER_TRY(check(genesis->charter));
  return genesis;
}

Bytes encode_charter(const Charter& charter) { return encode_versioned(kCharterVersion, charter); }

Result<Charter> decode_charter(ByteView bytes) {
  auto charter = decode_versioned<Charter>(kCharterVersion, bytes);
  if (charter) PLEDGER_TRY(check(*charter));
  return charter;
}

}  // namespace pledger::ledger
