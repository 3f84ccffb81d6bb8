// Brings a member's stores up to what the group has committed.
#pragma once

#include <deque>

#include "base/loop.h"
#include "group/side_stores.h"
#include "order/core.h"

namespace pledger::group {

// Used from one loop. It does one thing at a time to the main store, on `thread`, and repeats what
// fails. The side stores go ahead of the main one, which passes an entry only once they have synced
// it. So a restart goes on from the main store's place, and the log may be cut there.
class Applier {
 public:
  struct Parts {
    Loop& loop;
    Workers& thread;
    Disk& disk;
    crypto::Key key;
    Task on_change;  // In anything that the getters return.
    SideStores::Options sides{};
  };

  // With no `storage`, the store counts as damaged, and as having reached nothing.
  Applier(Parts parts, std::shared_ptr<wallet::Storage> storage, const Applied& applied,
          std::vector<SideRecord> sides = {});

  void add(const std::vector<order::Committed>& committed);
  // The log holds what is applied, so the store is synced only before the log is cut.
  void sync();
  // Puts the copy that was taken in the store's place, once nobody else holds the store.
  void adopt_copy();

  // The last entry that it was given, or that a copy held.
  order::Index received() const { return received_; }
  order::Point applied() const { return applied_.point; }
  const order::Roll& roll() const { return applied_.roll; }  // As of that.
  order::Index synced() const { return synced_; }
  // When the job that the disk has now began.
  std::optional<Instant> busy_since() const {
    return job_began_ ? job_began_ : sides_.busy_since();
  }
  // The store has met a damaged page. Nothing more is applied until a copy has replaced it, or it
  // reads whole again.
  bool is_damaged() const { return is_closed_ || (!job_began_ && storage_ && storage_->damage()); }
  bool is_adopting() const { return is_adopting_; }
  // It may be null while it adopts a copy, or is damaged.
  const std::shared_ptr<wallet::Storage>& storage() const { return storage_; }
  const std::optional<Error>& failure() const { return failure_ ? failure_ : sides_.failure(); }
  SideStores& sides() { return sides_; }
  const SideStores& sides() const { return sides_; }

 private:
  struct Opened {
    std::shared_ptr<wallet::Storage> storage;
    Applied applied;
    std::vector<SideRecord> sides;

    static Result<Opened> read(const std::shared_ptr<wallet::Storage>& storage,
                               const GroupId& group);
  };

  void next();
  bool may_apply_next() const;
  void apply_waiting();
  void sync_store();
  void read_store_again();
  void replace_store();
  void on_opened(Opened opened);
  template <class Work, class Done>
  void run(Work work, Done done);
  void next_after(Duration pause);

  Parts parts_;
  std::shared_ptr<wallet::Storage> storage_;
  Applied applied_;
  order::Index received_;
  order::Index synced_;
  StepAssembler assembler_;
  SideStores sides_;
  std::deque<Step> waiting_;
  std::shared_ptr<const std::vector<Step>> applying_;  // Kept for the next try if it fails.
  std::optional<Instant> job_began_;
  std::optional<Instant> read_again_at_;
  bool is_closed_;  // For damage.
  bool wants_sync_ = false;
  bool is_adopting_ = false;
  bool is_busy_ = false;
  bool has_failed_sync_ = false;
  std::optional<Error> failure_;
  Lifetime lifetime_;
};

}  // namespace pledger::group
