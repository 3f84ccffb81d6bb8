// The certificates that lie beside a validator's seals. Each covers all earlier seals, so only a
// few are kept for good, and the loss of one costs only a longer chain of headers.
#pragma once

#include <deque>
#include <mutex>

#include "ledger/certificate.h"
#include "store/file_system.h"

namespace pledger::store {

// Whether a certificate of the first would replace one of the second as the newest.
bool is_newer(const ledger::SealVote& one, const ledger::SealVote& other);

// Thread-safe, but only one thread at a time may save.
class CertificateStore {
 public:
  static constexpr ledger::SealNumber kSealsForOneKept = 64;

  // Changes nothing, so `disk` may be a view. It must outlive the store.
  static Result<std::unique_ptr<CertificateStore>> open(FileSystem& disk);

  // These three never touch the disk. The caller of `add` has checked that the certificate holds,
  // and that it is of this disk's seal. One that is not the newest is passed over.
  void add(const ledger::Certificate& certificate);
  std::optional<ledger::Certificate> newest() const;
  std::optional<ledger::Certificate> recent_at_or_after(ledger::SealNumber number) const;

  // The oldest of this seal or a later one.
  std::optional<ledger::Certificate> at_or_after(ledger::SealNumber number) const;
  // The same, but from the voters who first certified that seal, if it has any of theirs. The two
  // sides of a fork have those in common, whoever came after.
  std::optional<ledger::Certificate> by_voters_of(ledger::SealNumber number) const;
  std::optional<ledger::Certificate> newest_within(ledger::SealNumber first,
                                                   ledger::SealNumber last) const;
  // The last that it has of each set of voters but the newest. One who knows only an earlier set
  // can check that set's.
  std::vector<ledger::Certificate> handovers() const;

  // Makes what has been added durable, and gives what the newest certifies. Number 0 is for none.
  Result<ledger::SealVote> save();

 private:
  explicit CertificateStore(FileSystem& disk) : disk_(disk) {}
  std::vector<ledger::Certificate> kept_in(uint64_t file) const;
  std::optional<uint64_t> file_from(uint64_t file) const;
  void add_handovers(std::span<const uint64_t> files,
                     std::vector<ledger::Certificate>& found) const;
  Result<> keep(const std::vector<ledger::Certificate>& certificates);

  FileSystem& disk_;
  mutable std::mutex mutex_;  // Never held over I/O.
  std::deque<ledger::Certificate> recent_;
  std::vector<ledger::Certificate> unkept_;  // Those that are to be kept, and are in no file yet.
  std::vector<uint64_t> files_;
};

}  // namespace pledger::store
