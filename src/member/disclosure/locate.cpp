#include "disclosure/locate.h"

#include "contracts/pool/wallet/state_of.h"
#include "wallet/sync/chain.h"

namespace pledger::disclosure {

Result<std::vector<Located>> locate_all(LedgerReader& reader, const notes::ViewingKey& key,
                                        std::span<const ledger::Position> positions) {
  std::vector<Located> found;
  std::vector<std::pair<size_t, ledger::SealHeader>> lacking_detail;
  bool is_lost = false;
  const auto take = [&](const wallet::SharedSeal& seal, std::span<const wallet::Finding> findings) {
    while (found.size() < positions.size() && positions[found.size()] < seal->header.end) {
      const ledger::Position position = positions[found.size()];
      is_lost |= position < seal->tree.first();
      if (is_lost) return;
      pool::Rows rows{seal->rows.at(position - seal->tree.first()), {}};
      const auto own = std::ranges::find(findings, position, &wallet::Finding::position);
      if (own != findings.end() && own->detail) {
        rows.detail = *own->detail;
      } else if (pool::needs_detail(rows.scan)) {
        lacking_detail.emplace_back(found.size(), seal->header);
      }
      found.push_back({position, rows, seal->header.unix_time_ms, pool::state_of(*seal)});
    }
  };
  PLEDGER_TRY(reader.read(key, take, /*hides_member=*/false));
  if (is_lost) {
    return fail("false_receipt", "a recovery of the ledger has left this position empty");
  }
  if (found.size() < positions.size()) {
    return fail("false_receipt", "the ledger has no record at this position");
  }
  // Fetching a single seal shows the relay which one the reader cares about, so it is done only for
  // old receipts, which lack their detail row.
  for (const auto& [index, header] : lacking_detail) {
    const auto fetched = reader.fetch(header.number);
    PLEDGER_TRY(fetched);
    if (fetched->header != header) return fail(wallet::contradiction(header.number));
    const auto& details = fetched->detail.rows;
    found[index].rows.detail = details.at(details.size() - (header.end - positions[index]));
  }
  return found;
}

Result<Located> locate(LedgerReader& reader, const notes::ViewingKey& key,
                       ledger::Position position) {
  return locate_all(reader, key, {&position, 1}).map([](const auto& all) { return all.front(); });
}

notes::ViewingKey nobodys_key() {
  return notes::viewing_key(notes::spending_key(notes::random_seed()));
}

Locate locate_as_stranger(LedgerReader& reader) {
  return [&reader](ledger::Position position) { return locate(reader, nobodys_key(), position); };
}

}  // namespace pledger::disclosure
