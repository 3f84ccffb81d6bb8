// The faults and requests of a test cluster. Its nodes' own work is in host.cpp.
#include "order/testing/cluster.h"

#include <algorithm>
#include <numeric>

#include "base/codec.h"

namespace pledger::order::testing {

Nodes range(NodeId first, NodeId end) {
  Nodes nodes(end - first);
  std::iota(nodes.begin(), nodes.end(), first);
  return nodes;
}

Cluster::Cluster(const Config& config, uint64_t seed, const Conditions& given, NodeId spares)
    : conditions(given),
      config_(config),
      random_(seed),
      promises_(config.voters),
      voter_sets_{range(0, config.voters)},
      nodes_(config.voters + spares) {
  for (const NodeId id : all()) keys_.emplace_back(id, voter_sets_);
  for (const NodeId id : range(config.voters, nodes_.size()))
    nodes_[id].disk.log.hard_state.blank = true;
  for (const NodeId id : all()) start(id);
}

Nodes Cluster::all_but(const Nodes& nodes) const {
  Nodes rest = all();
  for (const NodeId id : nodes) std::erase(rest, id);
  return rest;
}

void Cluster::start(NodeId id) {
  Node& node = nodes_[id];
  if (node.core) return;
  node = {.disk = std::move(node.disk), .nonce = random_(), .is_disk_full = node.is_disk_full};
  Config config = config_;
  config.self = id;
  const auto holds = [&node](ByteView body) { return node.disk.bodies.contains(to_bytes(body)); };
  node.core = std::make_unique<Core>(config, node.disk.log, node.nonce, keys_[id], holds, now());
  node.applied = node.disk.sealed;
  touch(id).set_learners(range(config_.voters, nodes_.size()));
  restore(id);
}

void Cluster::crash(NodeId id) {
  Node& node = nodes_[id];
  if (!node.core) return;
  const size_t survivors = node.is_disk_full ? 0 : random(node.unsynced.size() + 1);
  for (size_t count = 0; count < survivors; ++count) save_oldest_write(id);
  node.core.reset();
  node.nonce = 0;
}

void Cluster::restart(NodeId id, std::optional<Disk> disk) {
  crash(id);
  if (disk) nodes_[id].disk = std::move(*disk);
  start(id);
}

void Cluster::wipe(NodeId id) { restart(id, Disk{.log = {.hard_state = {.blank = true}}}); }

void Cluster::replace_frozen(NodeId id) {
  frozen_[id] = std::exchange(nodes_[id], {});
  wipe(id);
}

void Cluster::swap_copies(NodeId id) { std::swap(nodes_[id], frozen_.at(id)); }

void Cluster::pause(NodeId id, Duration span) { nodes_[id].paused_until = now() + span; }

void Cluster::cut(const Nodes& from, const Nodes& to) {
  for (const NodeId sender : from) {
    for (const NodeId receiver : to) cuts_.emplace(sender, receiver);
  }
}

void Cluster::isolate(const Nodes& side) {
  cut(side, all_but(side));
  cut(all_but(side), side);
}

std::optional<Bytes> Cluster::propose(NodeId id) {
  Bytes command = encode(++commands_);
  nodes_[id].disk.bodies.insert(command);
  if (!touch(id).propose(command)) return std::nullopt;
  return command;
}

void Cluster::read(NodeId id) { nodes_[id].reads[touch(id).read()] = promises_.committed().size(); }

void Cluster::compact(NodeId id, Index kept) {
  Node& node = nodes_[id];
  node.disk.sealed = node.applied;
  touch(id).compact(node.applied - std::min(kept, node.applied));
}

std::optional<NodeId> Cluster::leader() const {
  std::optional<NodeId> newest;
  for (const NodeId id : all()) {
    const auto& core = nodes_[id].core;
    if (!core || core->leader() != id || nodes_[id].paused_until > now()) continue;
    if (!newest || core->term() > nodes_[*newest].core->term()) newest = id;
  }
  return newest;
}

bool Cluster::has_committed(const Bytes& command) const {
  return std::ranges::count(promises_.committed(), Payload(Command{command}), &Entry::payload) > 0;
}

bool Cluster::commits_on(const Nodes& nodes, Duration limit) {
  std::optional<Bytes> command;
  Term term = 0;
  Index index = 0;
  const auto is_done = [&](NodeId id) {
    return nodes_[id].applied >= index && nodes_[id].core->available(now());
  };
  for (const Instant deadline = now() + limit; now() < deadline; run_for(1ms)) {
    if (command && std::ranges::all_of(nodes, is_done) && has_committed(*command)) return true;
    const auto id = leader();
    if (!id || (command && status(*id).term == term)) continue;
    command = propose(*id);
    term = status(*id).term;
    index = status(*id).last;
  }
  return false;
}

}  // namespace pledger::order::testing
