// The ledger's state as the archive has judged it. All of it can be made again from the seals.
#pragma once

#include "audit/judge.h"
#include "store/stored_ledger.h"

namespace pledger::archive {

// A certified seal breaks the ledger's rules, or has a false proof.
inline constexpr const char* kUnsoundSeal = "unsound_seal";

struct Rules {
  const ledger::Genesis& genesis;
  const proof::Verifier& verifier;
  const ledger::ActCheck& check_acts;
};

// For one thread. After any error, `open` it again.
class JudgedLedger {
 public:
  // The disk is its alone, and must outlive it.
  JudgedLedger(store::FileSystem& disk, const Rules& rules, const store::Sizes& sizes)
      : disk_(disk), rules_(rules), sizes_(sizes) {}

  Result<> open();
  Result<> start_again();  // From before the genesis.

  const ledger::Ledger& ledger() const { return stored_->ledger(); }
  // Whether it has judged this very seal. It remembers only the newest.
  bool has(const ledger::SealHeader& header) const;

  Result<> judge(const ledger::SealFiles& files);   // The next seal.
  Result<> absorb(const ledger::SealFiles& files);  // The same, for one that needs no judging.
  // Saves what is due, and frees the room of seals up to `archived` that no restart needs.
  Result<> maintain(ledger::SealNumber archived);

 private:
  Result<> open_disk();

  store::FileSystem& disk_;
  const Rules rules_;
  const store::Sizes sizes_;
  std::unique_ptr<store::StoredLedger> stored_;
  std::optional<audit::Judge> judge_;
};

}  // namespace pledger::archive
