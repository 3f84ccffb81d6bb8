// Which relay carries the next copy of a call.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "wallet/link/distances.h"
#include "wallet/link/hearsay.h"
#include "wallet/link/retry_times.h"
#include "wallet/link/shared_confirm.h"
#include "wallet/link/transport.h"

namespace pledger::wallet {

// A wallet keeps to one near relay while that works. It pings that and two spares now and then,
// which measures their distance and keeps a connection to each ready. `Distances` shows which to
// try. It tries others only while it lacks two near ones, or when all three fail. A relay that has
// been quiet also gets a ping for each call that it does not answer at once, since a ping shows its
// loss much sooner than the call's silence would.
class Routes {
 public:
  using Observers = std::list<std::function<void(uint32_t route)>>;

  Routes(Loop& loop, Transport& transport);
  // New ones, unless the transport shares them.
  static std::shared_ptr<Routes> of(Loop& loop, Transport& transport);

  // `on_silent` runs when a relay has left a ping unanswered and another has not.
  Observers::iterator observe(Observers::value_type on_silent);
  void forget(Observers::iterator observer) { observers_.erase(observer); }

  uint32_t best() const { return ranked().front(); }
  // The best that is not in `tried`, so that a call's copies take all in turn. None if all are.
  std::optional<uint32_t> best_besides(std::span<const uint32_t> tried) const;
  // A copy that was sent before this waited for the connection to open.
  Instant first_heard_at(uint32_t route) const { return routes_[route].first_heard_at; }
  // A reply shows that the relay lives. Only a final answer shows that it leads anywhere.
  bool has_replied_since(uint32_t route, Instant then) const;
  bool has_answered_since(uint32_t route, Instant then) const;
  // Whether it has left a ping unanswered.
  bool is_down(uint32_t route) const;
  // Whether its pings have shown it to be in another site than the nearest.
  bool is_far(uint32_t route) const;
  const Distances& distances() const { return distances_; }
  // What the relay last said of its validators.
  const protocol::Detours& detours_by(uint32_t route) const { return routes_[route].detours; }
  bool is_kept(uint32_t route) const { return std::ranges::count(kept_, route) > 0; }
  // Those that are kept, answer their pings, and are run by an operator that has no validator.
  std::vector<uint32_t> fit() const;
  // How long the quickest working relay is taking over a ping just now. Zero if that is not known.
  Duration least_delay() const;
  // Whatever answers sooner than this is in a site that has no working relay.
  Duration nearer_than_any() const;

  void survey_if_due();
  void ping(uint32_t id);
  // Pings it, and the spares too, since they may have been lost together.
  void check(uint32_t route);

  void on_sent(uint32_t route);
  void on_returned(uint32_t route, uint32_t copies = 1) { routes_[route].copies_out -= copies; }
  // It carried a validator's reply, or said that it cannot reach that validator.
  void on_reply(uint32_t route);
  // Takes each response with status kOk.
  void hear_detours(uint32_t route, const Response& response);
  // A call that first went by `first`, and then by the `others`, was answered by way of `last`.
  void on_answer(uint32_t first, uint32_t last, std::span<const uint32_t> others = {});

  // Whether two validators have lately said so. See protocol::kLinksFullHeader.
  bool are_links_full() const { return links_full_.get(loop_.now(), false); }
  void on_links_full(uint32_t validator) { links_full_.add(validator, loop_.now(), true); }

  // What validators have said by these routes. A host's quiet wallet has heard none itself.
  Hearsay<ledger::SealNumber> newest_seal;
  Latencies verdict_times;
  std::optional<SharedConfirm::Queue> confirms;  // If the transport shares these routes.

 private:
  struct Route {
    Instant last_pinged_at = Instant::min();
    std::optional<Duration> round_trip;
    std::optional<Instant> pinged_at;  // While a ping is out.
    Timer awaits_reply;                // For a moment, after a call to a relay that has been quiet.
    Instant first_heard_at = Instant::max();
    Instant ping_answered_at = Instant::min();
    Duration last_ping_time{};
    bool was_reported = false;  // As silent, since that ping left.
    bool has_failed = false;
    uint32_t calls_on_trust = 0;  // So many more may be slow before each is sent with a ping.
    uint32_t pings_answered = 0;
    Instant replied_at = Instant::min();
    Instant answered_at = Instant::min();
    Instant shunned_until = Instant::min();
    Duration shunned_for{};  // It doubles, until the relay carries an answer.
    uint32_t losses = 0;     // Calls in a row that another route had to carry.
    uint32_t copies_out = 0;
    protocol::Detours detours;
  };

  Duration nearest() const;
  std::vector<uint32_t> ranked() const;
  void report_silent();
  bool count_loss(uint32_t id);  // Whether the relay is now shunned.
  auto rank_of(uint32_t id, Duration nearest) const;
  void choose_kept();
  void ping_kept();
  void replace_kept_if_all_down();
  void try_the_nearest();
  void note_working(Route& route);
  bool ping_failed_near_ones();  // Whether there are any.
  void look_homeward_after(Duration gap);
  void explore_after(Duration gap);
  void review_ping(uint32_t id, Instant sent, Duration delay);
  void on_ping(uint32_t id, const Response& response);

  Loop& loop_;
  Transport& transport_;
  Observers observers_;
  std::vector<Route> routes_;
  Distances distances_;
  Hearsay<bool> links_full_;
  std::shared_ptr<RouteLots> lots_;
  std::vector<uint32_t> kept_;
  Instant replaced_at_ = Instant::min();
  Instant next_survey_ = Instant::min();
  Instant all_pinged_at_ = Instant::min();
  Duration survey_gap_;
  Timer looking_homeward_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
