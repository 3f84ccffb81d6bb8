#pragma once

#include "net/identity.h"
#include "store/file_system.h"
#include "validator/server/config.h"
#include "validator/setup.h"

namespace pledger::validator {

// What a configuration's files say about this validator.
struct Member {
  Setup setup;
  net::ShownIdentity certificate;
  unsigned cores = 1;  // Its share of the machine.
  bool shares_machine = false;
  Duration rest{};  // Of the thread that votes, between spells of work.
};

// In the data folder: the updates of the validators' set, so that a start knows its peers.
inline constexpr const char* kSetFile = "validator-set";

// The copy beside the keys outlasts a data folder that is put back from before a change.
inline std::array<std::filesystem::path, 2> set_files(const Config& config) {
  return {config.keys / kSetFile, store::files_of(config.data).value_or(config.data) / kSetFile};
}

// Beside the keys too, since a new disk has no certificate by which to judge a recovery.
inline std::filesystem::path grounds_file(const Config& config) {
  return config.keys / "validator-set-grounds";
}

// The grounds go first, or a restart would take hearsay for the set that it began with.
Result<> save_set_files(const Config& config, const ledger::ValidatorSet& set,
                        const ledger::Grounds& grounds);

Result<ledger::Genesis> read_genesis(const std::filesystem::path& file);

// Checks that the genesis, the keys and the addresses belong together, and changes nothing.
// `validators` counts unless its files have a newer set.
Result<Member> load_member(const Config& config, ledger::SharedSet validators = nullptr);
// The same, though the validator may have been removed.
Result<Member> load_past_member(const Config& config, ledger::SharedSet validators = nullptr);

}  // namespace pledger::validator
