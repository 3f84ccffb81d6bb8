// Which servers a wallet reads the feed from.
#pragma once

#include "wallet/link/hearsay.h"
#include "wallet/link/routes.h"

namespace pledger::wallet {

// Seals that a stream has known of since that time, and has asked for, but has yet to receive.
struct Backlog {
  protocol::FeedRange seals;
  Instant since;
};

// A wallet has two lanes, each to a near source of its own, and uses them in turn. So each source's
// seals show whether the other is late, and neither can hold the wallet back by itself.
// Where some relays serve only the feed, the others are kept for calls: see `is_spared`.
// While seals come at all, it seldom turns to a source that it has no connection to: see
// `is_rationed`. While the links between regions are full, it reads only at home. Used from one
// loop.
class FeedSources {
 public:
  static constexpr size_t kLanes = 2;

  // With `routes`, it also heeds what the pings have shown.
  FeedSources(Loop& loop, Transport& transport, const Routes* routes = nullptr);

  Transport& transport() const { return transport_; }

  uint32_t of_lane(size_t lane);
  // The best that is not in `tried`, and a lane's if that is as good. None if all are.
  std::optional<uint32_t> best_besides(std::span<const uint32_t> tried);

  bool has_delivered_lately(uint32_t source) const;
  bool was_just_overtaken(uint32_t source) const;

  // A relay that is the only one to answer could hold this wallet back anyway, so it is believed.
  Duration pace() const { return pace_.get(loop_.now(), true); }

  // No stream begins a new request before this time.
  void pause_until(Instant time) { paused_until_ = time; }
  Instant paused_until() const { return paused_until_; }

  // A stream keeps its backlog here for as long as it holds the pointer.
  std::shared_ptr<std::optional<Backlog>> new_backlog();
  std::optional<Backlog> oldest_backlog() const;

  // For every response to a request for seals that was not cancelled.
  void hear(uint32_t source, const Response& response);
  void on_asked(uint32_t source);
  void on_delivered(uint32_t source);
  void on_reached(ledger::SealNumber seal) { reached_ = seal; }  // By the last delivery.
  // Another source was asked later, and delivered first.
  void on_overtaken(uint32_t source);
  void on_failed(uint32_t source);
  // It has refused for want of room.
  void on_full(uint32_t source);

 private:
  struct Standing {
    uint32_t losses = 0;  // In a row.
    Instant overtaken_at = Instant::min();
    Instant avoided_until = Instant::min();
    Instant asked_at{};
    Instant delivered_at;
    Instant alive_at;  // It delivered, or said that it was full or had nothing new.
    Instant joined_until = Instant::min();  // After this, asking it may take a handshake.
  };
  struct Lane {
    std::optional<uint32_t> source;
    Instant drawn_at;
    Duration life{};
  };

  bool is_pinged(uint32_t source) const;
  bool is_for_calls(uint32_t source) const;
  bool is_beyond_full_links(uint32_t source) const;
  bool is_spared(uint32_t source) const;
  bool is_rationed(uint32_t source) const;
  bool has_run_out(const Lane& lane, const Lane& other) const;
  Duration detour_of(uint32_t source) const;
  std::pair<int, Duration> distance_of(uint32_t source) const;
  bool is_nearer_than_a_lane(uint32_t source) const;
  // Zero for a source in good standing. Of the others, the one that was asked longest ago is least,
  // so that all requests together go round them.
  std::pair<int, Instant> trouble_of(uint32_t source) const;
  template <class RankOf>
  uint32_t draw_best(const RankOf& rank_of) const;

  Loop& loop_;
  Transport& transport_;
  const Routes* routes_;
  std::vector<Standing> standings_;
  std::array<Lane, kLanes> lanes_;
  std::vector<std::weak_ptr<std::optional<Backlog>>> backlogs_;
  Hearsay<Duration> pace_;
  Instant delivered_at_ = Instant::min();  // By any source.
  ledger::SealNumber reached_ = 0;
  Instant may_join_at_ = Instant::min();
  Instant paused_until_ = Instant::min();
};

}  // namespace pledger::wallet
