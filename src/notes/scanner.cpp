#include "notes/scanner.h"

#include <algorithm>
#include <bit>

namespace pledger::notes {
namespace {

template <class T>
std::vector<T> column(std::span<const ledger::ScanRow> rows, T ledger::Delivery::* field) {
  std::vector<T> values(rows.size());
  std::ranges::transform(rows, values.begin(),
                         [&](const ledger::ScanRow& row) { return row.delivery.*field; });
  return values;
}

}  // namespace

ledger::Tag sealed_sender(const crypto::Key& shared, uint64_t sender) {
  uint64_t pad = 0;
  std::memcpy(&pad, shared.reveal().bytes.data(), sizeof pad);
  return std::bit_cast<ledger::Tag>(pad ^ sender);
}

TagColumns tags_of(std::span<const ledger::ScanRow> rows) {
  using ledger::Delivery;
  std::vector<crypto::ExchangeKey> keys;
  for (const ledger::ScanRow& row : rows) keys.push_back({row.delivery.one_time_key.bytes});
  return {column(rows, &Delivery::salt), std::move(keys), column(rows, &Delivery::own_tag),
          column(rows, &Delivery::peer_tag)};
}

Scanner::Scanner(const ViewingKey& key, MemberId self)
    : key_(key), self_(self), own_tag_key_(Channel::own(key).tag_key()) {}

void Scanner::meet(const Registry& registry) { members_met_ = registry.members().size(); }

std::vector<Match> Scanner::find(const TagColumns& tags) const {
  std::vector<Match> matches;
  for (const TagHit hit : find_tags({&own_tag_key_, 1}, tags.salts, tags.own)) {
    matches.push_back({hit.salt, self_});
  }
  for (size_t row = 0; row < tags.peer.size(); ++row) {
    const auto shared = crypto::shared_key(key_.exchange, tags.one_time_keys[row]);
    if (!shared) continue;
    const auto sender =
        std::bit_cast<uint64_t>(sealed_sender(*shared, std::bit_cast<uint64_t>(tags.peer[row])));
    if (sender < members_met_) matches.push_back({row, static_cast<MemberId>(sender)});
  }
  std::ranges::sort(matches, {}, [](Match match) { return std::pair(match.row, match.sender); });
  return matches;
}

}  // namespace pledger::notes
