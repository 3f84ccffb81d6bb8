#include "model.h"

#include <algorithm>
#include <bit>

namespace pledger::model {
namespace {

bool has(Nodes nodes, size_t id) { return ((nodes >> id) & 1) != 0; }

size_t count_nodes(const Bounds& bounds) {
  return std::bit_width(unsigned{std::ranges::max(bounds.sets)});
}

// Those who support something, by how far their disks can be believed.
struct Supporters {
  Nodes all = 0;
  Nodes trusted = 0;
  Nodes blank = 0;

  void add(size_t id, Standing standing) {
    all |= 1 << id;
    if (standing == Standing::trusted) trusted |= 1 << id;
    if (standing == Standing::blank) blank |= 1 << id;
  }

  bool are_a_quorum_of(Nodes voters, int old_disks) const {
    const auto among = [&](Nodes some) { return std::popcount(unsigned{some} & voters); };
    const int n = among(voters);
    const int majority = n / 2 + 1;
    const int doubtful = std::max(std::min((n - 1) / 2, old_disks + among(blank)), among(blank));
    return among(trusted) >= majority ||
           (among(all) >= majority && among(all) - doubtful > n - majority);
  }
};

class Steps {
 public:
  Steps(const Bounds& bounds, const State& state, const std::function<void(const State&)>& visit)
      : bounds_(bounds), now_(state), visit_(visit), nodes_(count_nodes(bounds)) {}

  void take_all() const {
    for (size_t id = 0; id < nodes_; ++id) {
      if (!bounds_.has_late_faults || has_changed()) {
        restart(id);
        campaign(id);
      }
      if (!now_.nodes[id].leads) continue;
      change_voters(id);
      change_bound(id);
      rely_on_higher_bound(id);
      commit(id);
      for (size_t follower = 0; follower < nodes_; ++follower) replicate(id, follower);
    }
  }

 private:
  const Entry& at(Log log) const { return now_.entries[log]; }
  bool has_changed() const { return at(now_.committed).phase == 2 * (bounds_.sets.size() - 1); }

  bool holds(Log log, Log entry) const {
    while (at(log).index > at(entry).index) log = at(log).parent;
    return log == entry;
  }

  bool is_quorum(const Supporters& supporters, Log log) const {
    const size_t phase = at(log).phase;
    return supporters.are_a_quorum_of(bounds_.sets[phase / 2], at(log).old_disks) &&
           supporters.are_a_quorum_of(bounds_.sets[(phase + 1) / 2], at(log).old_disks);
  }

  bool append(State& next, size_t leader, uint8_t phase, uint8_t rejoin) const {
    if (next.appended == bounds_.entries) return false;
    Node& node = next.nodes[leader];
    next.entries[++next.appended] = {node.log,  uint8_t(next.entries[node.log].index + 1),
                                     node.term, phase,
                                     rejoin,    next.entries[node.log].old_disks};
    node.log = next.appended;
    return true;
  }

  static void stand_down(Node& node) {
    node.leads = false;
    node.commit = 0;
    node.acks = {};
  }

  bool may_lose_disk(size_t id) const {
    Nodes old = 1 << id;
    for (size_t other = 0; other < nodes_; ++other)
      old |= Nodes{now_.nodes[other].has_old_disk} << other;
    const auto is_minority = [&](Nodes set) {
      return 2 * std::popcount(unsigned{old} & set) < std::popcount(set);
    };
    return bounds_.counts_old_disks_in_last_set && has_changed()
               ? is_minority(bounds_.sets.back())
               : std::ranges::all_of(bounds_.sets, is_minority);
  }

  static size_t count_old_disks(const State& state) {
    return std::ranges::count_if(state.nodes, [](const Node& node) {
      return node.has_old_disk && node.standing != Standing::blank;
    });
  }

