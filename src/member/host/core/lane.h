// The members that share one loop. It opens a wallet when a clerk or mail comes for it, and closes
// it once it has been at rest for a while.
#pragma once

#include <atomic>
#include <deque>
#include <list>

#include "host/core/bulkhead.h"
#include "host/core/fair_cores.h"
#include "host/core/guest.h"
#include "host/core/window.h"

namespace pledger::host {

// The guest is good until the task ends, and its wallet is ready unless that takes long.
using Visit = Callback<Result<Guest*>>;

// Any thread may read these.
struct Tally {
  std::atomic<size_t> open = 0;
  std::atomic<size_t> awaiting_room = 0;  // Closed wallets with mail or work.
  std::atomic<size_t> failing = 0;        // They do not open, or have a fault.
  std::atomic<uint64_t> openings = 0;
};

// Used from its loop.
class Lane {
 public:
  struct Parts {
    Loop& loop;
    wallet::Transport& transport;
    Workers& disk;
    Workers& opening;
    Workers& building;
    const FairCores& cores;
    ledger::ActCheck check_acts;
    Window::Collect collect;
    std::function<void(Seat, ledger::SealNumber)> on_rest;  // As Mailroom's.
    Tally& tally;
    size_t most_open = 0;
    Duration linger{};
  };

  explicit Lane(Parts parts) : parts_(std::move(parts)), window_(parts_.collect) {
    parts_.transport.share_routes();
    routes_ = wallet::Routes::of(parts_.loop, parts_.transport);
  }

  void add(Seat seat, Member member);
  void take(Post post);
  // These do what Host's do.
  void visit(Seat seat, Visit visit);
  void wake(Seat seat);
  void wake_at_leisure(Seat seat);
  void hurry(Seat seat);
  void shut(Seat seat, Error why, Task done);
  void let_in(Seat seat);
  std::vector<std::shared_ptr<wallet::Storage>> stores() const;  // Those that are open.

 private:
  enum class Stage : uint8_t { closed, opening, open, closing };
  enum class Rest : uint8_t { none, once_saved, now };

  struct Room {
    Room(Member member, const Parts& parts, std::function<void()> on_breach)
        : member(std::move(member)),
          loop(parts.loop, std::move(on_breach)),
          disk(loop, parts.disk),
          building(loop, parts.building) {}

    Member member;
    // These outlast each wallet, since its workers may.
    Bulkhead loop;
    ContainedWorkers disk;
    ContainedWorkers building;
    Stage stage = Stage::closed;
    bool is_wanted = false;  // It must open, or open again, with no visit.
    bool is_queued = false;
    bool is_left_over = false;  // It has not opened since `wake_at_leisure`.
    bool is_busy = member.was_busy;
    bool was_at_rest = true;
    bool is_failing = false;
    std::optional<Error> refusal;  // What visits get, until `refuses_until`.
    Instant refuses_until;
    Instant stays_until;
    Duration until_next_try{};          // It doubles with each opening that fails.
    uint64_t lacks_before_opening = 0;  // Of descriptors.
    std::list<Visit> visits;
    Instant next_turn_at;  // For a visit.
    Timer awaits_turn;
    std::vector<Task> awaiting_close;
    std::shared_ptr<wallet::Storage> storage;
    std::unique_ptr<wallet::Proving> proving;
    std::unique_ptr<Guest> guest;
    bool receives = false;  // Visits no longer wait.
    Timer patience;
  };

  bool refuses(const Room& room) const;
  void open_wanted();
  void wake_one_left_over();
  void open(Seat seat);
  void on_storage(Seat seat, Result<std::shared_ptr<wallet::Storage>> storage);
  Result<> open_guest(Seat seat);
  void await_ready(Room& room, int spells);
  void reopen(Seat seat);
  void receive(Room& room);
  void serve_visits(Room& room);
  void on_failure(Seat seat, Error error, Duration pause);
  void on_breach(Seat seat);
  void turn_away(Room& room, const Error& error);
  void set_failing(Room& room, bool is_failing);
  static void note_work(Room& room);
  static void set_busy(Room& room, bool is_busy);
  void sweep();
  static Rest rest_of(Room& room);
  void close(Seat seat, bool is_at_rest);
  void let_go_of_storage(Seat seat);
  void on_closed(Seat seat);

  const Parts parts_;
  std::shared_ptr<wallet::Routes> routes_;  // Made here, so that they are on no wallet's loop.
  Window window_;
  std::map<Seat, Room> rooms_;
  std::set<Seat> occupied_;  // All that are not closed.
  std::deque<Seat> wanted_;
  std::deque<Seat> left_over_;
  size_t opening_ = 0;
  bool has_had_post_ = false;
  bool will_sweep_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::host
