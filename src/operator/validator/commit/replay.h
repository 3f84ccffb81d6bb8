#pragma once

#include <absl/functional/function_ref.h>

#include "store/attester_log.h"
#include "validator/batches/body_store.h"
#include "validator/commit/sealed_set.h"
#include "validator/context.h"

namespace pledger::validator {

// The error code for a ledger that a certified seal contradicts.
inline constexpr const char* kDiverged = "diverged";

using SharedSealed = std::shared_ptr<const ledger::Sealed>;

struct CommittedEntry {
  using Work = std::variant<std::vector<CommittedBody>, CloseSeal, SwitchFormat, RecordSegment,
                            RecordUpdate, RecordCallOff, order::Membership, order::Start>;
  order::Point point;
  Work work;
  uint64_t unix_time_ms = 0;  // Of an entry that orders bodies.
};

CommittedEntry entry_to_replay(order::Point point, const order::Payload& payload,
                               absl::FunctionRef<CommittedBody(const BodyId&)> take_body);

// A peer's seal, already checked against its own hashes.
struct FetchedSeal {
  ledger::Seal seal;
  ledger::SealFiles files;
  ValidatorId source = 0;
  std::optional<ledger::Certificate> certificate;  // Checked. A later seal's may cover it instead.
  Instant fetched_at = Instant::max();
};

// How far the ledger has come.
struct Head {
  order::Index applied = 0;
  ledger::Position end = 0;  // Unsealed records included.
  ledger::SealHeader seal;
  ledger::SealHash seal_hash;
  ledger::Format format{};  // Of the records that it takes now.
  ledger::Format wanted_format{};
  ledger::CodedHistory coded;
  ledger::SealNumber state_seal = 0;  // The newest that holds a ledger::PublicState.
  size_t unsealed_bytes = 0;          // Of the bodies replayed since that seal.
  SharedSealedSet validators;
  std::shared_ptr<const order::Roll> roll;  // As of that seal.
  bool has_unsealed_voters = false;         // An entry since that seal has changed the membership.
  // The next after that seal's time, as ledger/period_end.h describes.
  std::optional<uint64_t> period_end_ms;
};

struct Judged {
  BodyId body;
  std::vector<ledger::Receipt> receipts;  // One for each admitted record.
  order::Index index = 0;
};

struct MarkedEntry {
  Mark mark;
  std::vector<ValidatorId> origins;  // Of its bodies.
};

struct Sampled {
  ledger::SealNumber seal = 0;
  ledger::Transaction transaction;
};

struct Attested {
  ledger::SealHeader seal;
  std::vector<store::AttestedBatch> batches;
};

struct Progress {
  Head head;
  std::vector<Judged> judged;  // Only this validator's own bodies.
  std::vector<SharedSealed> seals;
  std::vector<ledger::SealVote> votes;  // One for each of those, from `head_vote`.
  std::vector<Attested> attested;       // For each seal that was made here.
  size_t new_proofs = 0;                // That committed.
  std::vector<Sampled> sampled;         // Of those.
  std::vector<MarkedEntry> marks;       // One for each entry replayed or seal absorbed.
  bool closed_seal = false;             // A CloseSeal ran, even if it found nothing to seal.
  bool absorbed = false;                // Entries were skipped, and their receipts with them.
  std::optional<ledger::Certificate> certificate;  // Of the seal that was absorbed.
  Instant fetched_at;                              // Likewise.
};

// Runs the ledger on the replay thread, and reports to the loop. After an error it runs no more.
class Replay {
 public:
  // From now on nothing else may use the ledger.
  Replay(Context& context, std::shared_ptr<store::StoredLedger> stored,
         Callback<Result<Progress>> on_progress);

  // For a ledger that no Replay has. It blocks, and leaves the new seals in memory.
  static Result<> apply_now(const Context& context, std::shared_ptr<store::StoredLedger> stored,
                            std::vector<CommittedEntry> entries);

  // Starts the disk reads that judging these will need, so that they overlap with ordering.
  void read_ahead(std::span<const ledger::Prepared> records);
  // Answers at once, and says false if only `inspect` could tell.
  bool is_surely_unspent(const ledger::Nullifier& nullifier) const {
    return stored_->nullifiers().surely_lacks(nullifier);
  }
  void apply(std::vector<CommittedEntry> entries);
  // It must be certified. One that the ledger has already is skipped.
  void absorb(FetchedSeal fetched);
  void set_sample_chance(double chance);

  // Runs `look` on the ledger, on the replay thread, and `done` with its result on the loop. If the
  // disk fails it, the result is a default one, and replay will meet the same fault.
  template <class Look, class Done>
  void inspect(Look look, Done done) {
    auto guarded = [stored = stored_, look = std::move(look)] {
      try {
        return look(stored->ledger());
      } catch (const store::NullifiersUnreadable&) {
        return std::invoke_result_t<Look, const ledger::Ledger&>{};
      }
    };
    offload(context_.threads.replay, context_.threads.loop, std::move(guarded), std::move(done));
  }

  const Head& head() const { return head_; }
  // Whether so much is waiting that no more should be accepted.
  bool overloaded() const;
  // Since when it has had work and finished none, or its disk has had no room for more.
  std::optional<Instant> busy_since();

 private:
  class Runner;

  template <class Work>
  void run(size_t bytes, Work work);

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  std::shared_ptr<Runner> runner_;
  Callback<Result<Progress>> on_progress_;
  Head head_;
  size_t waiting_bytes_ = 0;
  size_t waiting_jobs_ = 0;
  Instant progressed_at_;
  std::optional<Instant> disk_overloaded_at_;
  Lifetime lifetime_;
};

order::Point point_of(const ledger::SealHeader& header);

}  // namespace pledger::validator
