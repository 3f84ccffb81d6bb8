#pragma once

#include <map>
#include <set>

#include "validator/repair/chain_server.h"

namespace pledger::validator {

// Finds what hash each seal must have before it may be taken from a peer. It gets a certificate of
// a somewhat later seal, and follows the headers back from there. Where this disk has later seals
// of its own, it starts from those, so that two histories are never mixed.
class CertifiedHashes {
 public:
  CertifiedHashes(Context& context, StoredChain own, Task on_learned);

  std::optional<ledger::SealHash> find(ledger::SealNumber number) const;
  std::optional<ledger::Certificate> certificate_of(ledger::SealNumber number) const;
  ledger::SealNumber newest() const { return newest_; }  // That is known to exist.

  // Forgets the earlier ones, and asks for more if need be. Call it for as long as any is wanted.
  void want_from(ledger::SealNumber first);
  void receive(ValidatorId from, const ledger::CertifiedChain& chain);

 private:
  void ask(const ChainWanted& wanted);
  void read_own(const ChainWanted& wanted);
  void check(ValidatorId from, const ledger::CertifiedChain& chain);
  bool follow(const std::vector<ledger::SealHeader>& headers);

  Context& context_;
  StoredChain own_;
  Task on_learned_;
  std::map<ledger::SealNumber, ledger::SealHash> known_;
  std::map<ledger::SealNumber, ledger::Certificate> certificates_;
  ledger::SealNumber newest_ = 0;
  ledger::SealNumber gap_ = 0;          // The first that is wanted and not known.
  ledger::SealNumber unreadable_ = 0;   // A header that this disk lacks.
  ledger::SealNumber own_through_ = 0;  // Up to here, only this disk's own seals count.
  size_t fruitless_asks_ = 0;
  bool is_working_ = false;
  std::set<ValidatorId> asked_;  // Those that owe a reply.
  std::optional<ValidatorId> awaited_;
  Instant ask_at_;
  Duration patience_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
