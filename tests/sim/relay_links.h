// How relays reach the validators' machines.
#pragma once

#include "protocol/routes.h"
#include "relay/upstream.h"
#include "sim/call_check.h"
#include "sim/validators.h"

namespace pledger::sim {

net::HttpResponse whole(const net::HttpReply& reply);

class RelayLinks {
 public:
  RelayLinks(World& world, Validators& validators, CallCheck& check)
      : world_(world), validators_(validators), check_(check) {}

  // For a relay that runs on `process`.
  std::unique_ptr<relay::Upstream> connect(Process& process);
  // Sends an envelope that was sent before, as a proxy's retry would, and drops the reply.
  void replay_any();

  // It signs seals with another date than the ledger's.
  std::optional<ValidatorId> liar;
  std::optional<ValidatorId> false_pacer;  // It publishes the slowest pace.

 private:
  class Link;
  using Deliver = std::function<void(Result<net::HttpResponse>)>;

  void post(ValidatorId to, const net::SharedBytes& envelope, const Deliver& deliver);
  void get(ValidatorId from, const std::string& path, const Deliver& deliver);
  void falsify(ValidatorId signer, const protocol::FeedRange& range,
               net::HttpResponse& response) const;
  void on_machine(ValidatorId id, const Deliver& deliver, Callback<validator::Node&> serve);
  std::optional<Duration> time_to_know_of_minority(ValidatorId id);

  World& world_;
  Validators& validators_;
  CallCheck& check_;
  std::vector<std::pair<ValidatorId, net::SharedBytes>> submissions_;
};

}  // namespace pledger::sim
