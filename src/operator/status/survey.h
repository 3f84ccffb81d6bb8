// Asks every validator how it is, and says what that means for the cluster.
#pragma once

#include <nlohmann/json.hpp>

#include "ledger/validator_set.h"
#include "net/address.h"
#include "net/http_client.h"
#include "net/tls.h"

namespace pledger::status {

// What a validator says at /v1/status.
struct Standing {
  uint32_t id = 0;
  std::string role;
  uint64_t term = 0;
  bool trusted = false;
  bool ready = false;
  bool serving = false;  // It takes transactions, though it may lack shards and so not be ready.
  uint64_t seal = 0;
  uint64_t position = 0;
  uint64_t coded_through = 0;
  bool holds_all_shards = true;  // Until it does, its disk counts as lost.
  uint64_t shards_missing = 0;
  uint64_t segments_gone = 0;
  bool coding = false;
  uint32_t may_fail = 0;              // Known only to a leader.
  std::vector<uint32_t> waiting_for;  // The validators without which it has no quorum.
  bool disk_low = false;
  int64_t clock_error_ms = 0;
  int64_t certificate_expiry = INT64_MAX;  // In Unix seconds.
  std::string problem;
  std::string phase;   // joining, voting, leaving or removed.
  std::string change;  // What a change of the validators waits for, if there is one.
  std::vector<std::string> format_awaits;  // The voters that a new format waits for.
  bool commits_are_stuck = false;          // It leads, but no majority saves its entries.
  std::string release;
  std::vector<uint32_t> no_link_to;  // Voters.
  std::string needs_recovery;        // Why nothing commits, if a recovery act is the cure.
  uint32_t old_disks = 0;
  uint32_t old_disks_wanted = 0;  // More, if the smallest set that has voted caps the bound.
  uint32_t growth_limit = 0;      // A validator of release 0.6 does not say.
  uint64_t epoch = 0;
  std::optional<uint32_t> leader;  // As far as it knows.
  std::vector<uint32_t> region;    // The voters near it, itself too. Release 0.6 does not say.

  bool counts_in_margin() const {
    return phase == "voting" && trusted && holds_all_shards && problem.empty();
  }
};

// From the answer of the validator with this id, in a ledger that has reached this epoch.
Result<Standing> read_standing(const Result<net::HttpResponse>& response, size_t id,
                               uint64_t epoch);

struct Survey {
  ledger::SharedSet set;
  std::vector<net::Address> addresses;
  std::vector<Result<Standing>> validators;  // By id. Those who were removed are not asked.

  // The validator that can commit. A deposed one may not know yet, so the latest term counts.
  // One may lie, so most of the voters that answer must follow it, and never itself alone.
  const Standing* leader() const;
  // Whether it has such a leader, and a validator with the disk space and the certificate to take a
  // transaction.
  bool can_commit() const;
  // How many more may fail, or lose their disks, with commits going on and history safe.
  uint32_t may_fail() const;
  // Why nothing commits, if the cure is a recovery act once the cause proves to be for good.
  std::optional<std::string> needs_recovery() const;
};

// Asks all at once, and blocks for two seconds at most.
Survey take_survey(const ledger::SharedSet& set, std::span<const net::Address> configured,
                   const net::Tls& tls);

std::string to_text(const Survey& survey);
nlohmann::json to_json(const Survey& survey);

}  // namespace pledger::status
