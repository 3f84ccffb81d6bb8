#include "wallet/sync/chain.h"

#include "base/check.h"

namespace pledger::wallet {
namespace {

constexpr size_t kHashesKept = 256;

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

Chain::Chain(const ledger::LedgerId& ledger, const SharedSeal& from, ledger::ActCheck check_acts)
    : ledger_(ledger),
      check_acts_(std::move(check_acts)),
      last_(from),
      needs_genesis_(from && ledger::format_of(from->fields) == ledger::Format::v1) {
  PLEDGER_CHECK(check_acts_ != nullptr);
  hashes_.push_back(from ? ledger::hash_of(from->header) : ledger::SealHash{ledger.bytes});
}

Result<> Chain::compare_with_genesis(const FetchedSeal& genesis) {
  if (genesis.header.number != 1 || genesis.header.previous != ledger::SealHash{ledger_.bytes}) {
    return fail("bad_seal", "it is not this ledger's genesis");
  }
  PLEDGER_TRY(check_acts_(ledger_, fields_of(genesis.scan.changes), last_->fields, {}));
  needs_genesis_ = false;
  return {};
}

Result<SharedSeal> Chain::extend(FetchedSeal seal) { return append(std::move(seal), nullptr); }

Result<SharedSeal> Chain::skip_to(FetchedSeal seal, const SharedSeal& before) {
  PLEDGER_CHECK(last_ && !needs_genesis_ && seal.header.number > next());
  PLEDGER_TRY(check_acts_(ledger_, last_->fields, before->fields, {}));
  Chain later(ledger_, before, check_acts_);
  if (later.needs_genesis_) return fail("bad_seal", "it holds a state of format 1");
  if (awaited_ && awaited_->seal >= later.next()) later.awaited_ = awaited_;
  auto view = later.append(std::move(seal), before);
  if (view) *this = std::move(later);
  return view;
}

Result<SharedSeal> Chain::append(FetchedSeal seal, SharedSeal skipped_through) {
  PLEDGER_CHECK(!needs_genesis_);
  TreeStep tree(last_ ? last_->tree.frontier() : ledger::Frontier());
  for (const ledger::ScanRow& row : seal.scan.rows) tree.append(row.leaf);
  PLEDGER_TRY(check(seal.header, tree.frontier()));
  const std::vector<ledger::ActNotice> acts = seal.scan.acts;
  auto view = view_after(ledger_, last_, std::move(seal), std::move(tree));
  PLEDGER_TRY(view);
  if (last_) PLEDGER_TRY(check_acts_(ledger_, last_->fields, view->fields, acts));
  view->skipped_through = std::move(skipped_through);
  last_ = std::make_shared<const SealView>(std::move(*view));
  hashes_.push_back(ledger::hash_of(last_->header));
  if (hashes_.size() > kHashesKept) hashes_.pop_front();
  return last_;
}

Result<> Chain::vouch(ledger::SealNumber seal, const ledger::SealHash& hash) {
  if (seal > number()) {
    if (!awaited_) awaited_ = {seal, hash};
    return {};
  }
  const size_t back = number() - seal;
  if (seal == 0 || back >= hashes_.size() || hashes_[hashes_.size() - 1 - back] == hash) return {};
  return fail(contradiction(seal));
}

Result<> Chain::check(const ledger::SealHeader& header, const ledger::Frontier& grown) {
  if (header.number != next() || header.previous != hashes_.back()) {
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

}  // namespace pledger::wallet
