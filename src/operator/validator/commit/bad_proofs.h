#pragma once

#include <map>

#include "validator/commit/replay.h"

namespace pledger::validator {

struct BadRow {
  ledger::SealHeader seal;
  size_t row = 0;
  ledger::RecordId transaction;
};

// Verifies that seal's proofs, or only that transaction's, and gives the first that is bad. It
// blocks, and fails if the seal cannot be read.
Result<std::optional<BadRow>> find_bad_proof(const Context& context, const store::Archive& archive,
                                             ledger::SealNumber number,
                                             const std::optional<ledger::RecordId>& only = {});
// The banks have decided on the seals up to this one.
ledger::SealNumber kept_by_recovery(const ledger::ValidatorSet& set);

// Keeps who attested each batch, and deals with word of a bad proof. It takes nobody's word, but
// verifies that transaction as its own seal has it, and signs nothing from there on meanwhile.
// If the proof is bad, that lasts over restarts until a recovery, and it keeps telling the others.
class BadProofs {
 public:
  // `on_hold` gets the first seal that may not be signed, or kNoSeal.
  static constexpr ledger::SealNumber kNoSeal = UINT64_MAX;
  BadProofs(Context& context, std::shared_ptr<const store::Archive> archive, const Head& head,
            const std::optional<BadProofFound>& saved, Callback<ledger::SealNumber> on_hold);
  static std::optional<BadProofFound> load(store::FileSystem& disk);

  const std::optional<std::string>& problem() const { return problem_; }
  // The validator must then take no part in ordering either.
  bool is_proven() const { return proven_.has_value(); }
  // What it has proven, or has found itself and has yet to check in its seal.
  std::optional<BadProofFound> finding() const;

  void progressed(Progress& progress);
  void found(const BadProofFound& found);  // By this validator's own sample.
  void receive(ValidatorId from, const BadProofFound& found);
  void tick();

 private:
  ledger::SealNumber held_from() const;
  void check_next();
  void checked(ValidatorId from, const std::optional<BadRow>& bad);
  void report(const std::vector<ValidatorId>& attesters);

  Context& context_;
  std::shared_ptr<const store::Archive> archive_;
  const Head& head_;
  Callback<ledger::SealNumber> on_hold_;
  std::shared_ptr<store::AttesterLog> attesters_;  // For the thread that syncs seals.
  std::map<ValidatorId, BadProofFound> unchecked_;
  std::map<ValidatorId, Instant> unheard_until_;  // Of those whose last word was false.
  bool is_checking_ = false;
  std::optional<BadProofFound> proven_;
  std::optional<std::string> problem_;
  Instant tell_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
