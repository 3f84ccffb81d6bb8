#include "disclosure/viewer.h"

#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/state_of.h"
#include "notes/earlier_keys.h"

namespace pledger::disclosure {

Result<Viewer> Viewer::of(const wallet::SealView& seal, const notes::ViewingKey& key) {
  const notes::Member* member = seal.registry().find(address_of(key));
  if (member == nullptr)
    return fail("not_a_member", "this is not the viewing key of any member of this ledger");
  const auto earlier = earlier_keys_of(seal.fields, seal.registry(), key);
  PLEDGER_TRY(earlier);
  Viewer viewer;
  viewer.pool_ = pool::state_of(seal);
  viewer.id_ = member->id;
  for (const auto& [number, one] : *earlier) viewer.keys_.push_back(one);
  viewer.keys_.push_back(key);
  return viewer;
}

std::optional<Viewer::Opened> Viewer::open(const wallet::KeptRow& row) const {
  const ledger::DetailRow* detail = row.detail ? &*row.detail : nullptr;
  for (const notes::ViewingKey& key : keys_) {
    auto effects = row.sender == id_
                       ? read_own(*pool_, key, id_, row.scan, row.detail.value())
                       : read_itemised(*pool_, key, id_, row.sender, row.scan, detail);
    if (effects) return Opened{std::move(*effects), key};
  }
  return std::nullopt;
}

bool is_in_statements(const wallet::HistoryEntry& entry) {
  const auto* own = std::get_if<wallet::Decision>(&entry.what);
  if (!pool::is_pools(entry)) return false;
  if (own == nullptr) return true;
  return !key_disguised_as(pool::from_wallet(*own));
}

Result<> each_entry(const ReadHistory& read, wallet::HistoryQuery query, ledger::Position end,
                    const std::function<void(const wallet::HistoryEntry&)>& take) {
  query.newest_first = false;
  query.limit = 1000;
  while (true) {
    const auto page = read(query);
    PLEDGER_TRY(page);
    for (const wallet::HistoryEntry& entry : *page) {
      if (entry.position >= end) return {};
      if (is_in_statements(entry)) take(entry);
      query.from_sequence = entry.sequence + 1;
    }
    if (page->size() < query.limit) return {};
  }
}

}  // namespace pledger::disclosure
