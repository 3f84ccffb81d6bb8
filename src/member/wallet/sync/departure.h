// A hosted store has no waypoint and nothing that is public, since its host keeps that for all. On
// a machine of its own it would read the ledger from its member's admission. So a backup that the
// member takes away gets what a lone wallet would have had.
#pragma once

#include "wallet/store/storage.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

struct Departure {
  SharedSeal head;          // The store had all its mail up to this seal.
  WriteBatch::Tables rows;  // The tree's newest nodes, and the chronicle.

  // For a copy of that store, which was made afterwards.
  Result<> add_to(Storage& copy) const;
};

}  // namespace pledger::wallet
