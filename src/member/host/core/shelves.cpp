#include "host/core/shelves.h"

namespace pledger::host {
namespace {

using wallet::NodeId;
using wallet::ordered_key;

constexpr std::string_view kStops = "mail.stops.1";      // By seal: its hash.
constexpr std::string_view kNodes = "mail.nodes.1";      // By end, and then level.
constexpr std::string_view kParcels = "mail.parcels.1";  // By seal, and then member.
// The same keys the other way round, with no values. So the large rows are only ever appended.
constexpr std::string_view kIndex = "mail.index.1";

Bytes node_key(const NodeId& node) { return ordered_key(node.end(), node.level); }

struct IndexKey {
  notes::Address member;
  uint64_t big_endian_seal = 0;
};

Bytes index_key(const notes::Address& member, ledger::SealNumber seal) {
  return encode(IndexKey{member, __builtin_bswap64(seal)});
}

}  // namespace

Shelves::Filing::Filing(SharedSeal from, ledger::Position last_stop)
    : last_(std::move(from)), last_stop_(last_stop), written_to_(last_ ? last_->header.end : 0) {}

// Nobody has a leaf before seals that were skipped, so nothing leads across those.
void Shelves::Filing::add_seal(const SharedSeal& seal) {
  const SharedSeal& before = seal->skipped_through ? seal->skipped_through : last_;
  if (before && seal->tree.first() > before->header.end)
    add_nodes(wallet::late_nodes_in_gap(before->tree, seal->tree.first()));
  add_nodes(wallet::late_nodes_in(seal->tree));
  last_ = seal;
}

void Shelves::Filing::add_nodes(const Bridge& nodes) {
  for (const wallet::LateNode& node : nodes) {
    const ledger::Position first_leaf_served = node.id.sibling().begin();
    if (first_leaf_served < last_stop_) nodes_.push_back(node);
    if (first_leaf_served < written_to_) bridge_.push_back(node);
  }
}

void Shelves::Filing::add_stop() {
  stops_[last_->header.number] = ledger::hash_of(last_->header);
  last_stop_ = last_->header.end;
}

void Shelves::Filing::add_parcel(const notes::Address& member, const Parcel& parcel) {
  add_stop();
  parcels_[last_->header.number][member] = encode(parcel);
}

Bridge Shelves::Filing::write_to(Shelves& shelves) {
  wallet::Store& store = shelves.store_;
  for (const auto& [id, hash] : std::exchange(nodes_, {}))
    store.put(kNodes, node_key(id), encode(hash));
  for (const auto& [seal, stop] : std::exchange(stops_, {}))
    store.put(kStops, ordered_key(seal), encode(stop));
  for (auto& [seal, parcels] : std::exchange(parcels_, {})) {
    for (auto& [member, parcel] : parcels) {
      store.put(kParcels, ordered_key(seal, member), std::move(parcel));
      store.put(kIndex, index_key(member, seal), {});
    }
  }
  written_to_ = last_->header.end;
  return std::exchange(bridge_, {});
}

Result<std::optional<ledger::SealHash>> Shelves::stop_at(ledger::SealNumber seal) const {
  return store_.get_as<ledger::SealHash>(kStops, ordered_key(seal));
}

Result<std::optional<ledger::TreeHash>> Shelves::node(const NodeId& id) const {
  constexpr size_t kMostKnown = 20'000;
  const std::pair<ledger::Position, size_t> place(id.end(), id.level);
  if (const auto known = known_nodes_.find(place); known != known_nodes_.end())
    return known->second;
  auto hash = store_.get_as<ledger::TreeHash>(kNodes, node_key(id));
  if (known_nodes_.size() == kMostKnown) known_nodes_.clear();
  if (hash && *hash) known_nodes_.emplace(place, **hash);
  return hash;
}

Result<std::optional<Bridge>> Shelves::bridge(ledger::Position from, ledger::Position to) const {
  Bridge bridge;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    NodeId right = NodeId::above(from, level);
    right.index |= 1;
    if (right.end() > to || right.sibling().begin() >= from) continue;
    const auto hash = node(right);
    PLEDGER_TRY(hash);
    if (!*hash) return std::nullopt;
    bridge.push_back({right, **hash});
  }
  return bridge;
}

Result<std::vector<Parcel>> Shelves::parcels(const notes::Address& member, ledger::SealNumber after,
                                             size_t most) const {
  const auto seals = seals_with_mail(member, after, most);
  PLEDGER_TRY(seals);
  std::vector<Parcel> parcels;
  for (const ledger::SealNumber seal : *seals) {
    auto parcel = store_.get_as<Parcel>(kParcels, ordered_key(seal, member));
    PLEDGER_TRY(parcel);
    if (!*parcel) return fail(wallet::damaged_store());
    parcels.push_back(std::move(**parcel));
  }
  return parcels;
}

Result<std::vector<ledger::SealNumber>> Shelves::seals_with_mail(const notes::Address& member,
                                                                 ledger::SealNumber after,
                                                                 size_t most) const {
  const auto rows =
      store_.range(kIndex, {index_key(member, after + 1), index_key(member, UINT64_MAX)}, most);
  PLEDGER_TRY(rows);
  std::vector<ledger::SealNumber> seals;
  for (const wallet::Row& row : *rows) {
    const auto key = decode<IndexKey>(row.key);
    PLEDGER_TRY(key);
    seals.push_back(__builtin_bswap64(key->big_endian_seal));
  }
  return seals;
}

void Shelves::erase_parcel(const notes::Address& member, ledger::SealNumber seal) {
  store_.erase(kParcels, ordered_key(seal, member));
  store_.erase(kIndex, index_key(member, seal));
}

Result<> Shelves::clear() {
  for (const std::string_view table : {kStops, kNodes, kParcels, kIndex}) {
    auto keys = store_.saved_keys(table, {}, SIZE_MAX);
    PLEDGER_TRY(keys);
    for (Bytes& key : *keys) store_.erase(table, std::move(key));
  }
  return {};
}

}  // namespace pledger::host
