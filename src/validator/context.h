#pragma once

#include "validator/messages.h"
#include "validator/metrics.h"
#include "validator/setup.h"

namespace pledger::validator {

using namespace std::chrono_literals;

// What every job of a node needs. It outlives them all, and their tasks on every thread.
struct Context {
  Context(Setup setup, const Ports& ports);

  ValidatorId self() const { return setup.self; }
  ValidatorId size() const;
  Instant now() const { return threads.loop.now(); }

  // The rest are for the node's loop.
  void send(ValidatorId to, const Message& message) const;
  void broadcast(const Message& message) const;
  std::vector<ValidatorId> reachable_peers() const;
  void refuse(ValidatorId from, const Error& error);

  const Setup setup;
  const Threads threads;
  Transport& transport;
  store::FileSystem& disk;
  const proof::Verifier& verifier;
  const BodyRules rules;
  const crypto::Signer signer;
  const PairKeys pair_keys;
  Metrics metrics;

 private:
  Instant next_complaint_;
};

using KnownLeader = std::function<std::optional<ValidatorId>()>;

// `choices` must not be empty.
ValidatorId any_of(const std::vector<ValidatorId>& choices);

}  // namespace pledger::validator
