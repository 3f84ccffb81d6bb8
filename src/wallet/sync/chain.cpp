#include "wallet/sync/chain.h"

namespace pledger::wallet {
namespace {

constexpr size_t kHashesKept = 256;

Error other_filler() { return {"other_filler", "the ledger was aged with other options"}; }

}  // namespace

Error contradiction(ledger::SealNumber seal) {
  return {"feed_contradicted",
          "a validator and the feed disagree about seal " + std::to_string(seal) +
              "; audit the validators, then restore this wallet from its seed"};
}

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

Chain::Chain(const ledger::LedgerId& ledger, const SharedSeal& from, KnownFiller filler)
    : ledger_(ledger), filler_(std::move(filler)) {
  hashes_.push_back(from ? ledger::hash_of(from->header) : ledger::SealHash{ledger.bytes});
  if (!from) return;
  number_ = from->header.number;
  tree_ = TreeStep(from->tree.frontier(), TreeStep::Keep::for_old_leaves);
  fields_ = from->fields;
  pool_ = from->pool;
}

Result<SharedSeal> Chain::extend(FetchedSeal seal) {
  TreeStep tree = grow(seal.scan);
  const ledger::Frontier& grown = tree.frontier();
  if (filler_.is_made(next())) {
    seal.header = {
        .number = next(), .unix_time_ms = unix_time_ms_, .end = grown.size, .root = grown.root()};
  } else if (const Result<> follows = check(seal.header, grown); !follows) {
    return filler_.contains(next()) ? fail(other_filler()) : fail(follows.error());
  }
  ++number_;
  unix_time_ms_ = seal.header.unix_time_ms;
  tree_ = std::move(tree);
  hashes_.push_back(ledger::hash_of(seal.header));
  if (hashes_.size() > kHashesKept) hashes_.pop_front();
  for (ledger::FieldChange& change : seal.scan.changes) {
    fields_.apply(change);
    changes_.push_back(std::move(change));
  }
  if (filler_.is_unscanned(number_) && number_ != filler_.last) return nullptr;
  return view_of(std::move(seal));
}

Result<> Chain::vouch(ledger::SealNumber seal, const ledger::SealHash& hash) {
  if (filler_.is_made(seal)) return fail(other_filler());
  if (seal > number_) {
    if (!awaited_) awaited_ = {seal, hash};
    return {};
  }
  const size_t back = number_ - seal;
  if (seal == 0 || back >= hashes_.size() || hashes_[hashes_.size() - 1 - back] == hash) return {};
  return fail(contradiction(seal));
}

TreeStep Chain::grow(const ledger::Scan& scan) const {
  const auto keep =
      filler_.is_unscanned(next()) ? TreeStep::Keep::for_old_leaves : TreeStep::Keep::everything;
  const bool goes_on = filler_.is_unscanned(next()) && filler_.is_unscanned(number_);
  TreeStep tree = goes_on ? tree_ : TreeStep(tree_.frontier(), keep);
  for (const ledger::ScanRow& row : scan.rows) tree.append(row.leaf);
  return tree;
}

Result<> Chain::check(const ledger::SealHeader& header, const ledger::Frontier& grown) {
  // The hash of a seal that was made here is not known.
  const bool is_linked = header.previous == hashes_.back() || filler_.is_made(number_);
  if (header.number != next() || !is_linked) {
    return fail("bad_seal", "it does not follow the seal before it");
  }
  if (grown.size != header.end || grown.root() != header.root) {
    return fail("bad_seal", "its leaves do not give its root");
  }
  if (awaited_ && awaited_->seal == next()) {
    if (awaited_->hash != ledger::hash_of(header)) {
      return fail("bad_seal", "a validator vouches for another seal");
    }
    awaited_.reset();
  }
  return {};
}

Result<SharedSeal> Chain::view_of(FetchedSeal seal) {
  if (!pool_ || pool::State::is_outdated_by(changes_)) {
    auto pool = pool::State::read(ledger_, fields_);
    if (!pool) return fail(pool.error());
    pool_ = std::move(*pool);
  }
  if (filler_.is_unscanned(number_)) seal.scan.rows = std::vector<ledger::ScanRow>();
  notes::TagColumns tags = notes::tags_of(seal.scan.rows);
  if (filler_.contains(number_)) tags.peer.clear();
  const ledger::Frontier frontier = tree_.frontier();
  tree_.finish();
  return std::make_shared<const SealView>(
      SealView{.header = seal.header,
               .rows = std::move(seal.scan.rows),
               .tags = std::move(tags),
               .details = std::move(seal.detail.rows),
               .changes = std::exchange(changes_, {}),
               .tree = std::exchange(tree_, TreeStep(frontier, TreeStep::Keep::for_old_leaves)),
               .fields = fields_,
               .pool = pool_});
}

}  // namespace pledger::wallet
