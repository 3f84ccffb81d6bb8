#include "order/testing/storm.h"

#include <algorithm>

#include "order/testing/cluster.h"

namespace pledger::order::testing {
namespace {

constexpr int kFaults = 30;
constexpr size_t kKinds = 14;
constexpr size_t kSecondCopy = kKinds;

// Small windows make short runs reach the limits.
Config config_for(NodeId voters, uint64_t seed) {
  if (seed % 2 == 0) return {.voters = voters};
  return {.voters = voters, .max_append_bytes = 40, .max_in_flight = 8, .max_uncommitted = 200};
}

class Storm {
 public:
  Storm(NodeId voters, uint64_t seed, NodeId spares, Copies copies, OldDisks old_disks, Acks acks)
      : voters_(voters + spares),
        next_spare_(voters),
        changes_voters_(spares > 0),
        changes_bound_(old_disks == OldDisks::changing),
        cluster_(config_for(voters, seed), seed, {}, spares),
        sets_{{0, range(0, voters)}} {
    for (const NodeId id : cluster_.all()) backups_.push_back({cluster_.node(id).disk});
    // A few kinds of fault, met often, go deeper than all kinds met now and then.
    for (size_t count = 2 + random(8); count > 0; --count) favourites_.push_back(random(kKinds));
    if (copies == Copies::two) favourites_.insert(favourites_.end(), {kSecondCopy, kSecondCopy, 3});
    change_conditions();
    if (acks == Acks::shared) share_acks();
  }

  StormReport run() {
    for (int fault = 0; fault < kFaults; ++fault) {
      strike();
      work(Duration(random(random(2) == 0 ? 20'000 : 900'000)));
    }
    calm();
    StormReport report{cluster_.promises().broken(), cluster_.promises().committed().size()};
    for (const NodeId id : cluster_.all()) report.reads += cluster_.node(id).reads_answered;
    report.early_commits = cluster_.early_commits();
    report.changes = cluster_.promises().changes();
    report.terms = cluster_.status(cluster_.promises().membership().voters.front()).term;
    return report;
  }

 private:
  struct Backup {
    Disk disk;
    Index commit = 0;  // The disk is sure to have the changes of voters up to here.
  };
  // For each spoiled disk, the index from which it may name any set.
  using Spoiled = std::map<NodeId, Index>;

