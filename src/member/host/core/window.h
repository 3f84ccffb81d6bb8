// Where the wallets of one loop see the ledger's head, and get their mail.
#pragma once

#include <set>

#include "base/loop.h"
#include "host/core/mail.h"

namespace pledger::host {

// A new seal costs nothing for a wallet that has no mail in it and is not looking.
// Used from one loop.
class Window {
 public:
  class Addressee {
   public:
    virtual ~Addressee() = default;
    // The head is about to move past mail that must be collected, or to go.
    virtual void fall_behind() = 0;
    // The head has moved. `parcel` may be null.
    virtual void on_head(const Parcel* parcel) = 0;
  };

  // For each level, the next right-hand node that the tree will complete. Its hash is filled in
  // then, so whoever holds an old edge has the bridge from there to the head.
  struct Awaited {
    wallet::NodeId id;
    std::optional<ledger::TreeHash> hash;
  };
  using Edge = std::array<std::shared_ptr<Awaited>, ledger::kTreeDepth>;
  static Bridge bridge_from(const Edge& edge);

  // As Mailroom::collect, with the answer on this loop.
  using Collect = std::function<void(Seat, const Claim&, Callback<Result<Bundle>>)>;
  explicit Window(Collect collect) : collect(std::move(collect)) {}

  // Returns the members that have mail and no addressee.
  std::vector<Seat> take(Post post);

  const SharedSeal& head() const { return head_; }
  const SharedSeal& last_head() const { return last_head_; }
  const std::shared_ptr<const Edge>& edge() const { return edge_; }
  // The first head that a recovery has taken back, in this epoch or a later one. Or null.
  SharedSeal lost_head_since(ledger::Epoch epoch) const;
  bool is_level() const { return is_level_; }
  // Runs `task` with the first post that is level.
  void when_level(Task task) { awaiting_level_.push_back(std::move(task)); }
  bool is_in_outage() const { return is_in_outage_; }
  const std::optional<Error>& failure() const { return failure_; }

  void add(Seat seat, Addressee& addressee);
  void remove(Seat seat) { addressees_.erase(seat); }
  // Has the addressee told of the next head, even if that has no mail for it.
  void watch(Seat seat) { watching_.insert(seat); }

  const Collect collect;

 private:
  std::vector<Seat> hand_out(Post post);
  void move_edge(const Bridge& bridge);

  SharedSeal head_;
  SharedSeal last_head_;
  std::vector<SharedSeal> lost_heads_;
  std::shared_ptr<const Edge> edge_;
  bool is_level_ = false;
  bool is_in_outage_ = false;
  std::optional<Error> failure_;
  std::map<Seat, Addressee*> addressees_;
  std::set<Seat> watching_;
  std::vector<Task> awaiting_level_;
};

}  // namespace pledger::host
