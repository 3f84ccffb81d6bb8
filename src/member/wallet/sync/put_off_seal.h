// What a member needs of a seal that has been checked and searched, in order to apply it later. Of
// the rows of others that is only their leaves. No I/O.
#pragma once

#include "wallet/sync/seal_scanner.h"

namespace pledger::wallet {

struct PutOffSeal {
  static PutOffSeal of(const SealView& seal, std::vector<FoundRow> found);

  // `before` is the view of the seal that the feed gave before this one. The result has no rows.
  Result<SharedSeal> view(const ledger::LedgerId& ledger, SharedSeal before,
                          const std::shared_ptr<Commons>& commons = {}) const;

  ledger::SealHeader header;
  std::vector<ledger::TreeHash> leaves;
  std::vector<ledger::FieldChange> changes;
  std::vector<ledger::ActNotice> acts;
  std::optional<ledger::PublicState> skipped_through;
  std::vector<FoundRow> found;
};

}  // namespace pledger::wallet
