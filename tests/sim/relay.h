// A wallet's way to the validators: real relays, over a network that loses, repeats and delays.
#pragma once

#include "relay/relay.h"
#include "sim/relay_links.h"
#include "wallet/link/transport.h"

namespace pledger::sim {

wallet::Response response_of(const net::HttpReply& reply);

class Relays {
 public:
  static constexpr uint32_t kCount = 3;

  Relays(World& world, Validators& validators, CallCheck& check);

  // For a wallet that runs on `process`.
  std::unique_ptr<wallet::Transport> connect(Process& process);
  void replay_any() { links_.replay_any(); }

  // Begins a fault, and returns what ends it. All relays but one may be lost for good, so wallets
  // must find that one whatever they have been through.
  Task strike();

 private:
  class Connection;
  using Deliver = std::function<void(wallet::Response)>;

  struct Machine {
    Process* process = nullptr;  // While it is up.
    std::unique_ptr<relay::Upstream> upstream;
    std::optional<relay::Relay> relay;
    ledger::SharedSet validators;  // On its disk.
    bool refuses = false;          // While it is down. Otherwise it is silent.
    bool lies = false;
    bool has_false_pace = false;
    // It adds a little more delay to each reply of the feed for this wallet.
    std::optional<std::string> slowed_wallet;
    Duration added_delay{};
  };

  std::string name_of(const Machine& machine) const;
  Weather weather_between(const Machine& machine, const std::string& wallet) const;
  void start(Machine& machine);
  Task stop(uint32_t id);
  Task hang(uint32_t id);
  Task publish_false_pace(uint32_t id);
  void serve(Machine& machine, net::HttpRequest request, const std::function<bool()>& is_waiting,
             const Deliver& deliver);
  void send_back(Machine& machine, const net::HttpRequest& request, wallet::Response response,
                 const Deliver& deliver);
  void check_seals_in(const protocol::FeedRange& range, const wallet::Response& response);
  void falsify(wallet::Response& response);

  World& world_;
  CallCheck& check_;
  RelayLinks links_;
  std::array<Machine, kCount> machines_;
  const uint32_t survivor_;
  const ValidatorId possible_liar_;
  std::vector<std::string> wallets_;
  wallet::Response earlier_response_;
};

}  // namespace pledger::sim
