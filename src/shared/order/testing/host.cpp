// What a host does for its core, as the nodes of a test cluster do it.
#include <algorithm>

#include "order/testing/cluster.h"

namespace pledger::order::testing {

// Runs `task` unless the node has crashed by then, and not while it is paused or frozen.
void Cluster::later(NodeId id, Duration delay, Task task) {
  later(id, nodes_[id].nonce, delay, std::move(task));
}

void Cluster::later(NodeId id, Nonce start, Duration delay, Task task) {
  loop_.after(delay, [this, id, start, task = std::move(task)]() mutable {
    if (has_frozen(id) && frozen_.at(id).core && frozen_.at(id).nonce == start) {
      return later(id, start, 20ms, std::move(task));
    }
    const Node& node = nodes_[id];
    if (!node.core || node.nonce != start) return;
    if (node.paused_until > now()) return later(id, node.paused_until - now(), std::move(task));
    task();
  });
}

Core& Cluster::touch(NodeId id) {
  if (!std::exchange(nodes_[id].is_drain_due, true)) later(id, {}, [this, id] { drain(id); });
  return *nodes_[id].core;
}

void Cluster::drain(NodeId id) {
  Node& node = nodes_[id];
  node.is_drain_due = false;
  Output output = node.core->drain(now());
  if (node.core->leader() == id) {
    promises_.on_leading(id, node.nonce, node.core->term());
    for (const NodeId voter : node.core->membership().all()) {
      promises_.require(
          node.core->newest_start(voter) != 0 || !promises_.has_rejoined(voter, node.applied),
          "a leader knows a start of every voter that has rejoined");
    }
    const NodeIds& next = node.core->membership().next;
    if (!next.empty() && next != voter_sets_.back()) voter_sets_.push_back(next);
  }
  if (output.write) {
    for (size_t at = 0; on_logged && at < output.write->entries.size(); ++at)
      on_logged(id, output.write->first + at);
    node.unsynced.push_back(std::move(*output.write));
    later(id, conditions.sync + (extra_sync ? extra_sync(id) : 0ms), [this, id] { sync(id); });
  }
  for (Outgoing& outgoing : output.messages) send(id, std::move(outgoing));
  for (const Committed& committed : output.committed) {
    early_commits_ +=
        committed.point.index > promises_.committed().size() && node.core->leader() != id;
    promises_.on_committed(committed, std::exchange(node.applied, committed.point.index));
  }
  if (output.read) answer_reads(id, *output.read);
  if (output.waiting_for_bodies && !std::exchange(node.is_fetching_bodies, true)) {
    later(id, conditions.fetch_bodies, [this, id] { fetch_bodies(id); });
  }
  if (output.fetch_seals && !std::exchange(node.is_fetching_seals, true)) {
    later(id, conditions.fetch_seals, [this, id] { fetch_seals(id); });
  }
  promises_.require(output.wake_at > now(), "a drain leaves nothing due");
  if (node.wake_at <= now() || output.wake_at < node.wake_at) {
    node.wake_at = output.wake_at;
    later(id, output.wake_at - now(), [this, id] {
      if (nodes_[id].wake_at <= now()) touch(id);
    });
  }
}

void Cluster::send(NodeId from, Outgoing outgoing) {
  ++messages_sent_;
  if ((filter && !filter(from, outgoing)) || cuts_.contains({from, outgoing.to})) return;
  if (random(100) < conditions.loss_percent) return;
  const int copies = random(100) < conditions.duplicate_percent ? 2 : 1;
  for (int copy = 0; copy < copies; ++copy) {
    const Duration spread = random(100) < conditions.straggler_percent ? 2s : conditions.jitter;
    // It reaches whichever start of the receiver is running when it arrives.
    const Duration extra = extra_delay ? extra_delay(from, outgoing.to) : 0ms;
    loop_.after(conditions.delay + extra + Duration(random(spread.count() + 1)),
                [=, this]() mutable {
                  const NodeId to = outgoing.to;
                  later(to, {}, [this, from, to, message = std::move(outgoing.message)]() mutable {
                    touch(to).receive(from, std::move(message), now());
                  });
                });
  }
}

void Cluster::sync(NodeId id) {
  Node& node = nodes_[id];
  if (node.is_disk_full) {
    touch(id).write_failed();
    return later(id, 100ms, [this, id] { sync(id); });
  }
  touch(id).synced(node.unsynced.front().sequence, now());
  save_oldest_write(id);
}

void Cluster::save_oldest_write(NodeId id) {
  Node& node = nodes_[id];
  const Write& write = node.unsynced.front();
  for (const Entry& entry : write.entries) {
    const auto* command = std::get_if<Command>(&entry.payload);
    promises_.require(command == nullptr || node.disk.bodies.contains(command->bytes),
                      "bodies reach a disk before their entry");
  }
  apply(write, node.disk.log);
  promises_.on_durable(id, write);
  node.unsynced.pop_front();
}

Nodes Cluster::sources(NodeId id) const {
  Nodes peers = all_but({id});
  std::erase_if(peers, [&](NodeId peer) {
    return !nodes_[peer].core || cuts_.contains({id, peer}) || cuts_.contains({peer, id});
  });
  return peers;
}

void Cluster::fetch_bodies(NodeId id) {
  Node& node = nodes_[id];
  node.is_fetching_bodies = false;
  const Nodes peers = sources(id);
  for (const Bytes& body : node.core->missing(64)) {
    const auto has_it = [&](NodeId peer) { return nodes_[peer].disk.bodies.contains(body); };
    if (std::ranges::any_of(peers, has_it)) node.disk.bodies.insert(body);
  }
  touch(id).bodies_arrived();
}

void Cluster::fetch_seals(NodeId id) {
  Node& node = nodes_[id];
  node.is_fetching_seals = false;
  for (const NodeId peer : sources(id)) {
    if (nodes_[peer].disk.sealed <= node.applied) continue;
    node.applied = node.disk.sealed = nodes_[peer].disk.sealed;
    restore(id);
  }
}

void Cluster::restore(NodeId id) {
  const Index sealed = nodes_[id].applied;
  touch(id).restore(promises_.point_at(sealed), promises_.roll_at(sealed));
}

void Cluster::answer_reads(NodeId id, ConfirmedRead read) {
  Node& node = nodes_[id];
  while (!node.reads.empty() && node.reads.begin()->first <= read.through) {
    promises_.require(read.index >= node.reads.begin()->second, "a read sees earlier commits");
    node.reads.erase(node.reads.begin());
    ++node.reads_answered;
  }
}

}  // namespace pledger::order::testing
