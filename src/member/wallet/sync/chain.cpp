#include "wallet/sync/chain.h"

#include "base/check.h"
#include "wallet/sync/commons.h"

namespace pledger::wallet {

Error contradiction(ledger::SealNumber seal) {
  return {"feed_contradicted",
          "a certificate contradicts seal " + std::to_string(seal) + " as this wallet had read it"};
}

Chain::Chain(const ledger::LedgerId& ledger, const SharedSeal& from, ledger::ActCheck check_acts,
             std::shared_ptr<Commons> commons)
    : ledger_(ledger),
      check_acts_(std::move(check_acts)),
      commons_(std::move(commons)),
      last_(from),
      needs_genesis_(from && ledger::format_of(from->fields) == ledger::Format::v1),
      last_hash_(from ? ledger::hash_of(from->header) : ledger::SealHash{ledger.bytes}) {
  PLEDGER_CHECK(check_acts_ != nullptr);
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
  auto view = later.append(std::move(seal), before);
  if (view) *this = std::move(later);
  return view;
}

Result<SharedSeal> Chain::append(FetchedSeal seal, SharedSeal skipped_through) {
  PLEDGER_CHECK(!needs_genesis_);
  TreeStep tree = step_after(last_, seal.scan.rows.leaves());
  PLEDGER_TRY(check(seal.header, tree));
  auto view = view_after(ledger_, last_, std::move(seal), std::move(tree), commons_);
  PLEDGER_TRY(view);
  if (last_) PLEDGER_TRY(check_acts_of(*view));
  view->skipped_through = std::move(skipped_through);
  last_ = std::make_shared<const SealView>(std::move(*view));
  last_hash_ = ledger::hash_of(last_->header);
  return last_;
}

Result<> Chain::check_acts_of(const SealView& next) const {
  Commons* const commons = next.acts.empty() ? nullptr : next.commons.get();
  if (commons != nullptr && commons->has_passed_acts(next.header)) return {};
  PLEDGER_TRY(check_acts_(ledger_, last_->fields, next.fields, next.acts));
  if (commons != nullptr) commons->note_passed_acts(next.header);
  return {};
}

Result<> Chain::check(const ledger::SealHeader& header, const TreeStep& grown) const {
  if (header.number != next() || header.previous != last_hash_) {
    return fail("bad_seal", "it does not follow the seal before it");
  }
  if (grown.frontier().size != header.end || grown.root() != header.root) {
    return fail("bad_seal", "its leaves do not give its root");
  }
  return {};
}

}  // namespace pledger::wallet
