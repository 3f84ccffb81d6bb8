#include "order/testing/storm.h"

#include <algorithm>

#include "order/testing/cluster.h"

namespace pledger::order::testing {
namespace {

constexpr int kFaults = 30;
constexpr size_t kKinds = 14;

// Small windows make short runs reach the limits.
Config config_for(NodeId voters, uint64_t seed) {
  if (seed % 2 == 0) return {.voters = voters};
  return {.voters = voters, .max_append_bytes = 40, .max_in_flight = 8, .max_uncommitted = 200};
}

class Storm {
 public:
  Storm(NodeId voters, uint64_t seed)
      : voters_(voters), cluster_(config_for(voters, seed), seed), backups_(voters) {
    // A few kinds of fault, met often, go deeper than all kinds met now and then.
    for (size_t count = 2 + random(8); count > 0; --count) favourites_.push_back(random(kKinds));
    change_conditions();
  }

  StormReport run() {
    for (int fault = 0; fault < kFaults; ++fault) {
      strike();
      work(Duration(random(random(2) == 0 ? 20'000 : 900'000)));
    }
    calm();
    StormReport report{cluster_.promises().broken(), cluster_.promises().committed().size()};
    for (const NodeId id : cluster_.all()) report.reads += cluster_.node(id).reads_answered;
    report.terms = cluster_.status(0).term;
    return report;
  }

 private:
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
      if (random(10) == 0) backups_[id] = cluster_.node(id).disk;
      cluster_.run_for(std::min(Duration(random(30'000) + 1), span));
    }
  }

  void strike() {
    const size_t fault = favourites_[random(favourites_.size())];
    switch (fault) {
      case 0:
        return kill(victim());
      case 1:
        return cluster_.restart(victim());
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
      default:
        return mend();
    }
  }

  void kill(NodeId id) {
    cluster_.crash(id);
    for (const NodeId peer : cluster_.all()) {
      if (is_up(peer) && random(4) > 0) cluster_.touch(peer).connection_closed(id, cluster_.now());
    }
  }

  void restart_everyone() {
    for (const NodeId id : cluster_.all()) cluster_.restart(id);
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

  // A disk stays spoiled until its node is trusted again, and only a minority may be at once.
  void spoil_disks() {
    std::erase_if(spoiled_, [&](NodeId id) {
      return is_up(id) && cluster_.status(id).standing == Standing::trusted &&
             !cluster_.node(id).disk.log.hard_state.blank;
    });
    for (const NodeId id : some()) {
      if (!spoiled_.contains(id) && spoiled_.size() == (voters_ - 1U) / 2) continue;
      spoiled_.insert(id);
      random(3) == 0 ? cluster_.wipe(id) : roll_back(id);
    }
  }

  void roll_back(NodeId id) { cluster_.restart(id, backups_[id]); }

  void mend() {
    cluster_.heal();
    for (const NodeId id : cluster_.all()) {
      cluster_.node(id).is_disk_full = false;
      cluster_.start(id);
    }
  }

  void calm() {
    mend();
    cluster_.conditions = {};
    Promises& promises = cluster_.promises();
    promises.require(cluster_.commits_on(cluster_.all(), 10s), "everyone recovers in a calm");
    const auto reads_are_done = [&] {
      return std::ranges::all_of(cluster_.all(),
                                 [&](NodeId id) { return cluster_.node(id).reads.empty(); });
    };
    promises.require(cluster_.run_until(reads_are_done), "every read is confirmed in a calm");
  }

  NodeId voters_;
  Cluster cluster_;
  std::vector<Disk> backups_;
  std::set<NodeId> spoiled_;
  std::vector<size_t> favourites_{kKinds - 1};
};

}  // namespace

StormReport run_storm(NodeId voters, uint64_t seed) { return Storm(voters, seed).run(); }

}  // namespace pledger::order::testing
