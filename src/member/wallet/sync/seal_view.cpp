#include "wallet/sync/seal_view.h"

#include <algorithm>

#include "wallet/link/seal_check.h"
#include "wallet/sync/commons.h"

namespace pledger::wallet {
namespace {

// Every act changes one of the ledger's own fields.
bool has_an_act(std::span<const ledger::FieldChange> changes) {
  return std::ranges::any_of(
      changes, [](const auto& change) { return change.key.contract == ledger::kSystem; });
}

void abridge_if_large(SealView& view) {
  const notes::Registry::Ptr whole = view.members;
  if (!view.reader || whole->size() <= kMostMembersKeptByAll || whole->is_abridged()) return;
  const notes::Member* self = whole->find(*view.reader);
  if (self == nullptr || self->role == notes::Role::bank ||
      ledger::format_of(view.fields) < ledger::Format::v3)
    return;
  view.members = whole->abridge(view.fields, self->id).value();
  view.cache = std::make_shared<ActCache>();
}

}  // namespace

TreeStep step_after(const SharedSeal& before, std::vector<ledger::TreeHash> leaves) {
  if (!before) return TreeStep({}, std::move(leaves));
  ledger::Frontier frontier = before->tree.frontier();
  // Fields that no certificate covers may name any position.
  constexpr ledger::Position kFurthest = uint64_t{1} << (ledger::kTreeDepth - 1);
  frontier.skip_to(std::min(ledger::start_of_next_seal(before->fields, frontier.size),
                            std::max(kFurthest, frontier.size)));
  return TreeStep(frontier, std::move(leaves));
}

Result<SealView> view_after(const ledger::LedgerId& ledger, const SharedSeal& before,
                            FetchedSeal seal, TreeStep tree,
                            const std::shared_ptr<Commons>& commons_for_genesis) {
  SealView view{.ledger = ledger,
                .header = seal.header,
                .rows = std::move(seal.scan.rows),
                .details = std::move(seal.detail.rows),
                .changes = std::move(seal.scan.changes),
                .acts = std::move(seal.scan.acts),
                .tree = std::move(tree),
                .commons = before ? before->commons : commons_for_genesis,
                .reader = before ? before->reader : std::nullopt};
  view.is_certified = seal.backing && seal.backing->certifies(seal.header.number);
  view.tags = notes::tags_of(view.header.number, view.rows);
  const bool has_new_members = !before || notes::Registry::is_outdated_by(view.changes);
  const bool is_after_an_act = has_new_members || has_an_act(view.changes);
  Commons* const commons = is_after_an_act ? view.commons.get() : nullptr;
  if (commons != nullptr && commons->lend_to(view)) return view;

  static const ledger::Fields none;
  const ledger::Fields& earlier = before ? before->fields : none;
  view.fields = earlier;
  for (const ledger::FieldChange& change : view.changes) view.fields.apply(change);
  const auto members = has_new_members
                           ? notes::Registry::keep_in(view.fields, earlier, view.changes)
                           : before->members;
  PLEDGER_TRY(members);
  view.members = *members;
  view.cache = is_after_an_act ? std::make_shared<ActCache>() : before->cache;
  if (is_after_an_act) abridge_if_large(view);
  if (commons != nullptr) {
    commons->offer(view);
    commons->lend_to(view);  // Another thread may have been first.
  }
  return view;
}

SharedSeal as_kept_by(const notes::Address& reader, SharedSeal seal) {
  if (seal->reader == reader || seal->commons) return seal;
  SealView kept = *seal;
  kept.reader = reader;
  abridge_if_large(kept);
  return std::make_shared<const SealView>(std::move(kept));
}

ledger::Fields fields_of(std::span<const ledger::FieldChange> entries) {
  ledger::Fields fields;
  for (const ledger::FieldChange& entry : entries) fields.apply(entry);
  return fields;
}

Result<SharedSeal> resume_view(const ledger::LedgerId& ledger, const ledger::SealHeader& header,
                               const ledger::Frontier& frontier, const ledger::Fields& fields,
                               std::span<const ledger::FieldChange> changes,
                               std::shared_ptr<Commons> commons) {
  ledger::Fields changed = fields;
  for (const ledger::FieldChange& change : changes) changed.apply(change);
  auto members = notes::Registry::keep_in(changed, fields, changes);
  PLEDGER_TRY(members);
  return std::make_shared<const SealView>(SealView{.ledger = ledger,
                                                   .header = header,
                                                   .tree = TreeStep(frontier),
                                                   .fields = std::move(changed),
                                                   .members = std::move(*members),
                                                   .cache = std::make_shared<ActCache>(),
                                                   .commons = std::move(commons)});
}

}  // namespace pledger::wallet
