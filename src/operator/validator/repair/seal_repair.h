#pragma once

#include <set>

#include "validator/history/archive_reader.h"

namespace pledger::validator {

// Replaces old seals whose stored bytes turn out to be damaged with a peer's or an archive's
// copies. Either may have another history, so a copy must have the hash that the next seal or the
// head gives it. Damaged seals in a row are therefore mended from the newest down.
class SealRepair {
 public:
  // The seals that its owner needs whole.
  struct Span {
    ledger::SealNumber coded_through = 0;
    ledger::SealNumber newest = 0;
    std::optional<ledger::SealHash> newest_hash;  // Unless the archive has a later seal.
  };

  SealRepair(Context& context, std::shared_ptr<store::Archive> archive, std::function<Span()> span,
             Callback<ledger::SealNumber> on_repaired)
      : context_(context),
        archive_(std::move(archive)),
        span_(std::move(span)),
        on_repaired_(std::move(on_repaired)) {}

  void report(ledger::SealNumber number);
  bool awaits(const SealCopies& copies) const { return damaged_.contains(copies.first); }
  void receive(ValidatorId from, SealCopies copies);
  void hearing_from(ValidatorId peer);  // Part of a reply has come.
  void tick();

 private:
  void go_on_with(ledger::SealNumber number, ValidatorId supplier);
  void begin_round();
  void ask(ValidatorId peer, ledger::SealNumber number);  // Its own id stands for the archives.

  Context& context_;
  std::shared_ptr<store::Archive> archive_;
  std::function<Span()> span_;
  Callback<ledger::SealNumber> on_repaired_;
  ArchiveReader archives_{context_};
  size_t downloads_ = 0;
  size_t rounds_ = 0;
  std::set<ledger::SealNumber> damaged_;
  std::set<ValidatorId> asked_;
  Instant asked_at_;
  Instant ask_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
