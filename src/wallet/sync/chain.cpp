#include "wallet/sync/chain.h"

namespace pledger::wallet {
namespace {

constexpr size_t kHashesKept = 256;

Error contradiction(ledger::SealNumber seal) {
  return {"feed_contradicted",
          "a validator and the feed disagree about seal " + std::to_string(seal) +
              "; audit the validators, then restore this wallet from its seed"};
}

}  // namespace

Result<ledger::Detail> read_details(const ledger::SealHeader& header, size_t rows, ByteView file) {
  auto detail = ledger::read_detail(header, file);
  if (detail && detail->rows.size() != rows) return fail("bad_seal", "its files differ in length");
  return detail;
}

Result<SharedSeal> resume_view(const ledger::LedgerId& ledger, const ledger::SealHeader& header,
                               const ledger::Frontier& frontier, ledger::Fields fields) {
  auto pool = pool::State::read(ledger, fields);
  if (!pool) return fail(pool.error());
  auto view = std::make_shared<SealView>(SealView{.header = header,
                                                  .tree = TreeStep(frontier),
                                                  .fields = std::move(fields),
                                                  .pool = std::move(*pool)});
  view->tree.finish();
  return view;
}

Chain::Chain(const ledger::LedgerId& ledger, const SharedSeal& from, SealRange filler)
    : ledger_(ledger), filler_(filler) {
  hashes_.push_back(from ? ledger::hash_of(from->header) : ledger::SealHash{ledger.bytes});
  if (!from) return;
  number_ = from->header.number;
  tree_ = TreeStep(from->tree.frontier(), TreeStep::Keep::for_old_leaves);
  fields_ = from->fields;
  pool_ = from->pool;
}

Result<SharedSeal> Chain::extend(FetchedSeal seal) {
  auto tree = grow(seal);
  if (!tree) return fail(tree.error());
  const ledger::SealHash hash = ledger::hash_of(seal.header);
  if (awaited_ && awaited_->seal == next()) {
    if (awaited_->hash != hash) return fail("bad_seal", "a validator vouches for another seal");
    awaited_.reset();
  }
  ++number_;
  tree_ = std::move(*tree);
  hashes_.push_back(hash);
  if (hashes_.size() > kHashesKept) hashes_.pop_front();
  for (ledger::FieldChange& change : seal.scan.changes) {
    fields_.apply(change);
    changes_.push_back(std::move(change));
  }
  if (filler_.contains(number_) && number_ != filler_.last) return nullptr;
  return view_of(std::move(seal));
}

Result<> Chain::vouch(ledger::SealNumber seal, const ledger::SealHash& hash) {
  if (seal > number_) {
    if (!awaited_) awaited_ = {seal, hash};
    return {};
  }
  const size_t back = number_ - seal;
  if (seal == 0 || back >= hashes_.size() || hashes_[hashes_.size() - 1 - back] == hash) return {};
  return fail(contradiction(seal));
}

Result<TreeStep> Chain::grow(const FetchedSeal& seal) const {
  if (seal.header.number != next() || seal.header.previous != hashes_.back()) {
    return fail("bad_seal", "it does not follow the seal before it");
  }
  const bool is_filler = filler_.contains(next());
  const auto keep = is_filler ? TreeStep::Keep::for_old_leaves : TreeStep::Keep::everything;
  TreeStep tree = is_filler && next() != filler_.first ? tree_ : TreeStep(tree_.frontier(), keep);
  for (const ledger::ScanRow& row : seal.scan.rows) tree.append(row.leaf);
  if (tree.frontier().size != seal.header.end || tree.frontier().root() != seal.header.root) {
    return fail("bad_seal", "its leaves do not give its root");
  }
  return tree;
}

Result<SharedSeal> Chain::view_of(FetchedSeal seal) {
  if (!pool_ || pool::State::is_outdated_by(changes_)) {
    auto pool = pool::State::read(ledger_, fields_);
    if (!pool) return fail(pool.error());
    pool_ = std::move(*pool);
  }
  if (filler_.contains(number_)) seal.scan.rows = std::vector<ledger::ScanRow>();
  const ledger::Frontier frontier = tree_.frontier();
  tree_.finish();
  return std::make_shared<const SealView>(
      SealView{.header = seal.header,
               .rows = std::move(seal.scan.rows),
               .details = std::move(seal.detail.rows),
               .changes = std::exchange(changes_, {}),
               .tree = std::exchange(tree_, TreeStep(frontier, TreeStep::Keep::for_old_leaves)),
               .fields = fields_,
               .pool = pool_});
}

}  // namespace pledger::wallet
