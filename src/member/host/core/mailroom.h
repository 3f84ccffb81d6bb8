// Reads each seal once for all of a host's members, and keeps their rows until they ask.
//
// A member is *enrolled* at some seal, and its mail is kept from there on. If its wallet needs any
// from before, a Backfill fetches that. An empty store first reads up to the present with no
// search, and enrols everyone there. So a new host and a lost store take one path. After a
// recovery the mailroom undoes the lost seals, and takes that path only if its undo log cannot.
//
// An enrolment covers the member's own key. The rows of its earlier keys are here only once a
// Backfill has searched with those, and it takes them from the ledger. If the ledger lacks the act
// that names them, as after a recovery, the wallet *lends* them for this run.
#pragma once

#include "host/core/backfill.h"
#include "wallet/store/undo_log.h"
#include "wallet/sync/bookmark.h"
#include "wallet/sync/saved_updates.h"

namespace pledger::host {

// What the operator is told when the mailroom's store has met damage or a failed read.
Error fault_of_mail();

// Used from the loop of its ports. No callback runs after destruction.
class Mailroom {
 public:
  struct Status {
    SharedSeal head;
    bool is_level = false;
    size_t awaiting_past = 0;  // Members whose past is being read.
    ledger::Position past_reached = 0;
    std::optional<Error> failure;
    std::optional<Error> obstacle;  // Why the ledger does not answer.
    uint64_t seals_behind = 0;
  };

  // Keeps public facts for all the wallets, in `store()`.
  struct Observer {
    std::function<bool(const SealView* before, const SealView&)> heeds;
    std::function<void(const SealView&)> on_seal;  // For those, once they are certified.
    std::function<Result<>()> load_again;          // The store has gone back to an earlier seal.
  };

  Mailroom(ReadingPorts ports, Workers& disk, std::shared_ptr<wallet::Storage> storage,
           std::function<void(Post)> on_post, wallet::Replication* replication = nullptr);

  // For a benchmark whose wallets start from stores that have read up to `seal`. It has an empty
  // store begin there too.
  static Result<> prepare(wallet::Store& store, const SealView& seal);

  // A member of an earlier run must be added before `start`, or its mail is no longer kept.
  void add(Seat seat, const notes::ViewingKey& key);
  void remove(Seat seat);
  void observe(Observer observer) { observer_ = std::move(observer); }
  Result<> start();

  // Gives the member's mail after the cursor. The answer comes in a later task, once that
  // mail is here, and falls in order among the posts. A later call replaces this one.
  void collect(Seat seat, const Claim& claim, Callback<Result<Bundle>> done);
  // The member's wallet has closed with nothing left to do, after reading up to this seal.
  void on_rest(Seat seat, ledger::SealNumber read);
  // Drops the member's mail up to this seal. A wallet that needs it after all waits for a Backfill.
  void drop_mail(Seat seat, ledger::SealNumber last);

  Status status() const;
  wallet::Client& client() { return client_; }
  wallet::Store& store() { return store_; }

 private:
  struct Enrolment {
    notes::Address address;
    ledger::SealNumber since = 0;  // All its mail after this seal is here. Not 0 while a stranger.
    bool was_stranger = false;     // At that seal.
    bool has_unread_mail = false;
    bool has_dropped_mail = false;
  };
  struct Member {
    notes::ViewingKey key;
    Enrolment enrolment;
    ledger::SealNumber last_mail = 0;  // In this run.
    std::vector<notes::ViewingKey> lent_keys{};
    bool has_past_of_lent_keys = false;
  };
  struct Saved {
    ledger::Epoch epoch = 0;  // The newest that it has heeded.
    ledger::Position last_stop = 0;
  };
  struct Caller {
    Claim claim;
    Callback<Result<Bundle>> done;
    bool has_had_backfill = false;
    bool awaits_turn = false;
  };

  Result<> load_head();
  Result<> load_lost_heads();
  Result<> load_enrolments();
  void enrol(Member& member);
  void save(const Enrolment& enrolment);
  void search_with_lent_keys(Seat seat, const Member& member);
  void wake_former_strangers(const SealView& before);
  void note_mail(Seat seat, std::optional<Parcel> parcel);

  void read_on();
  void read_again_soon();
  void on_seal(const SharedSeal& seal, Parcels parcels);
  void publish(Parcels newest);
  void save_head();
  void stop_at_head();
  void post(Bridge bridge = {});
  void confirm();
  std::optional<ledger::KeptSeal> recovery_ahead() const;
  void on_recovery(bool is_contradicted);
  bool is_epoch_passed_over() const;
  void heed_recovery(bool is_contradicted);
  Result<> leave_lost_seals();
  Result<bool> roll_back();
  Result<> start_over();
  void go_on_after_recovery(bool has_left_seals);
  void watch_store();
  bool is_stopped_by_a_fork() const;
  void ask_for_recovery();
  void stop(Error error);

  Result<std::optional<Bundle>> bundle_for(const Member& member, ledger::SealNumber after,
                                           ledger::Position from);
  Result<std::optional<ledger::Position>> start_for(const Member& member,
                                                    const ledger::SealHeader& cursor);
  void borrow_keys(Seat seat, const Claim& claim);
  bool lacks_past_of_earlier_keys(const Member& member) const;
  bool is_kept_after(const Member& member, ledger::SealNumber seal) const;
  void serve(Seat seat);
  void serve_all();
  void serve_in_turn(Seat seat);
  void serve_some();
  void backfill();
  void on_backfilled(const Result<>& result);

  const ReadingPorts ports_;
  const std::function<void(Post)> on_post_;
  wallet::Store store_;
  wallet::Client client_;
  wallet::SavedUpdates updates_{store_};
  Shelves shelves_{store_};
  wallet::UndoLog undo_log_;
  // For the first search. They take as long to read as the members take to be added.
  std::unique_ptr<SavedTagKeys> saved_keys_ =
      std::make_unique<SavedTagKeys>(ports_.loop, ports_.workers, store_.storage());
  Saved saved_;
  std::optional<Observer> observer_;
  std::map<Seat, Member> members_;

  // These go beyond `head_` while seals lack a certificate.
  std::optional<wallet::Bookmark> bookmark_;
  std::optional<Search> search_;
  std::optional<Shelves::Filing> filing_;
  std::optional<Sorter> sorter_;
  std::vector<SharedSeal> unobserved_;
  std::map<Seat, ledger::SealNumber> unpublished_;  // Each member's last seal with mail.

  SharedSeal head_;
  std::map<Seat, std::optional<Parcel>> unposted_;
  std::vector<SharedSeal> lost_heads_;
  std::optional<ledger::Position> confirmed_;
  bool has_met_keys_ = false;
  bool is_recovering_ = false;
  std::map<Seat, Caller> callers_;  // Those that wait.
  std::set<Seat> lacking_past_;     // Among those.
  std::deque<Seat> turns_;          // And those of them that are to be served next.
  bool will_backfill_ = false;
  std::optional<Backfill> backfill_;
  std::optional<Error> failure_;  // As wallets are told it.
  bool has_posted_outage_ = false;
  bool was_store_failing_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::host
