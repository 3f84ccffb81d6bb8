// Finds the hashes of seals that no near certificate covers. Validators keep no certificates of
// old history that the present voters have signed, so the next one may be years ahead. This reads
// headers as far as that certificate, and believes them only then.
//
// It keeps the hashes of one stretch of seals, and one hash for the end of each later stretch. So
// its memory stays small, and it reads each header at most twice.
#pragma once

#include "wallet/link/client.h"
#include "wallet/sync/file_stream.h"

namespace pledger::wallet {

// Used from one loop.
class CertifiedHeaders {
 public:
  struct Known {
    ledger::SealHash hash;
    std::shared_ptr<const Backing> backing;  // Its certificate covers the seal.
  };

  // `on_known` runs in a task of its own, when `find` may have an answer.
  CertifiedHeaders(Loop& loop, Client& client, Task on_known, size_t stretch = 1 << 16);

  // If it does not know the seal yet, it begins to find out.
  std::optional<Known> find(ledger::SealNumber seal);

 private:
  // Headers in a row, which no certificate has covered so far.
  struct Walk {
    ledger::SealNumber first = 0;
    std::vector<ledger::SealHash> hashes{};                 // Of the first stretch.
    std::map<ledger::SealNumber, ledger::SealHash> ends{};  // Of the later stretches.
    ledger::SealHash last_hash{};
    uint32_t last_signer = 0;
  };

  void begin(ledger::SealNumber first);
  void read();
  void take(const FeedFile& file);
  void finish(const std::shared_ptr<const Backing>& backing);
  void review();

  Loop& loop_;
  Client& client_;
  Task on_known_;
  const size_t stretch_;
  ledger::SealNumber first_ = 0;
  std::vector<ledger::SealHash> hashes_;  // From `first_`.
  std::shared_ptr<const Backing> backing_;
  std::map<ledger::SealNumber, Known> ends_;
  std::optional<Walk> walk_;
  bool has_moved_ = false;  // Since the last review.
  std::optional<FileStream> headers_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
