// A row that did something to the member, as it is kept so that a disclosure needs nothing from the
// ledger.
#pragma once

#include "wallet/history/own_rows.h"
#include "wallet/sync/follower.h"
#include "wallet/sync/sparse_tree.h"

namespace pledger::wallet {

// A row's leaf under the root of a seal, which is its own or, in a light wallet, a later one.
struct RootedLeaf {
  ledger::SealNumber seal = 0;
  KeptLeaf leaf;
};

struct KeptRow {
  static constexpr std::string_view kTable = "own_rows.2";  // By position.

  using Rooted = RootedLeaf;

  ledger::Position position = 0;
  ledger::SealNumber seal = 0;  // Zero if a release before 0.7 kept it.
  uint64_t unix_time_ms = 0;
  notes::MemberId sender = 0;
  ledger::ScanRow scan;
  std::optional<ledger::DetailRow> detail{};
  std::optional<Rooted> rooted{};

  static KeptRow of(const ledger::SealHeader& seal, const Finding& finding) {
    KeptRow row{finding.position, seal.number, seal.unix_time_ms, finding.sender, *finding.scan};
    if (finding.detail != nullptr) row.detail = *finding.detail;
    if (finding.leaf != nullptr && finding.leaf->first_path())
      row.rooted = {finding.later_root.value_or(seal.number), *finding.leaf};
    return row;
  }

  void save(Store& store) const { store.put(kTable, ordered_key(position), encode(*this)); }
  static void erase(Store& store, ledger::Position position) {
    for (const auto table : {kTable, OwnRows::kTable}) store.erase(table, ordered_key(position));
  }

  // From a Store or a Storage of the member `self`. None if that has no such row.
  static Result<std::optional<KeptRow>> load(auto& store, ledger::Position position,
                                             notes::MemberId self = 0) {
    const auto kept = store.get(kTable, ordered_key(position));
    PLEDGER_TRY(kept);
    if (*kept) return decode<KeptRow>(**kept);
    const auto own = store.get(OwnRows::kTable, ordered_key(position));
    PLEDGER_TRY(own);
    if (!*own) return std::nullopt;
    return decode<OwnRows>(**own).map([&](const OwnRows& old) {
      return std::optional(KeptRow{position, 0, old.unix_time_ms, self, old.scan, old.detail});
    });
  }
};

}  // namespace pledger::wallet
