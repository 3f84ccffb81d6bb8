// A hosted wallet notes no acts, since its host does that for all. Release 0.5 did not make up for
// it when the member left with its store, which then lacked proposals and named wrong period ends.
#pragma once

#include "notes/keys.h"
#include "wallet/sync/bookmark.h"

namespace pledger::wallet {

// Has such a store forget what it noted of governance, and read the ledger again from its member's
// admission, unless it has heard of a recovery. It keeps all else. Call it only for a store of
// release 0.5.
Result<> read_again_if_it_was_hosted(Store& store, Bookmark bookmark,
                                     const ledger::LedgerId& ledger, const notes::Address& member);

}  // namespace pledger::wallet
