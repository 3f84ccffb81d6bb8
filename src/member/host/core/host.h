// Runs many members' wallets on one reading of the ledger, and on shared threads, connections and
// provers. It knows nothing of files or HTTP.
#pragma once

#include "host/core/lane.h"
#include "host/core/mailroom.h"

namespace pledger::host {

// All of these must outlive the host.
struct Ports {
  struct Loop {
    pledger::Loop& loop;
    wallet::Transport& transport;  // For its wallets' calls.
  };

  ReadingPorts reading;
  std::shared_ptr<wallet::Storage> mail;  // See Shelves. It may be empty.
  std::vector<Loop> lanes;
  Workers& disk;
  Workers& opening;   // Not `disk`, so that a clerk waits behind no one's sync.
  Workers& building;  // For statements. Not `reading`'s, or they would wait behind its searches.
  FairCores::Options provers;
  wallet::Replication* mail_replication = nullptr;  // Only for the leader of a group.
};

struct Options {
  uint32_t most_open = 12'500;                // Four fifths of them may linger.
  Duration linger = std::chrono::minutes(2);  // After opening or a visit, if there is room.
};

// Thread-safe. Stop the loops and workers before destroying it, which acts as a crash does.
class Host {
 public:
  explicit Host(const Ports& ports, const Options& options = {});
  ~Host();

  // Each member of the last run must be added before `start`, or its mail is no longer kept.
  Seat add(Member member, size_t lane);
  // Call it on the loop of `reading`.
  Result<> start();

  size_t lanes() const { return lanes_.size(); }
  Loop& loop_of(Seat seat) const { return loops_[seat.value % lanes()].loop; }

  // Runs `visit` on the member's lane, after opening its wallet if that is closed. It fails with
  // `busy`, `catching_up` or the reason why the wallet did not open.
  void visit(Seat seat, Visit visit);
  // Opens the wallet when there is room, and keeps it open until it is at rest.
  void wake(Seat seat);
  // For a wallet that the last host left open, and that probably has nothing to do. Thousands may
  // be, so they open at a pace that no clerk notices. Call it before `start`.
  void wake_at_leisure(Seat seat);
  // Wakes it now if it still awaits that.
  void hurry(Seat seat);
  // Closes the wallet as a crash would, and then runs `done` on its lane. Visits fail with `why`
  // until `let_in`. Its mail is still kept.
  void shut(Seat seat, Error why, Task done);
  void let_in(Seat seat);
  // For a member that is shut for good.
  void forget(Seat seat);
  // The member has a backup of a store that has read up to this seal, so its mail until then goes.
  void on_backed_up(Seat seat, ledger::SealNumber read);

  const Tally& tally() const { return tally_; }
  FairCores::Load provers() const { return cores_->load(); }
  void set_remote_cores(size_t cores) { cores_->set_remote_cores(cores); }
  // Only on the loop of `reading`.
  Mailroom& mailroom() { return mailroom_; }

 private:
  template <class Use>
  void on_lane_of(Seat seat, Use use);
  void add_newcomers();
  void on_post(Post post);

  Loop& reading_loop_;
  const std::vector<Ports::Loop> loops_;
  Tally tally_;
  Mailroom mailroom_;
  std::deque<Lane> lanes_;
  std::optional<FairCores> cores_;

  std::mutex mutex_;
  uint64_t seats_given_ = 0;
  std::vector<std::pair<Seat, notes::ViewingKey>> newcomers_;  // To the mailroom.
  Lifetime lifetime_;
};

}  // namespace pledger::host
