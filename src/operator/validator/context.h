#pragma once

#include "store/wary_disk.h"
#include "validator/calendar.h"
#include "validator/distances.h"
#include "validator/epoch_link.h"
#include "validator/messages.h"
#include "validator/metrics.h"
#include "validator/setup.h"

namespace pledger::validator {

using namespace std::chrono_literals;

// What every job of a node needs. It outlives them all, and their tasks on every thread.
struct Context {
  Context(Setup setup, const Ports& ports);

  ValidatorId self() const { return setup.self; }
  ValidatorId size() const { return voter_count_; }
  size_t id_limit() const { return id_limit_of(setup.genesis->charter); }
  Instant now() const { return threads.loop.now(); }

  // The rest are for the node's loop.
  // The newest set that this node has heard of, which may be ahead of its ledger.
  const ledger::SharedSet& validators() const { return validators_; }
  void adopt(ledger::SharedSet validators);                   // Unless it is no newer.
  void learn(std::span<const ledger::SignedUpdate> updates);  // From anyone.
  void enter(const ledger::SharedSet& of_log);                // The log has just been opened.
  const ledger::Grounds& grounds() const { return grounds_; }
  void note_governors(const ledger::GovernorsHash& governors);  // Of its newest certificate.
  // Whether its log is of that set's epoch. If not, it hears nothing but news of the set.
  bool is_in_epoch() const { return transport.epoch() == validators_->epoch(); }
  SetNews news_since(uint64_t version) const;
  ledger::Phase phase_of(ValidatorId id) const { return validators_->phase_of(id); }
  ValidatorId member_after(ValidatorId id) const;  // After the last comes the first.

  // These leave out a peer whose release lacks that kind of message.
  void send(ValidatorId to, const Message& message) const;
  void broadcast(const Message& message) const;
  // The reachable peers that hold the ledger, which leaves out those that are still joining.
  // There are none outside the set's epoch, where it hears nobody and may lack their keys.
  std::vector<ValidatorId> reachable_peers() const;
  // To a majority. A wait for other validators is longer by a multiple of it.
  Duration round_trip() const;
  Duration round_trip_with_queues() const;  // For waits that would end in an election.
  void refuse(ValidatorId from, const Error& error);

  const Setup setup;
  const Threads threads;
  const Instant started_at = now();
  Calendar calendar{threads.loop, setup.policy.longest_clock_doubt};  // For the node's loop.
  Distances distances{threads.loop, self(), id_limit(), setup.secrets.envelope};  // Likewise.
  mutable EpochLink transport;
  store::WaryDisk wary_disk;  // The supervisor says what it doubts.
  store::FileSystem& disk = wary_disk;
  const proof::Verifier& verifier;
  BodyRules rules;
  const crypto::Signer signer;
  PairKeys pair_keys;
  Metrics metrics;
  std::atomic<ledger::SealNumber> uncached_through = 0;  // The cache of rows needs none of these.
  std::optional<size_t> survivors;  // Of the recovery whose ledger it has yet to fetch.
  // When some that it had asked for last came. Bodies and seals share its link, so while either
  // are coming, the others may be queued behind them, and are not lost.
  Instant bodies_came_at;
  Instant seals_came_at;
  bool is_link_busy() const { return now() < std::max(bodies_came_at, seals_came_at) + 500ms; }
  // Until then its narrow link is kept for seals, which bring the records of the bodies that it
  // lacks.
  Instant fetches_seals_until;

 private:
  void take_keys();

  ledger::SharedSet validators_;
  ledger::Grounds grounds_;
  std::atomic<ValidatorId> voter_count_;
  bool has_doubted_recovery_ = false;
  Instant next_complaint_;
};

using KnownLeader = std::function<std::optional<ValidatorId>()>;

// `choices` must not be empty.
ValidatorId any_of(const std::vector<ValidatorId>& choices);

}  // namespace pledger::validator
