// A detail file whose rows are read where they lie, since a member needs very few of them.
#pragma once

#include "ledger/seal.h"

namespace pledger::wallet {

class PackedDetails {
 public:
  // Checks the file against the header, and that it has so many rows. `owner` holds it.
  static Result<PackedDetails> read(const ledger::SealHeader& header, size_t rows, ByteView file,
                                    std::shared_ptr<const Bytes> owner);

  ledger::DetailRow at(size_t row) const;

 private:
  PackedDetails(std::shared_ptr<const Bytes> owner, ByteView rows, ledger::Format format)
      : owner_(std::move(owner)), rows_(rows), format_(format) {}

  std::shared_ptr<const Bytes> owner_;
  ByteView rows_;
  ledger::Format format_;
};

}  // namespace pledger::wallet