  void restart(size_t id) const {
    if (now_.restarts == bounds_.restarts) return;
    State next = now_;
    Node& node = next.nodes[id];
    stand_down(node);
    node.start = ++next.restarts;
    node.standing = std::max(node.standing, Standing::recovering);
    visit_(next);
    if (!may_lose_disk(id)) return;
    node.has_old_disk = true;
    for (Log log = 0; log <= now_.appended; ++log) {
      if (at(log).term > now_.nodes[id].term) continue;
      node = {at(log).term, log, Standing::recovering, node.start, true};
      if (count_old_disks(next) <= now_.most_old_disks) visit_(next);
    }
    node = {0, 0, Standing::blank, node.start, true};
    visit_(next);
  }

  void campaign(size_t id) const {
    const auto rank_of = [&](size_t one) {
      const Entry& last = at(now_.nodes[one].log);
      return std::pair(last.term, last.index);
    };
    for (unsigned term = now_.nodes[id].term + 1; term <= bounds_.terms; ++term) {
      Nodes willing = 0;
      for (size_t voter = 0; voter < nodes_; ++voter) {
        if (now_.nodes[voter].term < term && rank_of(voter) <= rank_of(id)) willing |= 1 << voter;
      }
      for (Nodes voters = willing; voters != 0; voters = (voters - 1) & willing) {
        if (has(voters, id)) elect(id, term, voters);
      }
    }
  }

  void elect(size_t id, uint8_t term, Nodes voters) const {
    Supporters supporters;
    for (size_t voter = 0; voter < nodes_; ++voter) {
      if (has(voters, voter)) supporters.add(voter, now_.nodes[voter].standing);
    }
    const Log log = now_.nodes[id].log;
    if (!is_quorum(supporters, log)) return;
    State next = now_;
    for (size_t voter = 0; voter < nodes_; ++voter) {
      if (!has(voters, voter)) continue;
      stand_down(next.nodes[voter]);
      next.nodes[voter].term = term;
    }
    next.nodes[id].leads = true;
    next.has_lost_a_commit = !holds(log, now_.committed);
    if (append(next, id, at(log).phase, 0) || next.has_lost_a_commit) visit_(next);
  }

  bool has_enough_witnesses(const Node& leader) const {
    Log first = leader.commit;
    const uint8_t phase = at(first).phase;
    while (at(at(first).parent).phase == phase && at(at(first).parent).term == leader.term)
      first = at(first).parent;
    const Nodes before = bounds_.sets[phase / 2];
    const Nodes after = bounds_.sets[phase / 2 + 1];
    int witnesses = 0;
    for (size_t one = 0; one < nodes_; ++one) {
      const Ack& ack = leader.acks[one];
      const bool has_it = ack.standing == Standing::trusted && ack.to > at(first).index;
      witnesses += has(before, one) && (has_it || !has(after, one));
    }
    const auto borne_by = [&](Nodes set) {
      return std::min<int>((std::popcount(set) - 1) / 2, at(leader.log).old_disks);
    };
    return witnesses == std::popcount(before) ||
           witnesses > std::popcount(before) / 2 + borne_by(after) - borne_by(before);
  }

  void change_voters(size_t id) const {
    const Node& leader = now_.nodes[id];
    const uint8_t phase = at(leader.log).phase;
    const bool is_settled =
        at(leader.commit).term == leader.term && at(leader.commit).phase == phase;
    if (!is_settled || phase == 2 * (bounds_.sets.size() - 1)) return;
    if (phase % 2 == 1 && !bounds_.ends_change_at_commit && !has_enough_witnesses(leader)) return;
    State next = now_;
    if (append(next, id, phase + (bounds_.changes_in_one_entry ? 2 : 1), 0)) visit_(next);
  }

  void change_bound(size_t id) const {
    const Entry& last = at(now_.nodes[id].log);
    const uint8_t later = bounds_.later_old_disks.value_or(last.old_disks);
    State next = now_;
    if (later == last.old_disks || count_old_disks(now_) > later ||
        !append(next, id, last.phase, 0)) {
      return;
    }
    next.entries[next.appended].old_disks = later;
    next.most_old_disks = std::min(next.most_old_disks, later);
    visit_(next);
  }

