#include "notes/row_search.h"

#include <algorithm>

#include "notes/watermark.h"

namespace pledger::notes {

using Side = ledger::Hint::Side;

TagColumns tags_of(ledger::SealNumber seal, const ledger::PackedRows& rows) {
  TagColumns tags{rows.salts(), rows.own_tags()};
  if (rows.format() < ledger::Format::v3) {
    tags.peer = rows.peer_tags();
  } else {
    tags.hints = HintIndex(seal, rows.peer_tags());
    tags.checks = rows.starts_of_boxes<PeerCheck>();
  }
  return tags;
}

TagColumns tags_of(ledger::SealNumber seal, std::span<const ledger::ScanRow> rows) {
  return tags_of(seal, ledger::PackedRows(rows));
}

void RowSearch::add(ChannelEnds ends, const TagKey& key) {
  Channels& channels = ends.sender == ends.receiver ? own_ : peer_;
  channels.keys.push_back(key);
  channels.ends.push_back(ends);
}

std::vector<RowHit> RowSearch::find(const TagColumns& tags, OwnRows own_rows) const {
  if (tags.checks.empty()) {
    return in_row_order(find_tags(own_.keys, tags.salts, tags.own),
                        find_tags(peer_.keys, tags.salts, tags.peer));
  }
  std::vector<TagHit> peer = tags.hints.find(Side::peer, peer_.keys);
  std::erase_if(peer, [&](const TagHit& hit) {
    return check_of(peer_.keys[hit.key], tags.salts[hit.row]) != tags.checks[hit.row];
  });
  if (own_rows == OwnRows::all) {
    return in_row_order(find_tags(own_.keys, tags.salts, tags.own), peer);
  }
  std::vector<TagHit> own = tags.hints.find(Side::own, own_.keys);
  std::erase_if(own, [&](const TagHit& hit) {
    return tag_of(own_.keys[hit.key], tags.salts[hit.row]) != tags.own[hit.row];
  });
  return in_row_order(own, peer);
}

size_t RowSearch::work_for(const TagColumns& tags) const {
  return own_.keys.size() * tags.own.size() +
         peer_.keys.size() * (tags.peer.size() + tags.hints.work_for(Side::peer));
}

std::vector<RowHit> RowSearch::find(const HintIndex& hints) const {
  return in_row_order(hints.find(Side::own, own_.keys), hints.find(Side::peer, peer_.keys));
}

std::optional<Amount> RowSearch::watermark_of(ChannelEnds ends, ledger::SealNumber seal,
                                              const ledger::Hint& hint) const {
  for (size_t at = 0; at < peer_.keys.size(); ++at) {
    if (peer_.ends[at] != ends) continue;
    if (const auto watermark = read_watermark(peer_.keys[at], seal, hint)) return watermark;
  }
  return std::nullopt;
}

std::vector<ChannelEnds> RowSearch::channels_of(const ledger::ScanRow& row) const {
  const ledger::Delivery& delivery = row.delivery;
  std::vector<ChannelEnds> found;
  for (const TagHit hit : find_tags(own_.keys, {&delivery.salt, 1}, {&delivery.own_tag, 1})) {
    found.push_back(own_.ends[hit.key]);
  }
  for (size_t at = 0; at < peer_.keys.size(); ++at) {
    const TagKey& key = peer_.keys[at];
    if (row.format < ledger::Format::v3 ? tag_of(key, delivery.salt) == delivery.peer_tag
                                        : check_of(key, delivery.salt) == check_in(delivery)) {
      found.push_back(peer_.ends[at]);
    }
  }
  return found;
}

std::vector<RowHit> RowSearch::in_row_order(std::span<const TagHit> own,
                                            std::span<const TagHit> peer) const {
  std::vector<RowHit> hits;
  for (const TagHit hit : own) hits.push_back({hit.row, own_.ends[hit.key]});
  for (const TagHit hit : peer) hits.push_back({hit.row, peer_.ends[hit.key]});
  std::ranges::sort(hits);
  return hits;
}

}  // namespace pledger::notes
