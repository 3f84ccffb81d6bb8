#include "ledger/ledger.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "ledger/draft.h"
#include "ledger/replay.h"
#include "ledger/window.h"

namespace pledger::ledger {

class Ledger::State {
 public:
  // What the spent set holds for each of a record's nullifiers.
  using Lookups = std::span<const std::optional<Spend>>;

  State(const LedgerId& ledger, SpentSet& spent_set) : id(ledger), spent(spent_set) {}

  Receipt judge(const Prepared& prepared, Lookups lookups) {
    const auto* act = std::get_if<Act>(&prepared.record);
    return act != nullptr ? judge_act(*act, prepared, lookups)
                          : judge_transaction(prepared, lookups);
  }

  Receipt enact(const Motion& motion, const Prepared& prepared) {
    std::span<const crypto::Ciphertext> addends = prepared.addends;
    const Overloaded run_step{
        [&](const Script& script) {
          return fields.run(script.contract, script.transcript, addends);
        },
        [&](const Transaction& transaction) { return run(transaction.statement, addends); }};
    const Script note{kSystem, {Insert{kActsField, encode(motion.sequence), encode(prepared.id)}}};
    const bool holds =
        std::ranges::all_of(motion.steps,
                            [&](const Step& step) { return std::visit(run_step, step); }) &&
        run_step(note);
    return settle(prepared, holds);
  }

  // The one way in which a seal becomes the head, whether it was made here or fetched.
  void advance(const Seal& seal, const Frontier& grown, std::vector<SpentEntry> spends) {
    spent.add(std::move(spends));
    fields.advance(seal.scan.changes);
    window.advance(seal.header.root, seal.evidence.refusals);
    frontier = grown;
    head = seal.header;
    draft = Draft(head.end);
  }

  Frontier grown_by(const Scan& scan) const {
    Frontier grown = frontier;
    for (const ScanRow& row : scan.rows) grown.append(row.leaf);
    return grown;
  }

  const LedgerId id;
  SpentSet& spent;
  SealHeader head;
  Frontier frontier;
  Window window;
  Replay fields;
  Draft draft{0};

 private:
  Receipt judge_transaction(const Prepared& prepared, Lookups lookups) {
    const Statement& statement = std::get<Transaction>(prepared.record).statement;
    // First, or a late retry of a committed spend would look like a failure.
    const Spend* first = spend_of(prepared.transactions.front().spends.front(), lookups.front());
    if (first != nullptr && first->id == prepared.id) return {Verdict::committed, first->position};
    if (const Receipt* earlier = window.refusal_of(prepared.id)) return *earlier;

    std::span<const crypto::Ciphertext> addends = prepared.addends;
    const Receipt receipt = !window.holds(statement.anchor) ? refuse(Verdict::stale_root)
                            : any_spent(prepared, lookups)
                                ? refuse(Verdict::spent)
                                : settle(prepared, run(statement, addends));
    if (receipt.verdict != Verdict::committed && !window.has_left(statement.anchor.seal)) {
      const Refusal refusal{prepared.id, statement.anchor.seal, receipt};
      window.refuse(refusal);
      draft.add(refusal);
    }
    return receipt;
  }

  Receipt judge_act(const Act& act, const Prepared& prepared, Lookups lookups) {
    const uint64_t sequence = act.motion.sequence;
    if (is_listed(kActsField, encode(sequence)) || !is_listed(kActsField, encode(sequence - 1))) {
      return refuse(Verdict::out_of_turn);
    }
    const size_t signed_by = std::ranges::count_if(
        prepared.signers, [&](const auto& key) { return is_listed(kGovernorsField, key); });
    if (2 * signed_by <= fields.current().entries(kSystem, kGovernorsField).size()) {
      return refuse(Verdict::under_signed);
    }
    return any_spent(prepared, lookups) ? refuse(Verdict::spent) : enact(act.motion, prepared);
  }

  bool is_listed(const char* system_field, ByteView item) const {
    return fields.current().contains(kSystem, system_field, item);
  }

  bool run(const Statement& statement, std::span<const crypto::Ciphertext>& addends) {
    return statement.contract != kSystem && is_listed(kContractsField, statement.contract) &&
           fields.run(statement.contract, statement.transcript, addends);
  }

  Receipt settle(const Prepared& prepared, bool holds) {
    if (!holds) {
      fields.undo();
      return refuse(Verdict::transcript_failed);
    }
    fields.keep();
    return {Verdict::committed, draft.add(prepared)};
  }

