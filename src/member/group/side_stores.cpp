#include "group/side_stores.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/parallel.h"
#include "group/kept_batches.h"

namespace pledger::group {
namespace {

constexpr Duration kBetweenSweeps = std::chrono::milliseconds(250);
constexpr Duration kLongestJob = std::chrono::seconds(30);
constexpr Duration kFirstRetry = std::chrono::seconds(1);
constexpr Duration kLongestRetry = std::chrono::minutes(5);
constexpr size_t kCheckedAtOnce = 16;
constexpr size_t kSideBytesAtOnce = 4 << 20;  // Passed by one batch at most.
constexpr size_t kMostBacklogBytes = 512 << 20;
// No wallet runs on a store that the leader lacks, so the leader never needs more than a few.
constexpr size_t kMostKeptFiles = 64;

}  // namespace

SideStores::SideStores(Parts parts, Options options, std::vector<SideRecord> records)
    : parts_(std::move(parts)),
      options_(std::move(options)),
      sweep_alarm_(parts_.loop, [this] { sweep(); }) {
  for (SideRecord& record : records) {
    const order::Index last = record.last;
    unchecked_.push_back(begin(std::move(record), last).record.store);
  }
  check_some();
}

// Closing a store waits for several syncs, and thousands may be open.
SideStores::~SideStores() {
  constexpr unsigned kClosingThreads = 128;
  std::vector<std::shared_ptr<wallet::Storage>> open;
  for (auto& [store, side] : sides_) {
    if (side.storage) open.push_back(std::move(side.storage));
  }
  for_each_index(open.size(), kClosingThreads, [&](size_t index) { open[index].reset(); });
}

SideStores::Side* SideStores::find(StoreId store) {
  const auto found = sides_.find(store);
  return found == sides_.end() || found->second.has_ended ? nullptr : &found->second;
}

const SideStores::Side* SideStores::find(StoreId store) const {
  return const_cast<SideStores*>(this)->find(store);
}

SideStores::Side& SideStores::begin(SideRecord record, order::Index needed) {
  PLEDGER_CHECK(options_.threads != nullptr);
  const StoreId store = record.store;
  auto files = parts_.disk.side_store(store, record.address);
  sweep_alarm_.ring_by(parts_.loop.now() + kBetweenSweeps);
  const auto [side, is_new] = sides_.try_emplace(store, std::move(record), files, needed);
  PLEDGER_CHECK(is_new);
  return side->second;
}

void SideStores::add(Step& step) {
  // A new leader's first entry cuts short every batch that its predecessor had under way.
  if (std::exchange(term_, step.point.term) != step.point.term) {
    for (const StoreId store : std::exchange(assembling_, {})) {
      if (Side* side = find(store)) {
        side->assembler = {};
        hold_main_store(*side);
      }
    }
  }
  if (!step.side) return;
  SideEntry& entry = *step.side;
  const order::Index index = step.point.index;
  Side* side = find(entry.store);
  if (entry.kind == SideEntry::Kind::beginning) {
    side = &begin({entry.store, decrypt(parts_.key, entry.bytes).value(), index}, 0);
    side->waiting.push_back({index, std::make_shared<const Step>(step.point)});
  } else if (side == nullptr) {
    return entry.bytes.clear();
  } else if (entry.kind == SideEntry::Kind::end) {
    end(*side);
  } else {
    add_part(*side, step.point, entry);
  }
  work_on(*side);
}

// A restart may go on from the middle of a batch, but only of one that its store has or lacks.
void SideStores::add_part(Side& side, order::Point point, SideEntry& entry) {
  const order::Index began_at =
      entry.number == 0 ? point.index : side.assembler.began_at().value_or(point.index);
  std::optional<Step> batch = side.assembler.add(point, entry);
  if (entry.kind == SideEntry::Kind::part) return void(assembling_.insert(entry.store));
  assembling_.erase(entry.store);
  side.record.last = point.index;
  if (!batch) return skip_to(side, point.index);
  if (point.index > side.needed)
    side.waiting.push_back({began_at, std::make_shared<const Step>(std::move(*batch))});
}

void SideStores::end(Side& side) {
  side.has_ended = true;
  side.waiting.clear();
  side.assembler = {};
  set_trouble(side, Trouble::none);
  answer(side);
}

void SideStores::skip_to(Side& side, order::Index needed) {
  side.needed = std::max(side.needed, needed);
  while (!side.waiting.empty() && side.waiting.front().step->point.index <= side.needed)
    side.waiting.pop_front();
}

void SideStores::leap_to(std::vector<SideRecord> records) {
  std::set<StoreId> kept;
  for (SideRecord& record : records) {
    const auto [store, last] = std::pair(record.store, record.last);
    kept.insert(store);
    Side* side = find(store);
    if (side == nullptr) {
      unchecked_.push_back(begin(std::move(record), last).record.store);
    } else if (std::exchange(side->record.last, last) != last) {
      skip_to(*side, last);
    }
  }
  suspects_unchecked_ = true;
  for (auto& [store, side] : sides_) {
    side.assembler = {};
    if (!kept.contains(store)) end(side);
    work_on(side);
  }
  check_some();
}

void SideStores::lend(StoreId store, Borrower borrower) {
  Side* side = find(store);
  if (side == nullptr) {
    return parts_.loop.post(lifetime_.guard([borrower = std::move(borrower)]() mutable {
      borrower(fail(kStoreIsLost, "the group has no such store"));
    }));
  }
  side->borrowers.emplace_back(side->record.last, std::move(borrower));
  work_on(*side);
}

Error SideStores::why_not_lent(const Side& side) const {
  if (side.has_ended || lost_.contains(side.record.store))
    return {kStoreIsLost, "no member of the group has this store whole"};
  if (out_of_reach_.contains(side.record.store))
    return {kStoreIsOutOfReach, "no member that answers can use this store"};
  return {kStoreIsComing, "this member is fetching the store from another"};
}

void SideStores::answer(Side& side) {
  if (side.borrowers.empty()) return;
  Result<std::shared_ptr<wallet::Storage>> lent = side.storage;
  if (side.has_ended || side.trouble != Trouble::none) lent = fail(why_not_lent(side));
  for (; !side.borrowers.empty(); side.borrowers.pop_front()) {
    auto& [index, borrower] = side.borrowers.front();
    if (lent && index > side.applied->point.index) break;
    parts_.loop.post(lifetime_.guard(
        [lent, borrower = std::move(borrower)]() mutable { borrower(std::move(lent)); }));
  }
}

// Batches do nothing for a store that is behind, but any other may come to work again.
std::deque<SideStores::Batch>::const_iterator SideStores::first_to_keep(const Side& side) {
  const bool may_recover = side.trouble == Trouble::failed || side.trouble == Trouble::damaged;
  if (!may_recover || side.kept_files == kMostKeptFiles) return side.waiting.end();
  return std::ranges::upper_bound(side.waiting, side.kept, {},
                                  [](const Batch& batch) { return batch.step->point.index; });
}

void SideStores::hold_main_store(Side& side) {
  const auto first =
      lacked_.contains(side.record.store) ? first_to_keep(side) : side.waiting.cbegin();
  std::optional<order::Index> from =
      first == side.waiting.end() ? side.assembler.began_at() : first->began_at;
  if (side.trouble == Trouble::behind) from.reset();
  const std::optional<order::Index> before = std::exchange(side.holds_from, from);
  if (before == from) return;
  if (before) holds_.erase({*before, side.record.store});
  if (from) holds_.emplace(*from, side.record.store);
}

order::Index SideStores::first_unsynced() const {
  return holds_.empty() ? std::numeric_limits<order::Index>::max() : holds_.begin()->first;
}

std::optional<Instant> SideStores::busy_since() const {
  if (holds_.empty()) return std::nullopt;
  const std::optional<Instant>& began = sides_.at(holds_.begin()->second).job_began;
  return began ? std::optional(*began + kLongestJob) : std::nullopt;
}

void SideStores::work_on(Side& side) {
  if (side.trouble == Trouble::none && !side.has_ended && !side.job_began) {
    if (const auto damage = side.storage ? side.storage->damage() : std::nullopt) {
      set_trouble(side, Trouble::damaged, *damage);
    } else if (side.applied && side.applied->point.index < side.needed) {
      set_trouble(side, Trouble::behind);
    }
  }
  hold_main_store(side);
  if (side.trouble != Trouble::none || side.storage) answer(side);
  if (side.job_began) return;
  const bool is_lent = side.storage.use_count() > 1;  // The sweep then comes back to it.
  if (side.has_ended) {
    if (!is_lent) close(side);
  } else if (side.trouble != Trouble::none) {
    const bool may_retry = side.trouble != Trouble::behind && parts_.loop.now() >= side.retry_at;
    if (first_to_keep(side) != side.waiting.end() && parts_.loop.now() >= side.keep_at) {
      keep(side);
    } else if (!is_lent && (side.is_adopting || may_retry)) {
      open(side);
    }
  } else if (!side.storage) {
    if (!side.waiting.empty() || !side.borrowers.empty() || side.is_being_checked) open(side);
  } else if (!side.waiting.empty()) {
    const bool is_applied = side.waiting.front().step->point.index <= side.applied->point.index;
    is_applied ? sync(side) : apply_waiting(side);
  }
}

template <class Work, class Done>
void SideStores::run(Side& side, Work work, Done done) {
  side.job_began = side.used_at = parts_.loop.now();
  // The work lets go of the store before the loop hears, or that would seem to be lent.
  auto explained = [work = std::optional(std::move(work)),
                    &folder = parts_.disk.folder()]() mutable {
    auto result = (*work)();
    work.reset();
    if (!result && lacks_room(folder)) result = fail(store::kDiskFull, result.error().message);
    return result;
  };
  auto finish = [this, &side, done = std::move(done)](auto result) mutable {
    side.job_began.reset();
    if (result) {
      done(std::move(*result));
    } else if (!side.has_ended) {
      const bool is_damaged =
          side.trouble == Trouble::damaged || (side.storage && side.storage->damage());
      const bool is_full = result.error().code == store::kDiskFull;
      side.is_adopting = false;
      set_trouble(side,
                  is_damaged ? Trouble::damaged
                  : is_full  ? Trouble::disk_full
                             : Trouble::failed,
                  result.error());
    }
    const bool was_check = std::exchange(side.is_being_checked, false);
    work_on(side);
    if (was_check && --checking_ < kCheckedAtOnce) check_some();
    parts_.on_synced();
  };
  offload(*options_.threads, parts_.loop, std::move(explained), lifetime_.guard(std::move(finish)));
}

// Closing a database removes its side files by name, so it must be closed before the next opens.
void SideStores::open(Side& side) {
  auto work = [old = std::move(side.storage), files = side.files, group = parts_.group,
               key = parts_.key, &folder = parts_.disk.folder(), store = side.record.store,
               adopts = side.is_adopting, trouble = side.trouble,
               needed = side.needed]() mutable -> Result<Opened> {
    old.reset();
    if (adopts) PLEDGER_TRY(files->adopt_copy());
    const Result<uint64_t> bytes = files->store_bytes();
    PLEDGER_TRY(bytes);
    if (needed > 0 && *bytes == 0) return Opened{nullptr, {group}};
    const auto storage =
        trouble == Trouble::damaged && !adopts ? files->open_store_if_whole() : files->open_store();
    PLEDGER_TRY(storage);
    auto applied = Applied::load(**storage, group);
    if (applied && (trouble != Trouble::none || applied->point.index < needed))
      applied = apply_kept_batches(folder, store, **storage, key, *applied);
    return applied.map([&](const Applied& reached) { return Opened{*storage, reached}; });
  };
  run(side, std::move(work), [this, &side, adopts = side.is_adopting](Opened opened) {
    if (adopts) side.is_adopting = false;
    on_opened(side, std::move(opened));
  });
}

void SideStores::on_opened(Side& side, Opened opened) {
  side.storage = std::move(opened.storage);
  side.applied = std::move(opened.applied);
  const order::Index index = side.applied->point.index;
  if (side.has_ended) return;
  if (index < side.needed) return set_trouble(side, Trouble::behind);
  side.is_adopting = false;  // A copy that came meanwhile may hold less.
  skip_to(side, index);
  side.kept = side.kept_files = 0;
  set_trouble(side, Trouble::none);
}

void SideStores::apply_waiting(Side& side) {
  std::vector<std::shared_ptr<const Step>> batches;
  for (size_t bytes = 0; bytes < kSideBytesAtOnce && batches.size() < side.waiting.size();)
    bytes += batches.emplace_back(side.waiting[batches.size()].step)->encrypted.size();
  run(
      side,
      [storage = side.storage, applied = *side.applied, key = parts_.key, batches] {
        std::vector<Step> steps;
        steps.reserve(batches.size());
        for (const auto& batch : batches) steps.push_back(*batch);
        return applied.advance(*storage, key, steps);
      },
      [&side](Applied applied) { side.applied = std::move(applied); });
}

void SideStores::sync(Side& side) {
  run(
      side,
      [storage = side.storage, index = side.applied->point.index] {
        return storage->sync().map([index] { return index; });
      },
      [&side](order::Index index) {
        skip_to(side, index);
        side.pause = {};
      });
}

// Until it succeeds, the main store waits.
void SideStores::keep(Side& side) {
  side.job_began = parts_.loop.now();
  std::vector<Step> batches;
  for (auto next = first_to_keep(side); next != side.waiting.end(); ++next)
    batches.push_back(*next->step);
  const order::Index last = batches.back().point.index;
  offload(
      *options_.threads, parts_.loop,
      [&folder = parts_.disk.folder(), store = side.record.store,
       follows = std::max(side.needed, side.kept),
       batches = std::move(batches)] { return keep_batches(folder, store, follows, batches); },
      lifetime_.guard([this, &side, last](const Result<>& kept) {
        side.job_began.reset();
        if (kept) {
          side.kept = last;
          ++side.kept_files;
        } else {
          spdlog::error("cannot keep a store's last writes: {}", kept.error().message);
          side.keep_at = parts_.loop.now() + kFirstRetry;
        }
        work_on(side);
        parts_.on_synced();
      }));
}

// One that has ended is also set aside. If that fails, its files only take room.
void SideStores::close(Side& side) {
  side.job_began = parts_.loop.now();
  const bool has_ended = side.has_ended;
  offload(
      *options_.threads, parts_.loop,
      [old = std::move(side.storage), &disk = parts_.disk, record = side.record,
       has_ended]() mutable {
        old.reset();
        if (!has_ended) return Result<>();
        return disk.set_aside(record.store, record.address).and_then([&] {
          return remove_kept_batches(disk.folder(), record.store);
        });
      },
      lifetime_.guard([this, &side, has_ended](const Result<>& closed) {
        if (!closed) spdlog::warn("cannot set a store aside: {}", closed.error().message);
        side.job_began.reset();
        if (!has_ended) return work_on(side);
        sides_.erase(StoreId{side.record.store});
      }));
}

void SideStores::set_trouble(Side& side, Trouble trouble, const Error& cause) {
  const StoreId store = side.record.store;
  const Trouble before = std::exchange(side.trouble, trouble);
  const bool is_full = trouble == Trouble::disk_full;
  const bool is_lacked = trouble != Trouble::none && !is_full;
  side.pause = is_full ? kFirstRetry : side.pause;
  if (is_lacked) side.pause = std::clamp(2 * side.pause, kFirstRetry, kLongestRetry);
  side.retry_at = parts_.loop.now() + side.pause;
  // A retry that fails before it has judged the pages leaves the verdict as it was.
  if (trouble != Trouble::damaged) {
    side.may_be_sound = trouble != Trouble::behind;
  } else if (is_damage(cause) || cause.message == wallet::unreadable_store().message) {
    side.may_be_sound = !is_damage(cause);
  }
  if (trouble == before) return;
  if (is_lacked && trouble != Trouble::behind)
    spdlog::error("store {:016x} cannot be used, so a copy is fetched: {}", store, cause.message);
  if (is_full && !failure_) spdlog::error("cannot write a store: {}", cause.message);
  suspects_unchecked_ |= trouble == Trouble::behind;
  is_lacked ? void(lacked_.insert(store)) : void(lacked_.erase(store));
  if (!is_lacked) out_of_reach_.erase(store);
  if (!is_lacked) lost_.erase(store);
  is_full ? void(without_room_.insert(store)) : void(without_room_.erase(store));
  if (is_full || without_room_.empty()) failure_ = is_full ? std::optional(cause) : std::nullopt;
  report(store);
}

void SideStores::report(StoreId store) {
  parts_.loop.post(lifetime_.guard([this, store] {
    options_.on_trouble(store);
    parts_.on_change();
  }));
}

void SideStores::check_some() {
  for (; !unchecked_.empty() && checking_ < kCheckedAtOnce; unchecked_.pop_front()) {
    Side* side = find(unchecked_.front());
    if (side == nullptr || side->applied || side->trouble != Trouble::none) continue;
    ++checking_;
    side->is_being_checked = true;
    work_on(*side);
  }
  if (has_checked_all() && std::exchange(suspects_unchecked_, false))
    parts_.loop.post(lifetime_.guard([this] { parts_.on_change(); }));
}

// Any thread that reads a store may meet damage, and only this notices that.
void SideStores::sweep() {
  std::vector<std::pair<Instant, Side*>> idle;
  size_t open = 0;
  for (auto& [store, side] : sides_) {
    if (side.has_ended || side.trouble != Trouble::none || (side.storage && side.storage->damage()))
      work_on(side);
    open += side.storage ? 1 : 0;
    if (side.storage.use_count() == 1 && !side.job_began) idle.emplace_back(side.used_at, &side);
  }
  if (open > options_.most_open) {
    std::ranges::sort(idle);
    idle.resize(std::min(idle.size(), open - options_.most_open));
    for (const auto& [used_at, side] : idle) close(*side);
  }
  bound_backlog();
  parts_.on_synced();
  if (!sides_.empty()) sweep_alarm_.ring_by(parts_.loop.now() + kBetweenSweeps);
}

// A store whose batches are dropped needs a later copy.
void SideStores::bound_backlog() {
  for (const bool spares_fetched : {true, false}) {
    size_t bytes = 0;
    for (const StoreId store : lacked_) {
      for (const Batch& batch : sides_.at(store).waiting) bytes += batch.step->encrypted.size();
    }
    if (bytes <= kMostBacklogBytes) return;
    for (const StoreId store : lacked_) {
      Side& side = sides_.at(store);
      if (!spares_fetched || !side.is_fetched) skip_to(side, side.record.last);
    }
  }
}

// If most stores are out of reach, it waits for the member that has them.
bool SideStores::may_serve() const {
  return coming() == 0 && 2 * out_of_reach_.size() <= sides_.size() &&
         (has_checked_all() || !suspects_unchecked_);
}

std::map<StoreId, order::Index> SideStores::last_entries() const {
  std::map<StoreId, order::Index> entries;
  for (const auto& [store, side] : sides_) {
    if (!side.has_ended) entries.emplace_hint(entries.end(), store, side.record.last);
  }
  return entries;
}

std::shared_ptr<StoreFiles> SideStores::files_of(StoreId store) const {
  const Side* side = find(store);
  return side != nullptr ? side->files : nullptr;
}

order::Index SideStores::last_entry_of(StoreId store) const {
  const Side* side = find(store);
  return side != nullptr ? side->record.last : 0;
}

order::Index SideStores::needed_by(StoreId store) const {
  if (!lacked_.contains(store) || sides_.at(store).is_adopting) return 0;
  return std::max(sides_.at(store).needed, kFounding.index);
}

void SideStores::set_is_fetched(StoreId store, bool is_fetched) {
  if (Side* side = find(store)) side->is_fetched = is_fetched;
}

void SideStores::adopt_copy(StoreId store) {
  Side& side = sides_.at(store);
  side.is_adopting = true;
  work_on(side);
}

void SideStores::doubt(StoreId store, const Error& cause) {
  Side* side = find(store);
  if (side != nullptr && side->trouble == Trouble::none && !side->job_began)
    set_trouble(*side, Trouble::failed, cause);
}

std::optional<CopyNotice::Kind> SideStores::refusal_of(StoreId store) const {
  if (needed_by(store) == 0) return std::nullopt;
  return sides_.at(store).may_be_sound ? CopyNotice::Kind::unusable : CopyNotice::Kind::lacked_too;
}

// A member that has said that it lacks a lost store does not take that back by falling silent.
void SideStores::note_answers(StoreId store, Answers answers) {
  if (!lacked_.contains(store)) return;
  const bool was_lost = lost_.contains(store);
  const bool is_lost =
      refusal_of(store) == CopyNotice::Kind::lacked_too &&
      (answers == Answers::both_lack || (answers == Answers::one_lacks && was_lost));
  const bool is_out_of_reach = !is_lost && answers != Answers::one_gives;
  if (is_lost == was_lost && is_out_of_reach == out_of_reach_.contains(store)) return;
  is_lost ? void(lost_.insert(store)) : void(lost_.erase(store));
  is_out_of_reach ? void(out_of_reach_.insert(store)) : void(out_of_reach_.erase(store));
  if (is_lost || is_out_of_reach)
    spdlog::error("store {:016x}: {}", store, why_not_lent(sides_.at(store)).message);
  report(store);
}

}  // namespace pledger::group
