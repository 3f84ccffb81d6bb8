#include "group/applier.h"

#include <spdlog/spdlog.h>

#include "base/check.h"

namespace pledger::group {
namespace {

constexpr Duration kAfterFailure = std::chrono::milliseconds(500);
constexpr Duration kAwaitReaders = std::chrono::milliseconds(20);
constexpr Duration kBeforeReadingAgain = std::chrono::seconds(5);
// Nobody waits for the main store's record of side stores, and many of its rows share a page.
constexpr Duration kBetweenRecords = std::chrono::milliseconds(100);
constexpr size_t kBytesAtOnce = 4 << 20;  // Passed by one step at most.

}  // namespace

Applier::Applier(Parts parts, std::shared_ptr<wallet::Storage> storage, const Applied& applied,
                 std::vector<SideRecord> sides)
    : parts_(std::move(parts)),
      storage_(std::move(storage)),
      applied_(applied),
      received_(applied.point.index),
      synced_(applied.point.index),
      sides_({parts_.loop, parts_.disk, applied.group, parts_.key, [this] { next(); },
              [this] { parts_.on_change(); }},
             std::move(parts_.sides), std::move(sides)),
      is_closed_(!storage_) {}

Result<Applier::Opened> Applier::Opened::read(const std::shared_ptr<wallet::Storage>& storage,
                                              const GroupId& group) {
  const auto applied = Applied::load(*storage, group);
  PLEDGER_TRY(applied);
  return load_side_records(*storage).map(
      [&](std::vector<SideRecord> sides) { return Opened{storage, *applied, std::move(sides)}; });
}

void Applier::add(const std::vector<order::Committed>& committed) {
  for (const auto& [point, payload] : committed) {
    PLEDGER_CHECK(point.index == ++received_);
    if (auto step = assembler_.add(point, payload))
      sides_.add(waiting_.emplace_back(std::move(*step)));
  }
  next();
}

void Applier::sync() {
  wants_sync_ = true;
  next();
}

void Applier::adopt_copy() {
  is_adopting_ = true;
  next();
}

void Applier::next() {
  if (is_busy_ || has_failed_sync_) return;
  if (is_adopting_) return replace_store();
  if (is_damaged()) return read_store_again();
  if (std::exchange(wants_sync_, false) && synced_ < applied_.point.index) return sync_store();
  if (applying_ || may_apply_next()) apply_waiting();
}

bool Applier::may_apply_next() const {
  return !waiting_.empty() && waiting_.front().point.index < sides_.first_unsynced();
}

void Applier::next_after(Duration pause) {
  is_busy_ = true;
  parts_.loop.after(pause, lifetime_.guard([this] {
    is_busy_ = false;
    next();
  }));
}

template <class Work, class Done>
void Applier::run(Work work, Done done) {
  is_busy_ = true;
  job_began_ = parts_.loop.now();
  offload(parts_.thread, parts_.loop, std::move(work),
          lifetime_.guard([this, done = std::move(done)](auto result) {
            is_busy_ = false;
            job_began_.reset();
            if (is_damaged()) has_failed_sync_ = false;
            if (result) {
              failure_.reset();
              done(std::move(*result));
            } else if (is_damaged() && !is_adopting_) {
              failure_.reset();  // Its log is sound, so the member goes on voting.
            } else {
              if (!failure_) spdlog::error("cannot write the store: {}", result.error().message);
              failure_ = result.error();
              next_after(kAfterFailure);
            }
            parts_.on_change();
            next();
          }));
}

void Applier::apply_waiting() {
  if (!applying_) {
    std::vector<Step> steps;
    for (size_t bytes = 0; bytes < kBytesAtOnce && may_apply_next(); waiting_.pop_front()) {
      bytes += steps.emplace_back(std::move(waiting_.front())).encrypted.size();
    }
    applying_ = std::make_shared<const std::vector<Step>>(std::move(steps));
  }
  run([storage = storage_, applied = applied_, key = parts_.key,
       steps = applying_] { return applied.advance(*storage, key, *steps); },
      [this](const Applied& applied) {
        applied_ = applied;
        if (std::exchange(applying_, nullptr)->back().side) next_after(kBetweenRecords);
      });
}

// After a failed sync the kernel may have dropped the data, so only a restart clears the failure.
// A store that is damaged or unreadable is never used again: it is replaced, or opened from the
// disk as a restart would open it.
void Applier::sync_store() {
  has_failed_sync_ = true;
  run([storage = storage_,
       index = applied_.point.index] { return storage->sync().map([index] { return index; }); },
      [this](order::Index index) {
        has_failed_sync_ = false;
        synced_ = index;
      });
}

// A read error may pass, and the other members may have met it too and have no copy to give.
void Applier::read_store_again() {
  const Instant now = parts_.loop.now();
  if (!read_again_at_) read_again_at_ = now + kBeforeReadingAgain;
  if (now < *read_again_at_ || storage_.use_count() > 1) return;
  read_again_at_.reset();
  is_closed_ = true;
  run(
      [old = std::move(storage_), &disk = parts_.disk,
       applied = applied_]() mutable -> Result<Opened> {
        old.reset();
        auto storage = disk.open_store_if_whole();
        PLEDGER_TRY(storage);
        auto found = Opened::read(*storage, applied.group);
        if (!found || found->applied.point.index < applied.point.index) {
          return fail(wallet::damaged_store());
        }
        return found;
      },
      [this](Opened opened) {
        spdlog::info("this member's store reads whole again");
        on_opened(std::move(opened));
      });
}

void Applier::replace_store() {
  // Closing a database removes its side files by name, so it must be closed before the next opens.
  if (storage_.use_count() > 1) return next_after(kAwaitReaders);
  run(
      [old = std::move(storage_), &disk = parts_.disk, group = applied_.group,
       received = received_]() mutable -> Result<Opened> {
        old.reset();
        PLEDGER_TRY(disk.adopt_copy());
        const auto storage = disk.open_store();
        PLEDGER_TRY(storage);
        auto opened = Opened::read(*storage, group);
        // Files that stay only take room.
        if (opened && opened->applied.point.index > received)
          (void)disk.set_aside_all_but(opened->sides);
        return opened;
      },
      [this](Opened opened) {
        spdlog::info("took a copy of the store from another member");
        on_opened(std::move(opened));
      });
}

// A copy that came while the store was being read again is dropped, since it may hold less.
void Applier::on_opened(Opened opened) {
  const order::Index index = opened.applied.point.index;
  PLEDGER_CHECK(index >= applied_.point.index);
  is_adopting_ = is_closed_ = false;
  read_again_at_.reset();
  storage_ = std::move(opened.storage);
  applied_ = opened.applied;
  synced_ = index;
  if (applying_) waiting_.insert(waiting_.begin(), applying_->begin(), applying_->end());
  applying_.reset();
  std::erase_if(waiting_, [&](const Step& step) { return step.point.index <= index; });
  if (received_ > index) return;
  assembler_ = {};
  if (std::exchange(received_, index) < index) sides_.leap_to(std::move(opened.sides));
}

}  // namespace pledger::group
