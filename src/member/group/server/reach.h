// Which members reach the ledger, and moving the lead from one that gets nowhere to one that can.
#pragma once

#include "group/types.h"
#include "wallet/link/feed_sources.h"

namespace pledger::group {

// What the leader's wallet is waiting for.
struct LedgerWaits {
  Duration longest_call{};
  Duration silence_on_records{};
  std::optional<wallet::Backlog> backlog;
};

enum class Trouble : uint8_t { no_relay, records_unheard, feed_behind };
constexpr Trouble last_value(Trouble) { return Trouble::feed_behind; }

struct ReachAsked {
  uint64_t round = 0;
  Trouble trouble = Trouble::no_relay;
  // With `feed_behind`, the seals to fetch.
  ledger::SealNumber first_seal = 0;
  uint32_t seals = 0;
  bool wants_details = false;
  bool wants_summary = false;
};
struct ReachFound {
  uint64_t round = 0;
  uint32_t seals = 0;  // How many of those it received, and how long that took.
  uint32_t took_ms = 0;
};
struct ReachReport {
  bool is_reached = false;
  bool can_open = false;
  bool is_home = false;
  bool is_fetching = false;
};
using ReachMessage = std::variant<ReachAsked, ReachFound, ReachReport>;

// A leader whose wallet makes no progress asks the others to try what it cannot do, and makes way
// only if one of them succeeds. If none can it stays, since it can still take requests and a new
// leader could not. A member that has made way is *unfit*, and avoids the lead, until it has shown
// that its path works. Used from `loop`, which must be stopped before it is destroyed.
class Reach {
 public:
  Reach(Loop& loop, std::unique_ptr<wallet::Transport> transport, NodeId self,
        std::function<void(NodeId, ReachMessage)> send, Task resign, Callback<bool> set_unfit);
  void start();  // Once it can send.

  void on_waits(const LedgerWaits& waits);  // On the leader, several times a second.
  void on_new_leader();
  void receive(NodeId from, const ReachMessage& message);

  // The members that are unfit, or are not known to reach a relay. Each pings one at a steady pace,
  // whether or not it leads, so the pings say nothing of how busy the party is.
  std::vector<NodeId> cut_off() const;
  // Each member also tells the others whether it could open the wallet, if it were elected.
  void set_can_open(bool can_open) { can_open_[self_] = can_open; }
  std::vector<NodeId> unable_to_open() const;
  // And whether it has stores yet to check or to fetch.
  void set_is_fetching(bool is_fetching) { has_all_stores_[self_] = !is_fetching; }
  std::vector<NodeId> fetching() const;
  // How many could run the wallet, by all these signs.
  size_t able() const;

  void set_is_home(bool is_home) { is_home_ = is_home; }
  // Another member that is the lead's home, and has been able for long enough to be trusted with
  // it.
  std::optional<NodeId> home_to_return_to() const;

 private:
  void watch();
  void on_watched(bool is_reached);
  void report();
  std::optional<ReachAsked> stall() const;
  void ask(ReachAsked asked);
  void answer(NodeId from, const ReachAsked& asked);
  void on_found(NodeId from, const ReachFound& found);
  void make_way(NodeId to);
  void try_again_after(Duration delay);
  void set_failed(std::optional<ReachAsked> failed);
  void ping_all(Duration patience, Callback<bool> done);
  void fetch(const ReachAsked& asked, Duration patience, Callback<std::optional<uint32_t>> done);

  Loop& loop_;
  std::unique_ptr<wallet::Transport> transport_;
  const NodeId self_;
  std::function<void(NodeId, ReachMessage)> send_;
  Task resign_;
  Callback<bool> set_unfit_;
  std::array<bool, kMembers> reaches_{};
  std::array<bool, kMembers> can_open_{};
  std::array<bool, kMembers> has_all_stores_{true, true, true};
  struct Span {
    Instant from;
    Instant until;
  };
  bool is_home_ = false;
  std::map<NodeId, Span> able_homes_;  // By their reports, with no break.
  uint32_t answering_server_ = 0;
  LedgerWaits waits_;
  ReachAsked asked_;  // Its round rises whenever earlier replies no longer count.
  Instant next_round_at_;
  Timer verdict_;                     // While the leader has its last chance.
  std::optional<ReachAsked> failed_;  // What this member could not do, while it is unfit.
  Duration failed_within_{};
  Timer next_try_;
};

}  // namespace pledger::group
