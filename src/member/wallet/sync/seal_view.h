// What is public of one seal.
#pragma once

#include <any>
#include <map>
#include <memory>
#include <mutex>
#include <typeindex>

#include "ledger/packed_scan.h"
#include "notes/scanner.h"
#include "wallet/sync/tree_step.h"

namespace pledger::wallet {

struct Backing;
class Commons;

// A seal's files, each checked against its header.
struct FetchedSeal {
  ledger::SealHeader header;
  ledger::PackedScan scan;
  ledger::Detail detail;                   // See SealView::details.
  std::shared_ptr<const Backing> backing;  // Null unless it came from the feed.
};

// Values that are costly to work out from the public fields, and that only an act can change.
// Thread-safe.
class ActCache {
 public:
  // Calls `make` only the first time that its type of result is asked for.
  template <class Make>
  const std::invoke_result_t<Make>& get(Make make) {
    using Value = std::invoke_result_t<Make>;
    const std::scoped_lock lock(mutex_);
    std::any& value = values_[typeid(Value)];
    if (!value.has_value()) value = make();
    return std::any_cast<const Value&>(value);
  }

 private:
  std::mutex mutex_;
  std::map<std::type_index, std::any> values_;
};

// Immutable, so any thread may read it.
struct SealView {
  ledger::LedgerId ledger;
  ledger::SealHeader header;
  // Empty, or one for each position from `tree.first()`. See FollowerPorts::needs_every_row.
  ledger::PackedRows rows;
  notes::TagColumns tags;  // Of `rows`.
  // Empty, unless the feed had to fetch them, as it does for a seal that it skips to.
  std::vector<ledger::DetailRow> details;
  std::vector<ledger::FieldChange> changes;
  std::vector<ledger::ActNotice> acts;
  TreeStep tree;
  // All three are as of this seal. Seals share the last two until an act comes between them.
  ledger::Fields fields;
  notes::Registry::Ptr members;
  std::shared_ptr<ActCache> cache;
  std::shared_ptr<Commons> commons;      // Or null. The views that follow this one have it too.
  std::optional<notes::Address> reader;  // Likewise. See as_kept_by.

  // Whether it came under a certificate. One that did not may be covered by a later seal's.
  bool is_certified = false;
  // Set if the seals before this one were skipped. It has the state at the last of them.
  std::shared_ptr<const SealView> skipped_through;
  // Where `tree` spans several seals, as a Leap's does: the earlier ones that listeners must see.
  // Their headers have only what outlines give, and their trees are empty.
  std::vector<std::shared_ptr<const SealView>> passed;

  const notes::Registry& registry() const { return *members; }
  ledger::Footing anchor() const { return {{header.number, header.root}, format_of(fields)}; }
};

using SharedSeal = std::shared_ptr<const SealView>;

// The step of the tree from `before`, which is null for the genesis, to a seal with these leaves.
TreeStep step_after(const SharedSeal& before, std::vector<ledger::TreeHash> leaves);

// The view of a seal that follows `before`, which is null for the genesis. `tree` has the
// seal's leaves. It checks nothing, and fails only if the members cannot be read.
Result<SealView> view_after(const ledger::LedgerId& ledger, const SharedSeal& before,
                            FetchedSeal seal, TreeStep tree,
                            const std::shared_ptr<Commons>& commons_for_genesis = {});

// In a larger consortium an exporter keeps only the banks' records and its own.
inline constexpr size_t kMostMembersKeptByAll = 4096;
// The view as the wallet with this address keeps it. Those that follow it are kept likewise.
SharedSeal as_kept_by(const notes::Address& reader, SharedSeal seal);

ledger::Fields fields_of(std::span<const ledger::FieldChange> entries);

// A view without rows, from what a store keeps of a seal in order to go on after it. It has
// `fields` after `changes`.
Result<SharedSeal> resume_view(const ledger::LedgerId& ledger, const ledger::SealHeader& header,
                               const ledger::Frontier& frontier, const ledger::Fields& fields,
                               std::span<const ledger::FieldChange> changes = {},
                               std::shared_ptr<Commons> commons = {});

}  // namespace pledger::wallet
