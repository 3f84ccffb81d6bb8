#pragma once

#include "store/certificate_store.h"
#include "validator/repair/seal_server.h"

namespace pledger::validator {

// A disk's seals and certificates. They can still be read once its ledger has been closed.
struct StoredChain {
  std::shared_ptr<const store::Archive> archive;
  std::shared_ptr<const store::CertificateStore> certificates;
  std::map<ledger::SealNumber, ledger::SealHash> later_hashes;  // As in Storage.

  // As much as is whole on this disk. It blocks.
  ledger::CertifiedChain read(const ChainWanted& wanted) const;
};

// Gives peers certificates, headers and seals, whatever else this validator is doing. They prove
// themselves, so nothing rests on its word.
class ChainServer {
 public:
  // `read_coded` gives nothing while no replica can read those seals.
  ChainServer(Context& context, const StoredChain& stored, ReadSeals read_coded);

  void serve(ValidatorId from, const ChainWanted& wanted);
  void serve(ValidatorId from, const SealsWanted& wanted);  // A replica serves these itself.

 private:
  struct Reply;

  void add_coded(Reply reply);

  Context& context_;
  const StoredChain& stored_;
  ReadSeals read_coded_;
  FragmentSender sender_;
  SealServer seals_;
  // By peer. Each reply that is being made has a copy.
  std::vector<std::shared_ptr<void>> turns_;
};

}  // namespace pledger::validator
