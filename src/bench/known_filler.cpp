#include "bench/known_filler.h"

#include "cluster/owned_filler.h"

namespace pledger::bench {
namespace {

Result<store::FillerOwners> owners_of(const cluster::Layout& layout,
                                      const cluster::History& history) {
  if (!history.owned) return store::FillerOwners();
  const auto genesis = layout.read_genesis();
  PLEDGER_TRY(genesis);
  return layout.read_seeds().and_then([&](const auto& seeds) {
    return cluster::make_owned_filler(*genesis, seeds, history.notes, history.spread);
  });
}

}  // namespace

KnownFiller known_filler(const ledger::LedgerId& ledger, uint64_t notes,
                         store::FillerOwners owners) {
  const bool has_owners = owners != nullptr;
  auto make = [ledger, notes, owners = std::move(owners)](ledger::SealNumber number) {
    const size_t rows = store::filler_rows_in(notes, number);
    wallet::FetchedSeal seal{.scan = store::filler_scan(ledger, number, rows)};
    if (!owners) return seal;
    seal.detail = store::filler_detail(ledger, number, rows);
    owners(number, seal.scan, seal.detail);
    return seal;
  };
  return {1 + store::filler_seals(notes), has_owners, std::move(make)};
}

Result<KnownFiller> known_filler(const cluster::Layout& layout, const cluster::History& history) {
  return owners_of(layout, history).map([&](store::FillerOwners&& owners) {
    return known_filler(id_of(layout.charter()), history.notes, std::move(owners));
  });
}

}  // namespace pledger::bench
