#include "archive/contents.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "protocol/routes.h"

namespace pledger::archive {
namespace {

constexpr size_t kCachedListings = 16;
constexpr size_t kCachedBytes = 64 << 20;
constexpr size_t kCachedObjects = 1024;
// A reader hears nothing meanwhile, and each object may take a round trip to the storage.
constexpr std::chrono::seconds kLongestVisit{1};

size_t bytes_in(const chain::Run& run) {
  size_t bytes = 0;
  for (const ledger::SealFiles& files : run.seals) bytes += ledger::size_of(files);
  return bytes;
}

ledger::SealNumber first_of(const chain::Run& run) {
  return ledger::read_header(run.seals.front()[index_of(ledger::Part::scan)]).value().number;
}

}  // namespace

ledger::SharedSet Contents::validators() const {
  const std::lock_guard lock(mutex_);
  return set_;
}

Contents::End Contents::end() const {
  const std::lock_guard lock(mutex_);
  return end_;
}

void Contents::note_written(ledger::SealNumber seal) {
  const std::lock_guard lock(mutex_);
  end_.written = std::max(end_.written, seal);
}

std::pair<Branch, ledger::SealNumber> Contents::place_of(ledger::SealNumber seal) const {
  const std::lock_guard lock(mutex_);
  ledger::SealNumber last = last_of_group(group_of(seal));
  for (const Branch& branch : branches_ | std::views::reverse) {
    if (branch.first <= seal) return {branch, last};
    last = std::min(last, branch.first - 1);
  }
  return {Branch{}, last};
}

Result<std::vector<SealsName>> Contents::list(const Branch& branch, uint64_t group) {
  std::unique_lock lock(mutex_);
  const uint64_t writes = writes_;
  lock.unlock();
  const auto words = bucket_->list(folder_of(branch, group));
  PLEDGER_TRY(words);
  std::vector<SealsName> names = parse_seals_names(branch, group, *words);
  lock.lock();
  if (listings_.size() >= kCachedListings) listings_.clear();
  if (writes == writes_) listings_[{branch, group}] = names;
  return names;
}

Result<std::vector<SealsName>> Contents::cached_list(const Branch& branch, uint64_t group) {
  if (const std::lock_guard lock(mutex_); listings_.contains({branch, group}))
    return listings_.at({branch, group});
  return list(branch, group);
}

std::vector<SealsName> Contents::those_with(std::vector<SealsName> names, ledger::SealNumber seal) {
  std::erase_if(names, [&](const SealsName& one) { return seal < one.first || one.last < seal; });
  std::ranges::sort(names, std::greater(),
                    [](const SealsName& one) { return std::pair(one.copy, one.last); });
  return names;
}

Result<Contents::SharedObject> Contents::object_with(ledger::SealNumber seal) {
  const Branch branch = place_of(seal).first;
  const auto names = cached_list(branch, group_of(seal));
  PLEDGER_TRY(names);
  for (const SealsName& name : those_with(*names, seal)) {
    std::unique_lock lock(mutex_);
    const auto held = std::ranges::find(recent_, name, &SealsObject::name);
    if (held != recent_.end()) return *held;
    const ledger::SharedSet set = set_;
    lock.unlock();
    auto object = get_seals(*bucket_, name, *set);
    if (!object && !is_lost_object(object.error())) return fail(object.error());
    if (!object) continue;
    auto shared = std::make_shared<const SealsObject>(std::move(*object));
    lock.lock();
    if (set == set_) recent_.push_front(shared);
    size_t bytes = 0;
    size_t count = 0;
    recent_.remove_if([&](const SharedObject& one) {
      bytes += bytes_in(one->run);
      return bytes > kCachedBytes || ++count > kCachedObjects;
    });
    return shared;
  }
  if (on_lost_) on_lost_(seal);
  return fail(kDamagedObject, fmt::format("{} has no sound copy of seal {}", name_, seal));
}

Result<> Contents::visit(ledger::SealNumber first, size_t count,
                         const std::function<bool(const SealsObject&, size_t)>& take) {
  const End at_start = end();
  if (first > at_start.number() && first <= at_start.written)
    return fail(kDamagedObject, fmt::format("{} has lost seal {}", name_, first));
  const ledger::SealNumber last = std::min(at_start.number(), first + count - 1);
  const auto deadline = std::chrono::steady_clock::now() + kLongestVisit;
  for (ledger::SealNumber seal = first; seal <= last;) {
    const auto object = object_with(seal);
    if (!object) return seal == first ? fail(object.error()) : Result<>{};
    const ledger::SealNumber until = std::min({last, (*object)->name.last, place_of(seal).second});
    for (; seal <= until; ++seal) {
      if (!take(**object, seal - (*object)->name.first)) return {};
    }
    if (std::chrono::steady_clock::now() > deadline) break;
  }
  return {};
}

// It stops early once it has a certificate, so that the objects are still cached when the reader
// asks for their files.
Result<chain::Headers> Contents::headers(ledger::SealNumber first, size_t count) {
  const End at_start = end();
  chain::Headers found;
  size_t bytes = 0;
  PLEDGER_TRY(visit(first, count, [&](const SealsObject& object, size_t at) {
    found.headers.push_back(object.headers[at]);
    bytes += ledger::size_of(object.run.seals[at]);
    const ledger::SealNumber seal = object.headers[at].number;
    if (seal == object.name.last && object.run.certificate) {
      found.certificate = object.run.certificate;
    } else if (seal == at_start.number()) {
      found.certificate = at_start.certificate;
    }
    return !found.certificate || bytes < protocol::kMaxFeedBytes;
  }));
  return found;
}

Result<std::vector<Bytes>> Contents::files(ledger::Part part, ledger::SealNumber first,
                                           size_t count) {
  std::vector<Bytes> found;
  size_t bytes = 0;
  PLEDGER_TRY(visit(first, count, [&](const SealsObject& object, size_t at) {
    found.push_back(object.run.seals[at][index_of(part)]);
    bytes += ledger::size_of(object.run.seals[at]);
    return bytes < 2 * protocol::kMaxFeedBytes;
  }));
  return found;
}

Result<std::vector<ledger::SignedUpdate>> Contents::updates() {
  const ledger::SharedSet set = validators();
  const auto all = set->updates_from(0);
  return std::vector(all.begin(), all.end());
}

Result<store::Segment> Contents::segment(store::SegmentIndex index,
                                         const ledger::SegmentHash& hash) {
  return get_segment(*bucket_, index, hash);
}

Result<> Contents::put_updates() {
  const ledger::SharedSet set = validators();
  if (set->version() == 0) return {};
  return put_once(*bucket_, updates_name(set->version()),
                  ledger::encode_updates(set->updates_from(0)))
      .map([](uint32_t) {});
}

Result<> Contents::adopt(const ledger::SharedSet& set) {
  std::unique_lock lock(mutex_);
  if (set->version() > set_->version()) {
    set_ = set;
    recent_.clear();
  }
  const bool has_new_epoch = set_->epoch() > branches_.back().epoch;
  lock.unlock();
  PLEDGER_TRY(put_updates());
  return has_new_epoch ? go_back(UINT64_MAX) : Result<>{};
}

Result<> Contents::go_back(ledger::SealNumber seal) {
  auto end = find_end(seal - 1);
  PLEDGER_TRY(end);
  const std::lock_guard lock(mutex_);
  if (end->number() < end_.number()) {
    spdlog::warn("a recovery has left out archived seals, so the archive goes on from seal {}",
                 end->number());
  }
  end_ = {end->certificate, end->number()};
  branches_.push_back({branches_.back().number + 1, set_->epoch(), end_.number() + 1});
  return {};
}

Result<> Contents::put(const chain::Run& run, bool is_mending) {
  const ledger::SealNumber first = first_of(run);
  const ledger::SealNumber last = first + run.seals.size() - 1;
  for (ledger::SealNumber seal = first; seal <= last;) {
    const auto [branch, most] = place_of(seal);
    SealsName name{branch, seal, std::min(last, most)};
    if (is_mending) {
      const auto others = list(branch, group_of(seal));
      PLEDGER_TRY(others);
      for (const SealsName& other : *others) {
        if (other.first <= name.last && name.first <= other.last)
          name.copy = std::max(name.copy, other.copy + 1);
      }
    }
    const auto seals = std::span(run.seals).subspan(seal - first, name.last + 1 - seal);
    const Bytes content = encode_seals(
        {{seals.begin(), seals.end()}, name.last == last ? run.certificate : std::nullopt});
    const auto copy =
        put_once(*bucket_, name_of({branch, name.first, name.last}), content, name.copy);
    PLEDGER_TRY(copy);
    name.copy = *copy;
    const std::lock_guard lock(mutex_);
    ++writes_;
    if (const auto listed = listings_.find({branch, group_of(seal)}); listed != listings_.end())
      listed->second.push_back(name);
    seal = name.last + 1;
  }
  return {};
}

Result<> Contents::append(const chain::Run& run) {
  PLEDGER_TRY(put(run, /*is_mending=*/false));
  const std::lock_guard lock(mutex_);
  if (run.certificate)
    end_ = {run.certificate, std::max(end_.written, run.certificate->seal.number)};
  return {};
}

Result<> Contents::mend(const chain::Run& run) { return put(run, /*is_mending=*/true); }

}  // namespace pledger::archive