  // The nodes are in two places, so that some followers hear of one another well before the leader.
  void share_acks() {
    cluster_.extra_delay = [far = random(uint64_t{1} << 62), way = Duration(random(60'000))](
                               NodeId from, NodeId to) {
      return ((far >> from % 62 ^ far >> to % 62) & 1) != 0 ? way : Duration{};
    };
    cluster_.on_logged = [this](NodeId id, Index index) {
      for (const NodeId with : cluster_.all()) {
        if (random(4) > 0) cluster_.touch(id).share_acks(with, index, random(3));
      }
    };
  }

  Nodes kept() const { return cluster_.all_but(destroyed_); }
  void restart(NodeId id) {
    if (std::ranges::count(destroyed_, id) == 0) cluster_.restart(id);
  }
  uint64_t random(uint64_t below) { return cluster_.random(below); }
  NodeId anyone() { return random(voters_); }
  NodeId victim() { return random(2) == 0 ? cluster_.leader().value_or(anyone()) : anyone(); }
  bool is_up(NodeId id) { return cluster_.node(id).core != nullptr; }

  Nodes some() {
    Nodes nodes{victim()};
    for (size_t count = random(voters_ / 2 + 1); count > 0; --count) nodes.push_back(anyone());
    return nodes;
  }

  void work(Duration span) {
    for (const Instant end = cluster_.now() + span; cluster_.now() < end;) {
      const NodeId id = victim();
      if (is_up(id)) {
        cluster_.propose(id);
        if (random(3) == 0) cluster_.read(id);
        if (random(20) == 0) cluster_.compact(id, random(10));
      }
      if (random(10) == 0) back_up(id);
      if (changes_voters_ && random(12) == 0) change_voters();
      if (changes_bound_) random(40) == 0 ? change_bound() : rely_on_higher_bound();
      for (const NodeId copied : copied_) {
        if (cluster_.has_frozen(copied) && random(8) == 0) swap_copies(copied);
      }
      cluster_.run_for(std::min(Duration(random(30'000) + 1), span));
    }
  }

  void strike() {
    const size_t fault = favourites_[random(favourites_.size())];
    switch (fault) {
      case 0:
        return kill(victim());
      case 1:
        return restart(victim());
      case 2:
        return cluster_.pause(victim(), Duration(random(1'500'000)));
      case 3:
        return cluster_.isolate(some());
      case 4:
        return cluster_.cut(some(), random(2) == 0 ? some() : cluster_.all());
      case 5:
        return cluster_.cut(cluster_.all(), some());
      case 6:
        return change_conditions();
      case 7:
        return restart_everyone();
      case 8:
        cluster_.node(victim()).is_disk_full = true;
        return;
      case 9:
      case 10:
        return spoil_disks();
      case 11:
      case 12:
        mend();
        return cluster_.isolate({cluster_.leader().value_or(0)});
      case kSecondCopy:
        return replace_frozen(victim());
      default:
        return mend();
    }
  }

  // Either copy's disk may be old from then on.
  void replace_frozen(NodeId id) {
    forget_mended_disks();
    Spoiled with = spoiled_;
    with[id] = 0;
    if (std::ranges::count(destroyed_, id) > 0 || !is_allowed(with)) return;
    spoiled_ = with;
    copied_.insert(id);
    cluster_.replace_frozen(id);
  }

  // Each copy often has a side of its own.
  void swap_copies(NodeId id) {
    cluster_.swap_copies(id);
    if (random(2) == 0) return;
    cluster_.heal();
    cluster_.isolate(cluster_.all_but([&] {
      Nodes side{id};
      while (side.size() <= voters_ / 2U) side.push_back(anyone());
      return side;
    }()));
  }

  void kill(NodeId id) {
    cluster_.crash(id);
    for (const NodeId peer : cluster_.all()) {
      if (is_up(peer) && random(4) > 0) cluster_.touch(peer).connection_closed(id, cluster_.now());
    }
  }

  void restart_everyone() {
    for (const NodeId id : kept()) cluster_.restart(id);
  }

  void change_conditions() {
    const auto up_to = [&](Duration most) { return Duration(random(2) * random(most.count())); };
    const auto percent = [&](unsigned most) { return unsigned(random(2) * random(most)); };
    cluster_.conditions = {.delay = 100us + up_to(40ms),
                           .jitter = up_to(30ms),
                           .sync = 100us + up_to(100ms),
                           .fetch_bodies = 1ms + up_to(200ms),
                           .fetch_seals = 1ms + up_to(1s),
                           .loss_percent = percent(25),
                           .duplicate_percent = percent(20),
                           .straggler_percent = percent(15)};
  }

  void back_up(NodeId id) {
    const Disk& disk = cluster_.node(id).disk;
    const Promises& promises = cluster_.promises();
    Index commit = disk.log.base.index;
    for (const Entry& entry : disk.log.entries) {
      if (commit == promises.committed().size() || promises.committed()[commit] != entry) break;
      ++commit;
    }
    backups_[id] = {disk, commit};
  }

  // Spoiled disks must be a minority of every set that any of them names, and of all later ones.
  bool is_allowed(const Spoiled& spoiled, const NodeIds& proposed = {}) {
    const auto is_minority_of = [&](const NodeIds& set) {
      const size_t count =
          std::ranges::count_if(set, [&](NodeId id) { return spoiled.contains(id); });
      return set.empty() || count <= (set.size() - 1) / 2;
    };
    Index oldest = cluster_.promises().committed().size();
    for (const auto& [id, index] : spoiled) oldest = std::min(oldest, index);
    const Membership& named = cluster_.promises().membership_at(oldest);
    return is_minority_of(named.voters) && is_minority_of(named.next) && is_minority_of(proposed) &&
           std::all_of(sets_.upper_bound(oldest), sets_.end(),
                       [&](const auto& set) { return is_minority_of(set.second); });
  }

  // A disk stays spoiled until its node is trusted again, or destroyed.
  void forget_mended_disks() {
    std::erase_if(spoiled_, [&](const auto& one) {
      const NodeId id = one.first;
      return !copied_.contains(id) && is_up(id) &&
             cluster_.status(id).standing == Standing::trusted &&
             !cluster_.node(id).disk.log.hard_state.blank;
    });
    std::erase_if(old_, [&](NodeId id) { return !spoiled_.contains(id); });
  }

  void change_bound() {
    forget_mended_disks();
    const std::optional<NodeId> leader = cluster_.leader();
    const NodeId bound = random((voters_ + 1) / 2);
    if (!leader || old_.size() > bound) return;
    cluster_.touch(*leader).set_old_disks(bound);
    most_old_ = std::min(most_old_, bound);
    logged_bound_ = {bound, cluster_.touch(*leader).last()};
  }

  void rely_on_higher_bound() {
    const auto [bound, point] = logged_bound_;
    if (bound <= most_old_) return;
    const size_t holders =
        std::ranges::count_if(cluster_.all(), [&, index = point.index](NodeId id) {
          return is_up(id) && cluster_.status(id).standing == Standing::trusted &&
                 cluster_.node(id).applied >= index && cluster_.node(id).unsynced.empty();
        });
    if (holders > voters_ / 2U + bound - most_old_ &&
        cluster_.promises().point_at(point.index) == point) {
      most_old_ = bound;
    }
  }

  void spoil_disks() {
    forget_mended_disks();
    for (const NodeId id : some()) {
      Spoiled with = spoiled_;
      Index& named_from =
          with.try_emplace(id, cluster_.promises().committed().size()).first->second;
      if (std::ranges::count(destroyed_, id) > 0 || !is_allowed(with)) continue;
      spoiled_ = with;
      named_from = std::min(named_from, backups_[id].commit);
      if (random(3) == 0 || !is_allowed(with) || (!old_.contains(id) && old_.size() >= most_old_)) {
        cluster_.wipe(id);
      } else {
        spoiled_ = with;
        old_.insert(id);
        cluster_.restart(id, backups_[id].disk);
      }
    }
  }

  // Removes some voters, the leader often among them, and adds some spares.
  void change_voters() {
    destroy_some_leaver();
    const std::optional<NodeId> leader = cluster_.leader();
    if (!leader) return;
    NodeIds next = cluster_.status(*leader).membership.voters;
    const NodeId joiners = random(std::min(3, voters_ - next_spare_ + 1));
    for (const NodeId id : range(next_spare_, next_spare_ + joiners)) next.push_back(id);
    for (size_t leavers = random(3); leavers > 0 && next.size() > 2; --leavers)
      std::erase(next, victim());
    forget_mended_disks();
    if (!is_allowed(spoiled_, next) || !cluster_.touch(*leader).change_voters(next, cluster_.now()))
      return;
    sets_.emplace(cluster_.status(*leader).last, next);
    next_spare_ += joiners;
  }

  // The others stay up, and go on acting on whatever they know.
  void destroy_some_leaver() {
    const NodeId id = anyone();
    const Index commit = cluster_.promises().committed().size();
    const bool may_join = id >= next_spare_ ||
                          std::any_of(sets_.upper_bound(commit), sets_.end(), [&](const auto& set) {
                            return std::ranges::binary_search(set.second, id);
                          });
    if (may_join || cluster_.promises().membership().has(id) || random(4) > 0) return;
    kill(id);
    destroyed_.push_back(id);
    spoiled_.erase(id);
  }

  void mend() {
    cluster_.heal();
    for (const NodeId id : kept()) {
      cluster_.node(id).is_disk_full = false;
      cluster_.start(id);
    }
  }

  void calm() {
    for (const NodeId id : copied_) cluster_.destroy_frozen(id);
    mend();
    cluster_.conditions = {};
    Promises& promises = cluster_.promises();
    // A change that was left half done ends first.
    if (changes_voters_) cluster_.run_for(5s);
    const Nodes voters = promises.membership().voters;
    promises.require(cluster_.commits_on(voters, 10s), "everyone recovers in a calm");
    promises.require(!promises.membership().is_joint(), "a change of voters ends in a calm");
    const auto reads_are_done = [&] {
      return std::ranges::all_of(voters,
                                 [&](NodeId id) { return cluster_.node(id).reads.empty(); });
    };
    promises.require(cluster_.run_until(reads_are_done), "every read is confirmed in a calm");
  }

  NodeId voters_;  // With the spares.
  NodeId next_spare_;
  bool changes_voters_;
  bool changes_bound_;
  NodeId most_old_ = Config{}.old_disks;
  std::pair<NodeId, Point> logged_bound_;  // The last that a leader was given, and its log then.
  std::set<NodeId> old_;                   // The spoiled disks that were put back.
  Cluster cluster_;
  std::multimap<Index, NodeIds> sets_;  // Each that was ever proposed, with its place in the log.
  std::vector<Backup> backups_;
  Spoiled spoiled_;
  Nodes destroyed_;
  std::set<NodeId> copied_;
  std::vector<size_t> favourites_{kKinds - 1};
};

}  // namespace

StormReport run_storm(NodeId voters, uint64_t seed, NodeId spares, Copies copies,
                      OldDisks old_disks, Acks acks) {
  return Storm(voters, seed, spares, copies, old_disks, acks).run();
}

}  // namespace pledger::order::testing
