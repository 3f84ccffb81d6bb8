#include "wallet/testing/light_server.h"

namespace pledger::wallet {

ledger::Summary LightServer::summary(ledger::SealNumber first, ledger::SealNumber last) {
  take_new_seals();
  ledger::Summary whole = summaries_.at(first);
  while (whole.header.number < last) whole.append(summaries_.at(whole.header.number + 1));
  return whole;
}

protocol::Fetched LightServer::fetch(const protocol::Fetch& call, ledger::Position served_from) {
  take_new_seals();
  protocol::Fetched fetched{served_from, seals_.back().header.end};
  if (!summaries_.empty())
    fetched.first = std::max(served_from, summaries_.begin()->second.cover.begin);
  if (call.position < fetched.first || !rows_.contains(call.position)) return fetched;
  for (size_t level = 0; level < levels_of(call.kind); ++level) {
    const ledger::NodeId sibling = ledger::NodeId::above(call.position, level).sibling();
    fetched.siblings.push_back(sibling.end() <= fetched.end ? node(sibling) : ledger::TreeHash{});
  }
  if (call.kind == protocol::Fetch::Kind::row) fetched.row = rows_.at(call.position);
  return fetched;
}

void LightServer::take_new_seals() {
  for (; seals_taken_ < seals_.size(); ++seals_taken_) {
    ledger::Seal seal = seals_[seals_taken_];
    std::vector<ledger::WholeRow> rows =
        whole_rows_of(seal).value_or(std::vector<ledger::WholeRow>());
    while (rows.size() < seal.scan.rows.size()) rows.push_back({seal.scan.rows[rows.size()]});
    ledger::Position position = seal.header.end - rows.size();
    for (ledger::WholeRow& row : rows) rows_[position++] = std::move(row);
    if (seal.header.format < ledger::Format::v3) continue;
    const Bytes file = std::move(ledger::encode_seal(seal).front());
    summaries_[seal.header.number] =
        summary_of(seal.header, read_packed_scan(seal.header, file, nullptr).value(),
                   seals_taken_ > 0 ? seals_[seals_taken_ - 1].header.end : 0);
  }
}

ledger::TreeHash LightServer::node(const ledger::NodeId& id) {
  const auto row = rows_.lower_bound(id.begin());
  if (row == rows_.end() || row->first >= id.end()) return ledger::empty_subtree(id.level);
  if (id.level == 0) return row->second.scan.leaf;
  if (const auto known = nodes_.find(id); known != nodes_.end()) return known->second;
  const auto left = ledger::NodeId::above(id.begin(), id.level - 1);
  return nodes_[id] = ledger::parent_of(node(left), node(left.sibling()));
}

}  // namespace pledger::wallet
