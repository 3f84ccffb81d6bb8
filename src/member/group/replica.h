// One member's part in keeping the group's stores: it drives the consensus core, and says when this
// member may run the wallet.
#pragma once

#include "group/copies.h"
#include "group/side_writes.h"
#include "store/log_writer.h"

namespace pledger::group {

// Used from one loop. The threads must be stopped before it is destroyed.
class Replica {
 public:
  struct Setup {
    NodeId self = 0;
    GroupId group;
    crypto::Key key;
    // Between this and twice as much of the log is kept, for a member that has been away.
    size_t kept_log_bytes = 16 << 20;
    // That grows by this for each side store, up to a limit.
    size_t kept_for_each_side_store = 50 << 10;
    size_t most_open_side_stores = SIZE_MAX;
  };
  struct Ports {
    Loop& loop;
    Workers& log_thread;
    Workers& store_thread;
    Workers& copy_thread;
    Disk& disk;
    std::function<void(NodeId, Message)> send;
    // Only for a group with side stores. Each may have many threads.
    Workers* side_threads = nullptr;
    Workers* side_copy_threads = nullptr;
  };
  struct Events {
    // This member leads, and its store shows all that was ever committed. Open a wallet on it.
    Callback<std::shared_ptr<wallet::Storage>> on_lead;
    // Stop that wallet before returning, since the store is about to take another leader's writes.
    Task on_deposed;
    Task on_new_leader = [] {};  // Or a new term, or no leader.
    // While it leads: this side store can no longer be used, and must be let go of, or can again.
    Callback<StoreId> on_side_store = [](StoreId) {};
  };

  // It blocks while it reads the disk.
  static Result<std::unique_ptr<Replica>> open(Setup setup, Ports ports, Events events);

  void receive(NodeId from, Message message);
  void receiving_from(NodeId peer);  // Part of a long message has come.
  void connection_closed(NodeId peer);

  // The next five are for between `on_lead` and `on_deposed`, which drops their callbacks.
  // `done` runs once the batch has committed and the main store shows it.
  void commit(Commands commands, Task done);
  // The same for a side store, which `done` gets. It may have committed even if that is an error.
  // With no commands, it gives the store once that shows all that earlier calls wrote.
  void commit(StoreId store, Commands commands, SideStores::Borrower done);
  // `done` runs once this member is known to have led after this call. They run in order.
  void confirm(Task done);
  // The wallet's loop is running. Once it has said so, a long silence makes this member resign.
  void note_wallet_alive();
  // So does a longer one after this call, with which the wallet begins to open.
  void note_wallet_opening();
  // All entries up to here have committed.
  order::Index committed() const { return applier_.received(); }
  // Lets another member lead.
  void resign();
  // While this is true, a member that is elected soon hands the lead on, if another can take it.
  void set_shuns_lead(bool shuns_lead) {
    shuns_lead_ = shuns_lead;
    tell();
  }

  // These two are as in order::Core.
  void hand_over_to(NodeId heir) { tell().hand_over_to(heir); }
  void set_round_trip(Duration round_trip) { core_.set_round_trip(round_trip); }

  std::optional<NodeId> leader() const { return core_.leader(); }
  // Whether an election may explain its having no leader, so that its clerks should wait. Otherwise
  // it may be cut off, and they are better served by another member.
  bool expects_leader() const;
  const order::Core& core() const { return core_; }
  order::Term term() const { return core_.term(); }
  order::Status status() const { return core_.status(ports_.loop.now()); }
  bool needs_copy() const { return taker_.is_needed() || !applier_.sides().is_whole(); }
  // What this member says of itself: it has seen that it holds every store that is not lost. Only
  // such members count towards `may_fail`, or make up for one that is replaced.
  bool holds_all() const { return !needs_copy() && applier_.sides().has_checked_all(); }
  // A member with a log and no store votes, but could not run the wallet.
  // `seen` is its status, once the caller has allowed for missing links.
  NodeId may_fail(const order::Status& seen) const {
    return needs_copy() || seen.is_stuck || giver_.has_the_only_store() ? 0 : seen.may_fail;
  }
  const Applier& applier() const { return applier_; }

 private:
  struct Found;
  struct Commit {
    order::Index last = 0;
    Task done;
  };

  Replica(Setup setup, Ports ports, Events events, Found found);
  CopyPorts copy_ports();
  order::Core& tell();
  void drain();
  bool may_lead(Instant now) const;
  void on_logged(std::optional<uint64_t> sequence);
  void on_applied();
  void report_disk();
  void notice_damage();
  std::optional<Instant> busy_since() const;
  bool has_news_of_leader() const;
  void notice_leader();
  std::optional<order::Index> propose(Bytes command);
  void release_confirmed(order::ReadId through);
  void compact();

  const Setup setup_;
  Ports ports_;
  Events events_;
  order::TrustingNotary notary_{kMembers};  // The members are one party's, and share its keys.
  order::Core core_;
  store::LogWriter writer_;
  Applier applier_;
  CopyGiver giver_;
  CopyTaker taker_;
  Alarm drain_alarm_;
  Alarm wake_alarm_;

  uint64_t logged_ = 0;
  uint64_t sent_to_log_ = 0;
  Instant log_moved_at_;  // When the write that is under way began.
  bool log_fails_ = false;
  bool was_damaged_ = false;
  std::pair<order::Term, std::optional<NodeId>> known_leader_;
  Instant leader_changed_at_;  // To another member or to none, whatever the term.
  Instant wake_at_ = Instant::max();
  std::optional<Instant> election_began_;  // Until there is a leader.
  bool runs_wallet_ = false;
  std::optional<Instant> wallet_due_at_;  // Its next sign of life.
  int unfinished_openings_ = 0;
  bool shuns_lead_ = false;
  std::deque<Commit> commits_;
  std::optional<SideWrites> side_writes_;  // While it runs the wallet.
  std::deque<std::pair<order::ReadId, Task>> confirmations_;
  std::deque<std::pair<order::Index, size_t>> kept_;  // Each committed entry, and its size.
  size_t kept_bytes_ = 0;
};

}  // namespace pledger::group
