#include "validator/server/member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include <thread>
#include "base/cores.h"
#include "base/files.h"
#include "chain/feed.h"
#include "discovery/discovery.h"
#include "net/mesh.h"
#include "validator/server/keys.h"

namespace pledger::validator {
namespace {

// With so many validators on fewer cores, each message would wake a process whose caches are cold.
constexpr double kCrowd = 16;
constexpr Duration kRestInCrowd = std::chrono::milliseconds(8);
// An entry takes two syncs of each validator, and on one machine they all share a disk.
constexpr Duration kPaceOnOneDisk = std::chrono::milliseconds(8);

constexpr int kTriesToJoin = 10;
constexpr Duration kBetweenTries = std::chrono::milliseconds(500);

Result<order::NodeId> find_self(const Config& config, const Secrets& secrets,
                                ledger::SharedSet& validators) {
  const crypto::SignerKey signer = crypto::Signer(secrets.signer).key();
  const ledger::Grounds grounds =
      discovery::load_grounds(grounds_file(config)).beginning_with(*validators);
  Result<ledger::SharedSet> asked = validators;
  // With every disk lost, only the archives know who has joined.
  std::vector<net::Address> addresses = config.join;
  std::ranges::copy(config.archives, std::back_inserter(addresses));
  // An act that has only just committed takes a moment to admit its joiners.
  for (int tries = 0; tries < kTriesToJoin && !addresses.empty() && !validators->find(signer);
       ++tries) {
    if (tries > 0) std::this_thread::sleep_for(kBetweenTries);
    asked = discovery::require_updates(validators, addresses, grounds);
    validators = asked.value_or(validators);
  }
  if (!asked) {
    return fail(asked.error().code,
                "nobody in `join` or `archives` answers, so this validator cannot learn whether it "
                "has been admitted: " +
                    asked.error().message);
  }
  const auto self = validators->find(signer);
  if (!self || validators->ever()[*self].info.envelope != crypto::exchange_key(secrets.envelope)) {
    return fail(
        "not_a_validator",
        "the genesis names no validator with these keys, and those in `join` and `archives` "
        "that answer know of no act that admitted one");
  }
  return *self;
}

// A machine with several validators is a local cluster, whose relays and wallets need cores too.
void plan_cores(const Config& config, Member& member) {
  const double sharing = std::max(config.validators_on_machine, 1U);
  const double cores = config.cores != 0 ? config.cores : usable_cores() / sharing;
  member.shares_machine = sharing > 1 && config.cores == 0;
  member.cores = std::ceil(cores);
  Policy& policy = member.setup.policy;
  policy.cores_for_overhead = cores / (member.shares_machine ? 4 : 2);
  policy.verifiers = member.cores;
  policy.least_cores_for_overhead = policy.cores_for_overhead / (member.shares_machine ? 1 : 3);
  policy.cores_for_leading = std::min(policy.cores_for_leading, cores / 4);
  // One operator has all the validators of a machine, so together they take one sample.
  policy.cores_for_sampling = std::min(policy.cores_for_sampling / sharing, cores / 16);
  policy.history.share_of_core = std::clamp(cores / 8, 0.125, 0.5);
  // Sending a wallet to another validator on the same cores gains nothing.
  if (member.shares_machine) policy.longest_backlog = std::chrono::milliseconds(500);
  if (member.shares_machine)
    policy.order.pace_per_voter = kPaceOnOneDisk / config.validators_on_machine;
  if (member.shares_machine && sharing >= kCrowd && cores < 1) member.rest = kRestInCrowd;
}

void plan_storage(const Config& config, Member& member) {
  Policy& policy = member.setup.policy;
  policy.history.sizes = store::HistorySizes::keeping_whole(config.whole_history_mib);
  policy.history.sizes.whole_seals = store::kNewestWholeSeals;
  policy.history.cached_rows = config.cached_rows;
  for (const net::Address& address : config.archives)
    policy.history.archives.push_back(chain::open_feed(address, discovery::trust_anyone()));
  // The archive drops whole files, so they are no larger than a segment.
  policy.sizes.segment_bytes = policy.history.sizes.segment_bytes;
  // A new segment holds up the log, and all logs grow alike. With sizes of their own, only a few
  // validators begin one at any entry, and no commit waits for those.
  policy.log_segment_bytes +=
      policy.log_segment_bytes * member.setup.self / member.setup.validators->ever().size();
  policy.sizes.nullifiers.filter_budget_bytes = config.filter_memory_mib << 20;
}

}  // namespace

Result<> save_set_files(const Config& config, const ledger::ValidatorSet& set,
                        const ledger::Grounds& grounds) {
  Result<> outcome = discovery::save_grounds(grounds, grounds_file(config));
  for (const auto& file : set_files(config)) {
    if (Result<> saved = discovery::save_set(set, file); !saved) outcome = std::move(saved);
  }
  return outcome;
}

Result<ledger::Genesis> read_genesis(const std::filesystem::path& file) {
  const auto bytes = read_file(file);
  PLEDGER_TRY(bytes);
  return ledger::decode_genesis(*bytes).map_error([&](const Error& error) {
    return Error{error.code, file.string() + " is not a genesis: " + error.message};
  });
}

Result<Member> load_member(const Config& config, ledger::SharedSet validators) {
  auto member = load_past_member(config, std::move(validators));
  if (!member || member->setup.validators->is_member(member->setup.self)) return member;
  return fail("not_a_validator", "this validator has been removed; only new keys can join again");
}

Result<Member> load_past_member(const Config& config, ledger::SharedSet validators) {
  auto genesis = read_genesis(config.genesis);
  PLEDGER_TRY(genesis);
  const auto keys = read_keys(config.keys, config.passphrase);
  PLEDGER_TRY(keys);
  for (const std::filesystem::path& file : set_files(config)) {
    ledger::SharedSet saved = discovery::load_set(genesis->charter, file);
    if (!validators || saved->version() > validators->version()) validators = std::move(saved);
  }
  const auto self = find_self(config, keys->secrets, validators);
  PLEDGER_TRY(self);
  if (const size_t count = genesis->charter.validators.size(); config.peers.size() < count) {
    return fail("bad_config",
                fmt::format("`peers` has {} addresses, but the genesis has {} validators",
                            config.peers.size(), count));
  }
  PLEDGER_TRY(net::check_current(keys->certificate.certificate_pem,
                                 (config.keys / kCertificateFile).string()));
  keys->certificate.file->keep_serving();
  keys->certificate.file->keep_issuer(validators->ever()[*self].info.authority_pem);
  Member member{{std::make_shared<const ledger::Genesis>(std::move(*genesis)), *self, keys->secrets,
                 Policy{.disk_reserve_bytes = config.disk_reserve_mib << 20},
                 net::Expiry(keys->certificate.file), validators},
                keys->certificate};
  member.setup.grounds = discovery::load_grounds(grounds_file(config)).beginning_with(*validators);
  member.setup.addresses.peers = config.peers;
  if (config.join.size() == config.peers.size()) member.setup.addresses.clients = config.join;
  plan_cores(config, member);
  if (member.setup.genesis->charter.test) {
    spdlog::warn("this is a test ledger: one tool made all its keys, so nothing on it is private");
  }
  plan_storage(config, member);
  return member;
}

}  // namespace pledger::validator
