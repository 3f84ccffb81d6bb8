// Brings a member's side stores up to what the group has committed, many at once.
//
// Each records the last entry that it took, and the main store records which entry that should be.
// A side store that is behind that, damaged, or cannot be written is *lacked*. It holds up no
// other, and its batches wait until a copy has replaced it or it works again.
//
// A lacked store is *lost* only once all three members have said that theirs is missing, behind or
// damaged. Silence proves nothing, and neither does a read or write that fails. If those are why no
// copy comes, the store is *out of reach*. The member may then serve the other stores, but is not
// whole, and nothing may take that store's place.
#pragma once

#include <deque>
#include <set>

#include "base/alarm.h"
#include "group/disk.h"

namespace pledger::group {

// The codes with which a side store is not lent.
inline constexpr const char* kStoreIsComing = "store_is_coming";
inline constexpr const char* kStoreIsOutOfReach = "store_is_out_of_reach";
inline constexpr const char* kStoreIsLost = "store_is_lost";

// What the other two members have said when asked for a copy of a store.
enum class Answers : uint8_t {
  one_gives,
  both_lack,
  one_lacks,  // And the other is silent.
  unusable,   // At either.
};

// Used from one loop. The threads must be stopped before it is destroyed.
class SideStores {
 public:
  // It runs in a later task than `lend`. Nothing replaces or closes a store while anyone holds it.
  using Borrower = Callback<Result<std::shared_ptr<wallet::Storage>>>;

  struct Parts {
    Loop& loop;
    Disk& disk;
    GroupId group;
    crypto::Key key;
    Task on_synced;  // `first_unsynced` may have risen.
    Task on_change;  // In `is_whole`, `may_serve` or `failure`.
  };
  struct Options {
    Workers* threads = nullptr;  // Only needed if there are any side stores.
    size_t most_open = SIZE_MAX;
    // A store has come to be lacked, out of reach or lost, or no longer is.
    Callback<StoreId> on_trouble = [](StoreId) {};
  };

  // It opens each in the background, to see that it is not lacked. So a takeover finds them open.
  SideStores(Parts parts, Options options, std::vector<SideRecord> records);
  ~SideStores();

  // For every step, in order. It takes the bytes of a side store's batch.
  void add(Step& step);
  // A copy has taken the main store past the last step, and has these records.
  void leap_to(std::vector<SideRecord> records);
  // Gives the store once it shows every step so far.
  void lend(StoreId store, Borrower borrower);

  // Every entry before this one is on the disk, or is for a store that awaits a copy.
  order::Index first_unsynced() const;
  // It begins to run only once a job has taken far longer than one large store could explain.
  std::optional<Instant> busy_since() const;
  // Set while the disk is full. That is no store's fault, so the member falls silent.
  const std::optional<Error>& failure() const { return failure_; }
  // Whether it has every store but the lost ones, as far as it has checked.
  bool is_whole() const { return may_serve() && out_of_reach_.empty(); }
  // Whether this member would serve the stores as well as any other that answers.
  bool may_serve() const;
  bool has_checked_all() const { return unchecked_.empty() && checking_ == 0; }
  size_t coming() const { return lacked_.size() - out_of_reach_.size() - lost_.size(); }
  size_t size() const { return sides_.size(); }
  std::map<StoreId, order::Index> last_entries() const;

  // The rest are for copies.
  const std::set<StoreId>& lacked() const { return lacked_; }
  // These three give nothing for a store that is unknown or has ended.
  std::shared_ptr<StoreFiles> files_of(StoreId store) const;
  order::Index last_entry_of(StoreId store) const;
  // The entry that a copy must reach. Nothing if the store is not lacked, or is adopting one.
  order::Index needed_by(StoreId store) const;
  // If memory runs short, the batches of a store that is being fetched are the last to go.
  void set_is_fetched(StoreId store, bool is_fetched);
  void adopt_copy(StoreId store);
  // Its file seems to have gone while it was open. It is lacked until it opens again.
  void doubt(StoreId store, const Error& cause);
  // Why this member gives no copy. Nothing unless it lacks the store, and is not adopting one.
  std::optional<CopyNotice::Kind> refusal_of(StoreId store) const;
  void note_answers(StoreId store, Answers answers);

 private:
  enum class Trouble : uint8_t { none, behind, damaged, failed, disk_full };

  struct Batch {
    order::Index began_at = 0;
    std::shared_ptr<const Step> step;
  };
  struct Side {
    SideRecord record;
    std::shared_ptr<StoreFiles> files;
    order::Index needed = 0;  // `waiting` goes on from here.
    std::shared_ptr<wallet::Storage> storage{};
    std::optional<Applied> applied{};  // Unknown until it has been opened.
    BatchAssembler assembler{};
    std::deque<Batch> waiting{};  // Until they are synced.
    std::deque<std::pair<order::Index, Borrower>> borrowers{};
    std::optional<order::Index> holds_from{};
    std::optional<Instant> job_began{};
    Instant used_at{};
    Instant retry_at{};
    Duration pause{};
    order::Index kept = 0;  // The last batch that is in a file of kept_batches.h.
    size_t kept_files = 0;  // Since the store last worked.
    Instant keep_at{};      // After one could not be written.
    Trouble trouble = Trouble::none;
    bool may_be_sound = true;  // Until it is seen to be missing, behind or damaged.
    bool is_being_checked = false;
    bool is_fetched = false;
    bool is_adopting = false;
    bool has_ended = false;
  };
  struct Opened {
    std::shared_ptr<wallet::Storage> storage;  // Null if it has no file.
    Applied applied;
  };

  Side* find(StoreId store);
  const Side* find(StoreId store) const;
  Side& begin(SideRecord record, order::Index needed);
  void add_part(Side& side, order::Point point, SideEntry& entry);
  void end(Side& side);
  static void skip_to(Side& side, order::Index needed);
  static std::deque<Batch>::const_iterator first_to_keep(const Side& side);
  void hold_main_store(Side& side);
  void work_on(Side& side);
  template <class Work, class Done>
  void run(Side& side, Work work, Done done);
  void open(Side& side);
  void on_opened(Side& side, Opened opened);
  void apply_waiting(Side& side);
  void sync(Side& side);
  void keep(Side& side);
  void close(Side& side);
  void set_trouble(Side& side, Trouble trouble, const Error& cause = {});
  void report(StoreId store);
  Error why_not_lent(const Side& side) const;
  void answer(Side& side);
  void check_some();
  void sweep();
  void bound_backlog();

  Parts parts_;
  Options options_;
  std::map<StoreId, Side> sides_;
  order::Term term_ = 0;
  std::set<StoreId> assembling_;
  std::set<std::pair<order::Index, StoreId>> holds_;
  std::set<StoreId> lacked_;
  std::set<StoreId> out_of_reach_;  // These two are among those, and share none.
  std::set<StoreId> lost_;
  std::set<StoreId> without_room_;
  std::optional<Error> failure_;
  std::deque<StoreId> unchecked_;
  size_t checking_ = 0;
  bool suspects_unchecked_ = false;
  Alarm sweep_alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::group
