#include "wallet/sync/put_off_seal.h"

#include "base/check.h"

namespace pledger::wallet {

PutOffSeal PutOffSeal::of(const SealView& seal, std::vector<FoundRow> found) {
  PutOffSeal put_off{seal.header, seal.rows.leaves(), seal.changes, seal.acts,
                     {},          std::move(found)};
  if (const SharedSeal& skipped = seal.skipped_through) {
    put_off.skipped_through = {skipped->header, skipped->tree.frontier(),
                               skipped->fields.entries()};
  }
  return put_off;
}

Result<SharedSeal> PutOffSeal::view(const ledger::LedgerId& ledger, SharedSeal before,
                                    const std::shared_ptr<Commons>& commons) const {
  if (const auto& state = skipped_through) {
    const auto skipped =
        resume_view(ledger, state->header, state->frontier, {}, state->fields, commons);
    PLEDGER_TRY(skipped);
    before = *skipped;
  }
  auto view = view_after(ledger, before, {header, {{}, changes, acts}}, step_after(before, leaves),
                         commons);
  PLEDGER_TRY(view);
  PLEDGER_CHECK(view->tree.root() == header.root);
  if (skipped_through) view->skipped_through = std::move(before);
  return std::make_shared<const SealView>(std::move(*view));
}

}  // namespace pledger::wallet
