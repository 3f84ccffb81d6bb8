// Who can be called, and whose signature makes the feed genuine.
#pragma once

#include <mutex>

#include "ledger/grounds.h"
#include "wallet/link/transport.h"

namespace pledger::wallet {

// The newest set of validators that anyone who shares this has seen proof of. It only remembers
// public facts that prove themselves, so any holder may add to it, from any thread.
class KnownValidators : public std::enable_shared_from_this<KnownValidators> {
 public:
  static std::shared_ptr<const KnownValidators> of(const ledger::Charter& charter);
  KnownValidators(const ledger::LedgerId& id, ledger::SharedSet set)
      : ledger(id), set_(std::move(set)), grounds_{.first_version = set_->version()} {}

  ledger::SharedSet set() const;

  // From a seal's public fields, which is the usual way. It fails if they hold an update that only
  // a later release can read, after which the set may name validators that have left.
  Result<> learn(const ledger::Fields& fields) const;
  // The banks as of a certified seal. A recovery that they sign wins over any other update.
  void note_governors(const ledger::GovernorsHash& governors) const;
  // Those that do not prove themselves are passed over.
  void learn(std::span<const ledger::SignedUpdate> updates) const;
  ledger::Grounds grounds() const;
  // From a list that was kept, and the grounds of that time.
  void recall(std::span<const ledger::SignedUpdate> updates, const ledger::Grounds& kept) const;
  // For when the feed cannot tell, since its signer is unknown or nobody that is known answers. It
  // does nothing if somebody has just asked.
  void ask(Transport& transport, uint32_t source, Instant now) const;
  // Why the last answer to `ask` was of no use, if a later release gave it. Nobody has signed that
  // answer, so it may explain trouble but must cause none.
  std::optional<Error> obstacle() const;

  const ledger::LedgerId ledger;

 private:
  void adopt(ledger::SharedSet newer) const;
  void on_answer(ByteView answer) const;

  mutable std::mutex mutex_;
  mutable ledger::SharedSet set_;
  mutable ledger::Grounds grounds_;
  mutable Instant next_ask_ = Instant::min();
  mutable std::optional<Error> obstacle_;
};

}  // namespace pledger::wallet