  Receipt refuse(Verdict verdict) const { return {verdict, draft.end()}; }

  const Spend* spend_of(const Nullifier& nullifier, const std::optional<Spend>& stored) const {
    return stored && stored->position < head.end ? &*stored : draft.find(nullifier);
  }

  bool any_spent(const Prepared& prepared, Lookups lookups) const {
    auto stored = lookups.begin();
    for (const auto& transaction : prepared.transactions) {
      for (const Nullifier& nullifier : transaction.spends) {
        if (spend_of(nullifier, *stored++) != nullptr) return true;
      }
    }
    return false;
  }
};

Ledger::Ledger(const LedgerId& id, SpentSet& spent, const std::optional<Checkpoint>& checkpoint)
    : state_(std::make_unique<State>(id, spent)) {
  if (!checkpoint) return;
  state_->head = checkpoint->header;
  state_->frontier = checkpoint->frontier;
  state_->window = Window(checkpoint->header.number, checkpoint->window, checkpoint->refusals);
  state_->fields.advance(checkpoint->fields);
  state_->draft = Draft(checkpoint->header.end);
}

Ledger::~Ledger() = default;

Result<Sealed> Ledger::found(const Motion& founding, uint64_t unix_time_ms) {
  if (end() != 0 || founding.sequence != 0) {
    return fail("bad_genesis", "the founding act must be act 0 of an empty ledger");
  }
  const auto prepared = prepare(state_->id, Act{founding, {}}, SIZE_MAX);
  PLEDGER_TRY(prepared);
  if (state_->enact(founding, *prepared).verdict != Verdict::committed) {
    return fail("bad_genesis", "a step of the founding act does not hold; do the shares add up?");
  }
  return *seal({}, unix_time_ms);
}

std::vector<Receipt> Ledger::apply(std::span<const Prepared> records) {
  std::vector<Nullifier> nullifiers;
  nullifiers.reserve(records.size() * kNullifiersPerTx);
  for (const Prepared& record : records) {
    for (const auto& one : record.transactions) {
      nullifiers.insert(nullifiers.end(), one.spends.begin(), one.spends.end());
    }
  }
  const auto stored = state_->spent.find(nullifiers);
  State::Lookups rest = stored;
  std::vector<Receipt> receipts;
  receipts.reserve(records.size());
  for (const Prepared& record : records) {
    receipts.push_back(state_->judge(record, rest));
    rest = rest.subspan(record.transactions.size() * kNullifiersPerTx);
  }
  return receipts;
}

void Ledger::carry(std::span<const Refusal> refusals) {
  for (const Refusal& refusal : refusals) state_->draft.add(refusal);
}

std::optional<Sealed> Ledger::seal(LogPoint closed_at, uint64_t unix_time_ms, bool even_if_empty) {
  if (state_->draft.empty() && !even_if_empty) return std::nullopt;
  Seal seal = std::move(state_->draft.seal());
  const Frontier grown = state_->grown_by(seal.scan);
  seal.scan.changes = state_->fields.unsealed_changes();
  seal.header = {.number = head().number + 1,
                 .previous = head_hash(),
                 .closed_at = closed_at,
                 .unix_time_ms = std::max(unix_time_ms, head().unix_time_ms),
                 .end = grown.size,
                 .root = grown.root()};
  SealFiles files = encode_seal(seal);
  state_->advance(seal, grown, state_->draft.take_spends());
  return Sealed{seal.header, std::move(files)};
}

Result<> Ledger::absorb(const Seal& seal) {
  const SealHeader& header = seal.header;
  const Frontier grown = state_->grown_by(seal.scan);
  if (header.number != head().number + 1 || header.previous != head_hash() ||
      header.end != grown.size || header.root != grown.root()) {
    return fail("diverged",
                fmt::format("seal {} does not follow seal {}", header.number, head().number));
  }
  auto spends = spends_of(seal);
  PLEDGER_TRY(spends);
  state_->advance(seal, grown, std::move(*spends));
  return {};
}

const SealHeader& Ledger::head() const { return state_->head; }

SealHash Ledger::head_hash() const {
  return head().number == 0 ? SealHash{state_->id.bytes} : hash_of(head());
}

Position Ledger::end() const { return state_->draft.end(); }

const Fields& Ledger::sealed_fields() const { return state_->fields.sealed(); }

Checkpoint Ledger::checkpoint() const {
  return {head(), state_->frontier, state_->window.roots(), sealed_fields().entries(),
          state_->window.sealed_refusals()};
}

}  // namespace pledger::ledger
