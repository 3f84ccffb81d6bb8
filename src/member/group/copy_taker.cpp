#include <spdlog/spdlog.h>

#include <algorithm>

#include "group/copies.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

// A part grows while the link is quick, since each costs a round trip.
constexpr size_t kLeastPartBytes = 512 << 10;
constexpr size_t kMostPartBytes = 4 << 20;
constexpr Duration kQuickPart = 500ms;
// Together their parts fill under half of what a link may have queued.
constexpr size_t kSideStoresAtOnce = 28;
// On a slow link their parts shrink, until all of them together take a second or two.
constexpr size_t kLeastSidePartBytes = 16 << 10;
constexpr size_t kFirstSidePartBytes = 64 << 10;
constexpr Duration kQuickSidePart = 1s;
constexpr Duration kAskAgain = 250ms;
constexpr Duration kAskAgainForSideStore = 1s;  // Its giver answers unasked once it has a copy.
constexpr Duration kLongestPart = 8s;           // The giver may be sending something else.
constexpr Duration kAskAnother = 5s;
constexpr Duration kLongestMaking = 2min;
constexpr Duration kRestAfterRefusals = 5s;

Result<> write_part(StoreFiles& files, store::FileSystem& folder, const CopyPart& part) {
  const auto file = folder.open(copy_taken(part.store),
                                part.offset == 0 ? store::Open::create : store::Open::update);
  PLEDGER_TRY(file);
  PLEDGER_TRY((*file)->write(part.offset, part.bytes));
  PLEDGER_TRY((*file)->sync());
  return part.offset + part.bytes.size() == part.size ? files.check_copy_taken() : Result<>{};
}

NodeId next_after(NodeId member, NodeId self) {
  const NodeId next = (member + 1) % kMembers;
  return next == self ? (next + 1) % kMembers : next;
}

}  // namespace

CopyTaker::CopyTaker(CopyPorts ports, NodeId self)
    : ports_(std::move(ports)),
      self_(self),
      fetches_{{kMainStore, {next_after(self, self), kAskAgain}}},
      giver_of_sides_(next_after(self, self)),
      first_part_bytes_(kFirstSidePartBytes),
      alarm_(ports_.loop, [this] { on_silence(); }) {}

void CopyTaker::need(order::Index index, std::optional<NodeId> leader) {
  const bool was_needed = is_needed();
  // A new leader may need less than the last one did. It may also be unable to give more until this
  // member helps it to commit.
  needed_ = index;
  if (was_needed || !is_needed()) return;
  spdlog::info("this member's store is too far behind, so it asks for a copy");
  turn_to(leader);
}

// The last leader may be dead, and only a member that gives a copy keeps the log that follows it.
// It asks in a later task, since a replica that is being opened has no links yet.
// Side stores come from the other follower, if that has them, which spares the leader's disk.
void CopyTaker::turn_to(std::optional<NodeId> leader) {
  Fetch& fetch = fetches_.at(kMainStore);
  if (leader && leader != self_) {
    fetch.giver = *leader;
    giver_of_sides_ = next_after(*leader, self_);
  }
  fetch.heard_at = ports_.loop.now();
  ports_.loop.post(lifetime_.guard([this] { ask(kMainStore); }));
}

void CopyTaker::fetch_side_stores() {
  SideStores& sides = ports_.applier.sides();
  const Instant now = ports_.loop.now();
  std::erase_if(resting_until_, [now](const auto& rest) { return rest.second <= now; });
  // They take turns, so that those which nobody gives keep no other waiting.
  const std::set<StoreId>& lacked = sides.lacked();
  auto next = lacked.upper_bound(last_begun_);
  for (size_t left = lacked.size(); left > 0 && fetches_.size() <= kSideStoresAtOnce; --left) {
    if (next == lacked.end()) next = lacked.begin();
    const StoreId store = *next++;
    if (fetches_.contains(store) || resting_until_.contains(store) || least_reach(store) == 0)
      continue;
    fetches_[store] = {giver_of_sides_, kAskAgainForSideStore, now, now};
    fetches_[store].part_bytes = first_part_bytes_;
    last_begun_ = store;
    sides.set_is_fetched(store, true);
    ask(store);
  }
  if (!sides.lacked().empty()) alarm_.ring_by(now + kAskAgainForSideStore);
}

order::Index CopyTaker::least_reach(StoreId store) const {
  if (store != kMainStore) return ports_.applier.sides().needed_by(store);
  if (!is_needed() || ports_.applier.is_adopting()) return 0;
  // With no log and no open store this is 0, since only a leader can say which copy would do.
  return std::max(needed_, ports_.applier.applied().index);
}

void CopyTaker::ask(StoreId store) {
  if (store == kMainStore && !is_needed()) return;
  Fetch& fetch = fetches_.at(store);
  alarm_.ring_by(ports_.loop.now() + fetch.patience);
  if (fetch.is_writing || least_reach(store) == 0) return;
  fetch.asked_at = ports_.loop.now();
  const size_t share = kSideStoresAtOnce * kLeastPartBytes / fetches_.size();
  fetch.part_bytes = std::max(store == kMainStore ? kLeastPartBytes : kLeastSidePartBytes,
                              std::min({fetch.part_bytes, share, kMostPartBytes}));
  ports_.send(fetch.giver, CopyWanted{least_reach(store), fetch.copy, fetch.offset, store,
                                      static_cast<uint32_t>(fetch.part_bytes)});
}

