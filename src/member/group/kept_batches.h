// Keeps on the disk the batches that a side store could not take.
//
// The main store and the log go on past such batches. If no member could take them, a restart of
// all three would leave a sound store behind for ever. So they are in a file beside the log before
// the main store passes them, and the store takes them from there when it next opens.
// Everything here blocks.
#pragma once

#include "group/disk.h"

namespace pledger::group {

// `batches` are all that the store has after entry `follows`, up to the last of them.
Result<> keep_batches(store::FileSystem& folder, StoreId store, order::Index follows,
                      std::span<const Step> batches);
// Applies and syncs those that go on from `applied`, and removes those that the store then has.
Result<Applied> apply_kept_batches(store::FileSystem& folder, StoreId store,
                                   wallet::Storage& storage, const crypto::Key& key,
                                   Applied applied);
Result<bool> has_kept_batches(store::FileSystem& folder, StoreId store);
Result<> remove_kept_batches(store::FileSystem& folder, StoreId store);

}  // namespace pledger::group
