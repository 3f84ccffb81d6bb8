#include "validator/context.h"

#include <spdlog/spdlog.h>

#include "crypto/random.h"

namespace pledger::validator {

Context::Context(Setup given, const Ports& ports)
    : setup(std::move(given)),
      threads(ports.threads),
      transport(ports.transport),
      disk(ports.disk),
      verifier(ports.verifier),
      rules(setup.genesis->charter),
      signer(setup.secrets.signer),
      pair_keys(setup.genesis->charter, setup.self, setup.secrets.envelope) {}

ValidatorId Context::size() const { return setup.genesis->charter.validators.size(); }

void Context::send(ValidatorId to, const Message& message) const {
  transport.send(to, encode_message(message));
}

void Context::broadcast(const Message& message) const {
  const SharedBytes bytes = encode_message(message);
  for (ValidatorId peer = 0; peer < size(); ++peer) {
    if (peer != self()) transport.send(peer, bytes);
  }
}

std::vector<ValidatorId> Context::reachable_peers() const {
  std::vector<ValidatorId> peers;
  for (ValidatorId peer = 0; peer < size(); ++peer) {
    if (peer != self() && transport.reaches(peer)) peers.push_back(peer);
  }
  return peers;
}

void Context::refuse(ValidatorId from, const Error& error) {
  metrics.bad_messages.Increment();
  if (now() < next_complaint_) return;
  next_complaint_ = now() + 1s;
  spdlog::warn("refused a message from validator {}: {}", from, error.message);
}

ValidatorId any_of(const std::vector<ValidatorId>& choices) {
  return choices[crypto::random_below(choices.size())];
}

}  // namespace pledger::validator
