// A wallet's way to the validators: two relays, over a network that loses, repeats and delays.
#pragma once

#include "sim/call_check.h"
#include "sim/validators.h"
#include "wallet/link/transport.h"

namespace pledger::sim {

wallet::Response response_of(const net::HttpReply& reply);

class Relays {
 public:
  static constexpr uint32_t kCount = 2;

  Relays(World& world, Validators& validators, CallCheck& check)
      : world_(world), validators_(validators), check_(check) {}

  // For a wallet that runs on `process`.
  std::unique_ptr<wallet::Transport> connect(Process& process);
  // Sends an envelope that was sent before, as a proxy's retry would, and drops the reply.
  void replay_any();

  std::array<bool, kCount> is_down{};

 private:
  class Connection;
  using Deliver = std::function<void(wallet::Response)>;

  void post(ValidatorId to, const net::SharedBytes& envelope, const Deliver& deliver);
  void get(const std::string& path, const Deliver& deliver);
  void on_machine(ValidatorId id, const Deliver& deliver, Callback<validator::Node&> serve);
  void send_back(const Deliver& deliver, wallet::Response response);
  std::optional<Duration> time_to_know_of_minority(ValidatorId id);

  World& world_;
  Validators& validators_;
  CallCheck& check_;
  std::vector<std::pair<ValidatorId, net::SharedBytes>> submissions_;
};

}  // namespace pledger::sim
