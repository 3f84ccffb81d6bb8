#include "disclosure/locate.h"

#include "contracts/pool/wallet/state_of.h"
#include "wallet/sync/chain.h"

namespace pledger::disclosure {

Result<Located> locate(LedgerReader& reader, const notes::ViewingKey& key,
                       ledger::Position position) {
  wallet::SharedSeal found;
  std::optional<ledger::DetailRow> own_detail;
  PLEDGER_TRY(reader.read(
      key,
      [&](const wallet::SharedSeal& seal, std::span<const wallet::Finding> findings) {
        if (position < seal->tree.first() || position >= seal->header.end) return;
        found = seal;
        for (const wallet::Finding& finding : findings) {
          if (finding.position == position && finding.detail) own_detail = *finding.detail;
        }
      },
      /*hides_member=*/false));
  if (!found) return fail("false_receipt", "the ledger has no record at this position");
  const size_t row = position - found->tree.first();
  const auto with = [&](const ledger::DetailRow& detail) {
    return Located{position,
                   {found->rows.at(row), detail},
                   found->header.unix_time_ms,
                   pool::state_of(*found)};
  };
  // Asking for one file shows which seal it is about, so only an old receipt's reader does.
  if (own_detail) return with(*own_detail);
  if (!pool::needs_detail(found->rows.at(row))) return with({});
  const auto fetched = reader.fetch(found->header.number);
  PLEDGER_TRY(fetched);
  if (fetched->header != found->header) return fail(wallet::contradiction(found->header.number));
  return with(fetched->detail.rows.at(row));
}

Locate locate_as_stranger(LedgerReader& reader) {
  return [&reader](ledger::Position position) {
    return locate(reader, notes::viewing_key(notes::spending_key(notes::random_seed())), position);
  };
}

}  // namespace pledger::disclosure
