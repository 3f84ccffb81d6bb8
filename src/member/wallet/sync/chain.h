// The public state of the ledger, rebuilt and checked seal by seal. No I/O.
#pragma once

#include "ledger/act_check.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// The validators have certified another seal with this number than the one that the wallet has.
Error contradiction(ledger::SealNumber seal);

class Chain {
 public:
  // Goes on after `from`, or starts before the genesis if it is null.
  Chain(const ledger::LedgerId& ledger, const SharedSeal& from, ledger::ActCheck check_acts,
        std::shared_ptr<Commons> commons = {});

  // From here on it keeps only what this reader needs.
  void abridge_for(const notes::Address& reader) { last_ = as_kept_by(reader, last_); }

  const SharedSeal& last() const { return last_; }
  const ledger::SealHash& last_hash() const { return last_hash_; }
  ledger::SealNumber next() const { return number() + 1; }

  // The release that wrote format 1 checked no act. So a chain that goes on from such a seal must
  // first be given the genesis, to compare the fields with. It fails as `extend` does.
  bool needs_genesis() const { return needs_genesis_; }
  Result<> compare_with_genesis(const FetchedSeal& genesis);

  // Fails with `bad_seal`, changing nothing, if the seal does not follow
  // the last or its leaves do not give its root. Any other error is for good.
  Result<SharedSeal> extend(FetchedSeal seal);

  // Goes on with a later seal, after `before`, which is the state that this seal holds. The acts in
  // between go unseen, so the state is held to what no act may change. It fails as `extend` does.
  Result<SharedSeal> skip_to(FetchedSeal seal, const SharedSeal& before);

 private:
  ledger::SealNumber number() const { return last_ ? last_->header.number : 0; }
  Result<SharedSeal> append(FetchedSeal seal, SharedSeal skipped_through);
  Result<> check(const ledger::SealHeader& header, const TreeStep& grown) const;
  Result<> check_acts_of(const SealView& next) const;

  ledger::LedgerId ledger_;
  ledger::ActCheck check_acts_;
  std::shared_ptr<Commons> commons_;
  SharedSeal last_;
  bool needs_genesis_ = false;
  ledger::SealHash last_hash_;
};

}  // namespace pledger::wallet
