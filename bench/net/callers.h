// Members that call as wallets do, with a wallet's own client, and check every answer.
#pragma once

#include <deque>
#include <random>

#include "wallet/link/client.h"
#include "wallet/link/https_transport.h"

namespace pledger::net_bench {

// On one thread. Use it from one other.
class Callers {
 public:
  struct Tally {
    size_t begun = 0;
    std::vector<Duration> waits;  // Of the transactions that were answered, with their proofs.
    size_t slots = 0;
    size_t wrong = 0;
    size_t joined = 0;
  };

  Callers(const ledger::Charter& charter, ledger::Format format, uint32_t seed);
  ~Callers();

  void add(wallet::Endpoints endpoints, double transactions_per_s);
  // A member has joined once it has a Confirm's answer, and with `reads_feed` a seal by each lane.
  void join(Duration within, bool reads_feed);
  // The slots are spread evenly over these members.
  void play(double slots_per_s, Duration span);
  Tally tally();
  void clear_tally();

 private:
  struct Member {
    std::unique_ptr<wallet::Transport> transport;
    std::optional<wallet::Client> client{};
    double transactions_per_s = 0;
    size_t steps_to_join = 0;
    Instant confirmed_at{};
  };

  void read_seal(Member& member, size_t lane, ledger::SealNumber seal);
  void on_step_to_join(Member& member);
  void repeat(const std::function<void(Instant)>& act, double per_s, Instant due, Instant end);
  void transact(Member& member, Instant due);
  void use_slot(Member& member);

  net::EventLoop loop_{"members"};
  const std::shared_ptr<const wallet::KnownValidators> validators_;
  const ledger::Format format_;
  std::mt19937_64 random_;
  std::deque<Member> members_;
  Tally tally_;
};

}  // namespace pledger::net_bench