  void rely_on_higher_bound(size_t id) const {
    const Node& leader = now_.nodes[id];
    const Entry& committed = at(leader.commit);
    if (committed.old_disks <= now_.most_old_disks ||
        committed.old_disks != bounds_.later_old_disks) {
      return;
    }
    const auto has_enough_holders = [&](Nodes voters) {
      int holders = 0;
      for (size_t one = 0; one < nodes_; ++one) {
        const Ack& ack = leader.acks[one];
        holders +=
            has(voters, one) && ack.standing == Standing::trusted && ack.to > committed.index;
      }
      return holders > std::popcount(voters) / 2 + committed.old_disks - now_.most_old_disks;
    };
    if (!bounds_.raises_at_commit && !std::ranges::all_of(bounds_.sets, has_enough_holders)) return;
    State next = now_;
    next.most_old_disks = committed.old_disks;
    visit_(next);
  }

  void commit(size_t id) const {
    const Node& leader = now_.nodes[id];
    for (Log entry = leader.log; entry != leader.commit && at(entry).term == leader.term;
         entry = at(entry).parent) {
      Supporters supporters;
      for (size_t one = 0; one < nodes_; ++one) {
        const Ack& ack = leader.acks[one];
        if (ack.from <= at(entry).index && at(entry).index < ack.to)
          supporters.add(one, ack.standing);
      }
      if (!is_quorum(supporters, leader.log) || at(entry).old_disks != at(leader.log).old_disks)
        continue;
      State next = now_;
      next.nodes[id].commit = entry;
      if (holds(entry, now_.committed)) next.committed = entry;
      next.has_lost_a_commit = !holds(next.committed, entry);
      return visit_(next);
    }
  }

  // The leader is its own follower too. It logs a rejoin first if the follower needs one.
  void replicate(size_t id, size_t to) const {
    const Node& leader = now_.nodes[id];
    const Node& follower = now_.nodes[to];
    if (follower.term > leader.term) return;
    Log rejoin = follower.start == 0 ? 0 : leader.log;
    while (rejoin != 0 && at(rejoin).rejoin != follower.start) rejoin = at(rejoin).parent;
    if (State next = now_; follower.start != 0 && rejoin == 0) {
      if (append(next, id, at(leader.log).phase, follower.start)) visit_(next);
      return;
    }
    for (Log sent = leader.log;; sent = at(sent).parent) {
      State next = now_;
      Node& node = next.nodes[to];
      if (to != id) stand_down(node);
      node.term = leader.term;
      const bool had_it = holds(follower.log, sent);
      if (!had_it) node.log = sent;
      if (holds(leader.commit, rejoin) && holds(sent, rejoin)) {
        node.standing = Standing::trusted;
        node.start = 0;
        node.has_old_disk = false;
      }
      const uint8_t from = node.start == 0 ? 0 : at(rejoin).index;
      next.nodes[id].acks[to] = {uint8_t(at(sent).index + 1), from, node.standing};
      visit_(next);
      if (had_it) return;
    }
  }

  const Bounds& bounds_;
  const State& now_;
  const std::function<void(const State&)>& visit_;
  const size_t nodes_;
};

}  // namespace

State first_state(const Bounds& bounds) {
  State state;
  state.entries[0].term = 1;
  state.entries[0].old_disks = state.most_old_disks = bounds.old_disks;
  for (size_t id = 0; id < count_nodes(bounds); ++id) {
    state.nodes[id].term = 1;
    state.nodes[0].acks[id].to = 1;
  }
  state.nodes[0].leads = true;
  return state;
}

void for_each_successor(const Bounds& bounds, const State& state,
                        const std::function<void(const State&)>& visit) {
  Steps(bounds, state, visit).take_all();
}

}  // namespace pledger::model
