// The cast of the validator's own tests: a cluster, a contract with no rules, and a patient client.
#pragma once

#include "ledger/seal.h"
#include "testing/seeded_random.h"
#include "validator/messages.h"
#include "validator/testing/cluster.h"

namespace pledger::validator::testing {

// Small enough that a few seals reach compaction, new segments and checkpoints.
Policy tiny_policy();

class Story {
  pledger::testing::SeededRandom random_{1};

 public:
  explicit Story(size_t validators, uint32_t verifiers = 2, const Policy& policy = tiny_policy(),
                 ledger::Format founded_in = ledger::kCurrentFormat);

  // A new transaction with a good proof, anchored at the genesis unless told otherwise.
  ledger::Transaction transaction(const std::optional<ledger::Anchor>& anchor = {},
                                  ledger::Transcript transcript = {});
  ledger::Transaction proved(ledger::Transaction transaction) const;
  ledger::Anchor newest_anchor(ValidatorId id);

  // Each runs the loop until the answer comes. A validator that never answers gives `unknown`, or
  // status 0.
  protocol::Reply call(ValidatorId id, const protocol::Call& call);
  net::HttpResponse request(ValidatorId id, const net::HttpRequest& request);
  net::HttpResponse get(ValidatorId id, const std::string& path);

  // Commits one transaction a seal, and says whether they all committed.
  [[nodiscard]] bool fill_seals(ValidatorId id, size_t count);
  // Runs until all that are up are ready, with everything sealed under one hash.
  [[nodiscard]] bool settle(Duration limit = std::chrono::seconds(20));

  // Spoils a few bytes of that seal's scan file on that validator's disk.
  void rot_seal(ValidatorId id, ledger::SealNumber number);

  // Stops them all. `apart` then has one certified history, and the others another that is as long,
  // since every disk was put back in between. Gives the first seal that differs.
  ledger::SealNumber fork(ValidatorId apart, size_t seals = 20);
  ledger::Certificate certificate(const ledger::SealVote& vote,
                                  const std::vector<ValidatorId>& signers) const;
  std::optional<ledger::Certificate> saved_certificate(ValidatorId id);
  std::optional<ledger::Rivals> saved_rivals(ValidatorId id);

  // Restarts them all, on disks that are aged with so many notes. Says whether that worked.
  [[nodiscard]] bool restart_aged(uint64_t notes);
  void restart_with(ValidatorId id, const proof::Verifier& verifier);

  Status status(ValidatorId id) { return cluster.node(id).status(); }
  ValidatorId leader() const { return cluster.leader().value(); }
  ValidatorId follower(size_t which = 0) const { return (leader() + 1 + which) % cluster.size(); }
  double metric(ValidatorId id, const std::string& name);

  pledger::testing::VirtualLoop loop;
  Cluster cluster;

 private:
  ledger::Anchor anchor_at(ValidatorId id, ledger::SealNumber number);

  ledger::Anchor first_anchor_;
  uint64_t serial_ = 0;
};

// Whether these bytes between validators are a message of this kind.
template <class Kind>
bool is_a(ByteView bytes) {
  return std::holds_alternative<Kind>(decode_message(bytes).value());
}

class FixedVerdict final : public proof::Verifier {
 public:
  explicit FixedVerdict(bool verdict) : verdict_(verdict) {}
  bool verify(const ledger::LedgerId&, const ledger::Transaction&) const override {
    return verdict_;
  }

 private:
  bool verdict_;
};

ledger::Transaction proved(const ledger::LedgerId& ledger, ledger::Transaction transaction);
bool is_committed(const protocol::Reply& reply);

}  // namespace pledger::validator::testing