void CopyTaker::on_silence() {
  const Instant now = ports_.loop.now();
  for (auto next = fetches_.begin(); next != fetches_.end();) {
    const auto& [store, fetch] = *next++;
    const bool is_side = store != kMainStore;
    const Instant due = std::max(fetch.heard_at, fetch.asked_at) + fetch.patience;
    if (is_side && fetch.is_writing) continue;
    if (is_side && least_reach(store) == 0) {
      finish(store);
    } else if (now - fetch.heard_at >= kAskAnother) {
      turn_to_other(store);
    } else {
      now >= due ? ask(store) : alarm_.ring_by(due);
    }
  }
  fetch_side_stores();
}

// A member that is only cut off hears no refusal, and so gives up on no store.
void CopyTaker::turn_to_other(StoreId store) {
  Fetch& fetch = fetches_.at(store);
  fetch.giver = next_after(fetch.giver, self_);
  fetch.turned_at = fetch.heard_at = ports_.loop.now();
  if (store == kMainStore || ++fetch.turns < kMembers - 1) return ask(store);
  resting_until_[store] = ports_.loop.now() + kRestAfterRefusals;
  SideStores& sides = ports_.applier.sides();
  if (fetch.is_unusable) {
    sides.note_answers(store, Answers::unusable);
  } else if (fetch.lacked_too > 0) {
    sides.note_answers(store, fetch.lacked_too == 1 ? Answers::one_lacks : Answers::both_lack);
  }
  finish(store);
}

void CopyTaker::finish(StoreId store) {
  ports_.applier.sides().set_is_fetched(store, false);
  fetches_.erase(store);
}

void CopyTaker::on_notice(NodeId giver, const CopyNotice& notice) {
  const auto found = fetches_.find(notice.store);
  if (found == fetches_.end() || found->second.giver != giver || found->second.is_writing) return;
  Fetch& fetch = found->second;
  if (notice.kind != CopyNotice::Kind::being_made) {
    notice.kind == CopyNotice::Kind::lacked_too ? void(++fetch.lacked_too)
                                                : void(fetch.is_unusable = true);
    turn_to_other(notice.store);
    fetch_side_stores();
  } else if (ports_.loop.now() < fetch.turned_at + kLongestMaking) {
    ports_.applier.sides().note_answers(notice.store, Answers::one_gives);
    fetch.heard_at = ports_.loop.now();
  }
}

void CopyTaker::receiving_from(NodeId peer) {
  const Instant now = ports_.loop.now();
  for (auto& [store, fetch] : fetches_) {
    // Padding comes also from a giver that can make no copy.
    if (store != kMainStore && now >= fetch.turned_at + kLongestMaking) continue;
    if (peer == fetch.giver && now < fetch.asked_at + kLongestPart) fetch.heard_at = now;
  }
}

void CopyTaker::on_part(NodeId giver, CopyPart part) {
  const StoreId store = part.store;
  if (store != kMainStore) receiving_from(giver);
  const auto found = fetches_.find(store);
  if (found == fetches_.end()) return;
  Fetch& fetch = found->second;
  const uint64_t expected = part.copy == fetch.copy ? fetch.offset : 0;
  if (giver != fetch.giver || part.offset != expected || least_reach(store) == 0 ||
      part.reaches < least_reach(store) || fetch.is_writing) {
    return;
  }
  const Duration took = ports_.loop.now() - fetch.asked_at;
  if (store == kMainStore) {
    fetch.part_bytes = took < kQuickPart ? 2 * fetch.part_bytes : fetch.part_bytes / 2;
    fetch.patience = std::clamp(2 * took, kAskAgain, kAskAgainForSideStore);
  } else {
    if (took < kQuickSidePart) fetch.part_bytes *= 2;
    if (took > 2 * kQuickSidePart) fetch.part_bytes /= 2;
    first_part_bytes_ = std::min(fetch.part_bytes, kLeastPartBytes);
    if (fetch.turns > 0) giver_of_sides_ = giver;
  }
  fetch.heard_at = fetch.turned_at = ports_.loop.now();
  fetch.turns = fetch.lacked_too = 0;
  fetch.is_unusable = false;
  ports_.applier.sides().note_answers(store, Answers::one_gives);
  fetch.is_writing = true;
  fetch.copy = part.copy;
  const CopyPart without_bytes{part.copy, part.reaches, part.size, part.offset};
  auto done = std::bind_front(&CopyTaker::on_written, this, store, without_bytes,
                              part.offset + part.bytes.size());
  offload(
      ports_.threads_for(store), ports_.loop,
      [files = ports_.files_of(store), &folder = ports_.disk.folder(), part = std::move(part)] {
        return write_part(*files, folder, part);
      },
      lifetime_.guard(std::move(done)));
}

void CopyTaker::on_written(StoreId store, const CopyPart& part, uint64_t end,
                           const Result<>& written) {
  Fetch& fetch = fetches_.at(store);
  fetch.is_writing = false;
  fetch.offset = written && end < part.size ? end : 0;
  alarm_.ring_by(ports_.loop.now() + fetch.patience);
  if (!written) return spdlog::error("cannot save a copy: {}", written.error().message);
  fetch.heard_at = ports_.loop.now();
  Applier& applier = ports_.applier;
  if (end < part.size) return ask(store);
  if (store == kMainStore) {
    if (applier.is_damaged() ? part.reaches >= applier.applied().index
                             : part.reaches > applier.received()) {
      applier.adopt_copy();
    }
    return ask(store);
  }
  ports_.send(fetch.giver, CopyNotice{store, CopyNotice::Kind::taken});
  if (least_reach(store) != 0 && part.reaches >= least_reach(store))
    applier.sides().adopt_copy(store);
  finish(store);
  fetch_side_stores();
}

}  // namespace pledger::group
