// Makes a checkpoint and its nullifiers again from the seals, when no validator has one to give.
#pragma once

#include "store/stored_ledger.h"

namespace pledger::store {

// A seal that recorded coded history, and with it the hash of the checkpoint one seal before.
struct CodingRecord {
  ledger::SealNumber seal = 0;
  ledger::CodedHistory coded;
};

// The archive's newest, if its segments have every seal that the archive has dropped. It is slow.
std::optional<CodingRecord> find_coding_record(FileSystem& disk, const Archive& archive);

// It only adds runs beside those on the disk, until the result has matched the record's hash. After
// a failure or a crash, the next opening removes them. Nothing else may write runs meanwhile.
class LedgerRemake {
 public:
  LedgerRemake(FileSystem& disk, const ledger::LedgerId& id, const Sizes& sizes,
               ledger::FillerRule filler, CodingRecord record)
      : disk_(disk), id_(id), sizes_(sizes), filler_(filler), record_(std::move(record)) {}

  // Takes the seals in order, from the first to the one before the record's. That one saves the
  // checkpoint, in place of the one in use, which must be older. After any error, begin again.
  Result<> absorb(const ledger::SealFiles& files);

 private:
  Result<> save_runs();
  Result<> finish();

  FileSystem& disk_;
  const ledger::LedgerId id_;
  const Sizes sizes_;
  const ledger::FillerRule filler_;
  const CodingRecord record_;
  std::unique_ptr<NullifierStore> nullifiers_;
  std::optional<ledger::Ledger> ledger_;
};

}  // namespace pledger::store
