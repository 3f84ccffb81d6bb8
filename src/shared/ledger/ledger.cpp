#include "ledger/ledger.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.h"
#include "base/overloaded.h"
#include "ledger/act_times.h"
#include "ledger/governors.h"
#include "ledger/hint.h"
#include "ledger/next_seal.h"
#include "ledger/outline.h"
#include "ledger/period_end.h"
#include "ledger/recent_keys.h"
#include "ledger/seal_index.h"
#include "ledger/spends.h"
#include "ledger/starts.h"
#include "ledger/state_copies.h"
#include "ledger/system_fields.h"
#include "ledger/transcript_runner.h"
#include "ledger/validator_set.h"
#include "ledger/window.h"

namespace pledger::ledger {

namespace {

SpentHash with(SpentHash hash, std::span<const SpentEntry> entries) {
  for (const auto& [nullifier, spend] : entries) hash.add(shortened(nullifier), spend);
  return hash;
}

auto hint_keys_of(const Statement& statement) {
  return keys_of(Hint(statement.delivery.peer_tag), statement.anchor.seal);
}

}  // namespace

class Ledger::State {
 public:
  State(const LedgerId& ledger, SpentSet& spent_set) : id(ledger), spent(spent_set) {}

  void foresee(const Prepared& prepared) {
    for (const auto& transaction : prepared.transactions) spent.foresee(transaction.spends);
    if (const auto* transaction = std::get_if<Transaction>(&prepared.record)) {
      const Statement& statement = transaction->statement;
      keys.foresee(statement.contract, statement.keys);
      keys.foresee(statement.contract, hint_keys_of(statement));
    }
  }

  Receipt judge(const Prepared& prepared, uint64_t unix_time_ms) {
    const auto* act = std::get_if<Act>(&prepared.record);
    return act != nullptr ? judge_act(*act, prepared, unix_time_ms) : judge_transaction(prepared);
  }

  Receipt enact(const Motion& motion, const Prepared& prepared) {
    std::span<const crypto::Ciphertext> addends = prepared.addends;
    const Overloaded run_step{
        [&](const Script& script) {
          return fields.run(script.contract, script.transcript, addends);
        },
        [&](const Transaction& transaction) { return run(transaction.statement, addends); }};
    const Script note{kSystem, {Insert{kActsField, encode(motion.sequence), encode(prepared.id)}}};
    const Format before = format_of(fields.current());
    const bool holds =
        std::ranges::all_of(motion.steps,
                            [&](const Step& step) { return std::visit(run_step, step); }) &&
        run_step(note);
    return settle(prepared, holds && format_of(fields.current()) >= before);
  }

  // The one way in which a seal becomes the head, whether it was made here or fetched.
  void advance(const SealHeader& header, const Frontier& grown,
               std::span<const FieldChange> changes, std::span<const Abort> aborts) {
    PLEDGER_CHECK(header.number == head.number + 1 && header.end == grown.size);
    const Format before = format();
    const bool begins_epoch = start_of_next_seal(fields.sealed(), head.end) != head.end;
    fields.advance(changes);
    if (understood) understood = check_understood(changes);
    window.advance(header.root, aborts);
    // The formats catch repeated requests in different ways. So a proof in the new one must name a
    // root that covers every transaction of the old one. After a recovery, a wallet must have seen
    // what was lost before anything of its own commits.
    if (format() != before || begins_epoch) window.drop_older_roots();
    keys.advance();
    frontier = grown;
    sealed_spent = unsealed_spent;
    head = header;
  }

  Format format() const { return format_of(fields.sealed()); }

  void raise_format(Format raised) {
    if (raised <= format_of(fields.current())) return;
    write_system(Assign{kFormatField, encode(raised)});
  }

  void write_system(Query write) {
    std::span<const crypto::Ciphertext> no_addends;
    fields.run(kSystem, {std::move(write)}, no_addends);
    fields.keep();
  }

  // A sum is zero if none of its transactions committed, and must then not make the field.
  void add_sum(const FieldKey& key, const crypto::Ciphertext& sum) {
    const crypto::Point zero;
    if (key.contract == kSystem || (sum.ephemeral == zero && sum.masked == zero)) return;
    std::span addends(&sum, 1);
    fields.run(key.contract, {AddToSum{key.field}}, addends);
    fields.keep();
  }

  void note_former_governors() {
    if (fields.current().agrees_on(fields.sealed(), kSystem, kGovernorsField)) return;
    const FormerGovernors former{head.number, governor_keys(fields.sealed())};
    write_system(Assign{kFormerGovernorsField, encode(former)});
  }

  void date_unsealed_acts(uint64_t unix_time_ms) {
    for (const FieldChange& change : fields.unsealed_changes()) {
      if (change.key.contract == kSystem && change.key.field == kActsField && change.key.item) {
        write_system(Insert{kActTimesField, *change.key.item, encode(unix_time_ms)});
      }
    }
  }

  // The next seal's changes, and which of them its outline leaves out.
  std::pair<std::vector<FieldChange>, RunningSums> close_fields(uint64_t unix_time_ms) {
    if (next_seal.format() < Format::v3) return {fields.unsealed_changes(), {}};
    for (const FieldKey& sum : fields.sums()) {
      if (!is_listed(kRunningSumsField, encode(sum)))
        write_system(Insert{kRunningSumsField, encode(sum)});
    }
    const auto period_end = next_period_end(fields.sealed(), head.unix_time_ms);
    if (next_seal.has_acts() || (period_end && *period_end <= unix_time_ms)) {
      for (const FieldChange& listed : fields.sealed().entries(kSystem, kRunningSumsField)) {
        if (const auto sum = decode<FieldKey>(listed.key.item.value_or(Bytes{})))
          fields.restate(*sum);
      }
      return {fields.unsealed_changes(), {}};
    }
    std::vector<FieldChange> changes = fields.unsealed_changes();
    RunningSums running;
    for (const FieldKey& sum : fields.sums()) {
      const auto change = std::ranges::lower_bound(changes, sum, {}, &FieldChange::key);
      if (change != changes.end() && change->key == sum)
        running.push_back(change - changes.begin());
    }
    return {std::move(changes), std::move(running)};
  }

  void add_keys(const Evidence& evidence, SealNumber seal) {
    const Overloaded add{[&](const Remainder& rest) {
                           keys.add(rest.contract, rest.keys, seal);
                           add_hint(rest, rest.hint, seal);
                         },
                         [&](const Act& act) { add_keys(transactions_of(act.motion), seal); }};
    for (const auto& record : evidence.records) std::visit(add, record);
  }

  // An act's transactions name their makers, so their hints may repeat.
  void add_hint(const auto& transaction, const Tag& hint, SealNumber seal) {
    if (transaction.format < Format::v3) return;
    keys.add(transaction.contract, keys_of(Hint(hint), transaction.anchor.seal), seal);
  }

  void add_keys(std::span<const Transaction* const> transactions, SealNumber seal) {
    for (const Transaction* one : transactions) {
      keys.add(one->statement.contract, one->statement.keys, seal);
    }
  }

  Turn turn_of(const Motion& motion, uint64_t unix_time_ms) const {
    Turn turn{.end = next_seal.end()};
    const bool skips_a_number =
        motion.format == Format::v1 && !is_listed(kActsField, encode(motion.sequence - 1));
    if (is_listed(kActsField, encode(motion.sequence)) || skips_a_number ||
        motion.expires_unix_ms < std::max(unix_time_ms, head.unix_time_ms)) {
      turn.objection = Verdict::out_of_turn;
    } else if (motion.format != next_seal.format()) {
      turn.objection = Verdict::stale_root;
    }
    turn.governors = governor_keys(fields.current());
    return turn;
  }

  Frontier next_start() const {
    Frontier start = frontier;
    start.skip_to(start_of_next_seal(fields.sealed(), head.end));
    return start;
  }

  Frontier grown_by(const Scan& scan) const {
    Frontier grown = next_start();
    for (const ScanRow& row : scan.rows) grown.append(row.leaf);
    return grown;
  }

  const LedgerId id;
  SpentSet& spent;
  SpentHash sealed_spent;
  SpentHash unsealed_spent;  // With the sealed.
  SealHeader head;
  Frontier frontier;
  Window window;
  RecentKeys keys;
  SealNumber newest_unrecalled = 0;  // `keys` lacks the seals up to this one.
  TranscriptRunner fields;
  NextSeal next_seal{Format::v1, {}};
  std::optional<Snapshot> snapshot;
  Result<> understood;

 private:
  Receipt judge_transaction(const Prepared& prepared) {
    const Statement& statement = std::get<Transaction>(prepared.record).statement;
    PLEDGER_CHECK(prepared.transactions.size() == 1);
    const std::span<const Nullifier> spends = prepared.transactions.front().spends;
    // First, or a late retry of a committed spend would look like a failure.
    const std::optional<Spend> first = spent.find(spends.front());
    if (first && first->id == shortened(prepared.id)) return {Verdict::committed, first->position};
    if (const Receipt* earlier = window.abort_of(prepared.id)) return *earlier;

    std::span<const crypto::Ciphertext> addends = prepared.addends;
    const bool is_current =
        statement.format == next_seal.format() && window.holds(statement.anchor);
    const Receipt receipt = !is_current ? aborted(Verdict::stale_root)
                            : first || any_spent(spends.subspan(1)) || repeats_a_key(statement) ||
                                    repeats_a_hint(statement)
                                ? aborted(Verdict::spent)
                                : settle(prepared, run(statement, addends));
    if (receipt.verdict != Verdict::committed && !window.has_left(statement.anchor.seal)) {
      const Abort entry{prepared.id, statement.anchor.seal, receipt};
      window.add(entry);
      next_seal.add(entry);
    }
    return receipt;
  }

  Receipt judge_act(const Act& act, const Prepared& prepared, uint64_t unix_time_ms) {
    const Turn turn = turn_of(act.motion, unix_time_ms);
    if (turn.objection) return aborted(*turn.objection);
    const size_t signed_by = std::ranges::count_if(
        prepared.signers, [&](const auto& key) { return is_listed(kGovernorsField, key); });
    if (!is_majority(signed_by, turn.governors.size())) {
      return aborted(Verdict::under_signed);
    }
    const bool is_spent =
        std::ranges::any_of(prepared.transactions,
                            [&](const auto& one) { return any_spent(one.spends); }) ||
        std::ranges::any_of(transactions_of(act.motion),
                            [&](const auto* one) { return repeats_a_key(one->statement); });
    return is_spent ? aborted(Verdict::spent) : enact(act.motion, prepared);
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
      return aborted(Verdict::transcript_failed);
    }
    fields.keep();
    Position position = next_seal.end();
    for (const auto& effects : prepared.transactions) {
      const auto entries = spends_of(effects, position++);
      spent.add(entries);
      unsealed_spent = with(unsealed_spent, entries);
    }
    add_keys(transactions_of(prepared.record), head.number + 1);
    if (const auto* one = std::get_if<Transaction>(&prepared.record)) {
      add_hint(one->statement, one->statement.delivery.peer_tag, head.number + 1);
    }
    next_seal.add(prepared);
    // The spent set and the seal must give each transaction the same position.
    PLEDGER_CHECK(next_seal.end() == position + std::holds_alternative<Act>(prepared.record));
    return {Verdict::committed, next_seal.end() - 1};
  }

  Receipt aborted(Verdict verdict) const { return {verdict, next_seal.end()}; }

  bool repeats_a_key(const Statement& statement) const {
    return keys.has_any(statement.contract, statement.keys);
  }

  bool repeats_a_hint(const Statement& statement) const {
    return statement.format >= Format::v3 &&
           keys.has_any(statement.contract, hint_keys_of(statement));
  }

  bool any_spent(std::span<const Nullifier> nullifiers) {
    return std::ranges::any_of(
        nullifiers, [&](const Nullifier& nullifier) { return spent.find(nullifier).has_value(); });
  }
};

CheckpointHash hash_of(const Checkpoint& checkpoint) {
  const auto& [header, frontier, spent, window, fields, aborts] = checkpoint;
  if (header.format < Format::v3)
    return crypto::hash<CheckpointHash>("pledger.checkpoint", checkpoint);
  return crypto::hash<CheckpointHash>("pledger.checkpoint", header, frontier, spent, window,
                                      fields.hash(), aborts);
}

bool vouches_for(const Seal& seal, const Snapshot& snapshot) {
  return seal.header.previous == hash_of(snapshot.checkpoint.header) &&
         coded_history_in(seal.scan.changes) == snapshot.coded &&
         snapshot.coded.snapshot == hash_of(snapshot.checkpoint);
}

Ledger::Ledger(const LedgerId& id, SpentSet& spent, const std::optional<Checkpoint>& checkpoint)
    : state_(std::make_unique<State>(id, spent)) {
  if (!checkpoint) return;
  PLEDGER_CHECK(checkpoint->frontier.size == checkpoint->header.end);
  state_->head = checkpoint->header;
  state_->frontier = checkpoint->frontier;
  state_->sealed_spent = state_->unsealed_spent = checkpoint->spent;
  state_->window = Window(checkpoint->header.number, checkpoint->window, checkpoint->aborts);
  state_->fields = TranscriptRunner(checkpoint->fields);
  state_->understood = check_understood(checkpoint->fields.entries());
  state_->keys = RecentKeys(head().number);
  if (format() != Format::v1) state_->newest_unrecalled = head().number;
  state_->next_seal = NextSeal(format(), state_->next_start());
}

Ledger::~Ledger() = default;

std::optional<SealNumber> Ledger::seal_to_recall() const {
  const SealNumber seal = state_->newest_unrecalled;
  return seal >= RecentKeys::first_kept(head().number) ? std::optional(seal) : std::nullopt;
}

void Ledger::recall(const SealHeader& header, const Evidence& evidence) {
  PLEDGER_CHECK(header.number == seal_to_recall());
  state_->add_keys(evidence, header.number);
  --state_->newest_unrecalled;
}

Result<Sealed> Ledger::found(const Motion& founding, uint64_t unix_time_ms) {
  if (end() != 0 || founding.sequence != 0) {
    return fail("bad_genesis", "the founding act must be act 0 of an empty ledger");
  }
  const auto prepared = prepare(state_->id, Act{founding, {}}, SIZE_MAX);
  PLEDGER_TRY(prepared);
  state_->next_seal = NextSeal(founding.format, {});
  state_->raise_format(founding.format);
  if (state_->enact(founding, *prepared).verdict != Verdict::committed) {
    return fail("bad_genesis", "a step of the founding act does not hold; do the shares add up?");
  }
  return *seal({}, unix_time_ms);
}

std::vector<Receipt> Ledger::apply(std::span<const Prepared> records, uint64_t unix_time_ms) {
  PLEDGER_CHECK(!seal_to_recall());
  PLEDGER_CHECK(is_known(format()));
  // Each record's lookups are fetched from memory while the one before it is judged and hashed.
  if (!records.empty()) state_->foresee(records.front());
  std::vector<Receipt> receipts;
  receipts.reserve(records.size());
  for (size_t at = 0; at < records.size(); ++at) {
    if (at + 1 < records.size()) state_->foresee(records[at + 1]);
    receipts.push_back(state_->judge(records[at], unix_time_ms));
  }
  return receipts;
}

void Ledger::add_sums(const DecodedSums& sums) {
  for (const auto& [key, sum] : sums) state_->add_sum(key, sum);
}

void Ledger::carry(std::span<const Abort> aborts) {
  for (const Abort& entry : aborts) state_->next_seal.add(entry);
}

std::optional<Sealed> Ledger::seal(LogPoint closed_at, uint64_t unix_time_ms, bool even_if_empty) {
  const bool raises_format = format_of(state_->fields.current()) != format();
  if (end() == head().end && !even_if_empty && !raises_format) return std::nullopt;
  SealHeader header{.number = head().number + 1,
                    .previous = head_hash(),
                    .closed_at = closed_at,
                    .unix_time_ms = std::max(unix_time_ms, head().unix_time_ms)};
  NextSeal& next_seal = state_->next_seal;
  if (next_seal.format() != Format::v1) header.spent = state_->unsealed_spent;
  PLEDGER_CHECK(next_seal.end() >= head().end);
  std::optional<SharedState> state_before;
  if (head().number > 0 &&
      holds_state(next_seal.format(), next_seal.has_acts(), sealed_fields().bytes(),
                  start_of_next_seal(sealed_fields(), head().end), end())) {
    state_before = {head(), state_->frontier, sealed_fields()};
    state_->write_system(Assign{kStateSealField, encode(header.number)});
  }
  if (next_seal.has_acts() && next_seal.format() != Format::v1 && head().number > 0) {
    state_->date_unsealed_acts(header.unix_time_ms);
    if (next_seal.format() >= Format::v3) state_->note_former_governors();
  }
  if (next_seal.format() >= Format::v4) {
    for (const FieldChange& change : index_changes(sealed_fields(), header.number, header.previous))
      record(change);
  }
  const auto [changes, running_sums] = state_->close_fields(header.unix_time_ms);
  SealFiles files = next_seal.close(header, head().outlines, changes, running_sums, state_before);
  state_->advance(header, next_seal.frontier(), changes, next_seal.aborts());
  next_seal = NextSeal(format(), state_->next_start(), files);
  return Sealed{header, std::move(files), state_->frontier};
}

void Ledger::raise_format(Format format) { state_->raise_format(format); }

bool Ledger::record(CodedHistory coded) {
  const CodedHistory last = coded_history_of(sealed_fields());
  if (coded.segments <= last.segments || coded.through <= last.through ||
      coded.through > head().number) {
    return false;
  }
  Checkpoint present = checkpoint();
  coded.snapshot = hash_of(present);
  state_->write_system(Assign{kCodedField, encode(coded)});
  state_->snapshot = {std::move(present), std::move(coded)};
  return true;
}

void Ledger::record(const FieldChange& change) {
  const auto& [contract, field, item] = change.key;
  PLEDGER_CHECK(contract == kSystem && change.value);
  state_->write_system(item ? Query(Insert{field, *item, *change.value})
                            : Assign{field, *change.value});
}

Sealed Ledger::begin_epoch(const SignedUpdate& link) {
  const Recovery& recovery = link.recovery.value().terms;
  const LogPoint point =
      point_of_first_seals(recovery.kept, head().number + 1 - recovery.kept.number);
  if (head_hash() == recovery.kept.hash) {
    PLEDGER_CHECK(end() == recovery.kept.end);
    state_->write_system(Clear{kStartsField});
    record(change_of(link));
    record(change_of(Voters{link.update.voters}));
    record(FieldChange{{kSystem, kEpochField},
                       encode(EpochStart{recovery.epoch, recovery.first_position})});
  } else {
    PLEDGER_CHECK(head().previous == recovery.kept.hash && end() == recovery.first_position);
  }
  return *seal(point, head().unix_time_ms, true);
}

std::optional<Snapshot> Ledger::take_snapshot() { return std::exchange(state_->snapshot, {}); }

Result<> Ledger::absorb(const Seal& seal, FillerRule filler) {
  PLEDGER_TRY(check(seal, filler));
  const SealHeader& header = seal.header;
  const Frontier grown = state_->grown_by(seal.scan);
  if (header.number != head().number + 1 || header.previous != head_hash() ||
      header.end != grown.size || header.root != grown.root()) {
    return fail("diverged",
                fmt::format("seal {} does not follow seal {}", header.number, head().number));
  }
  const auto spends = spends_of(seal);
  PLEDGER_TRY(spends);
  const SpentHash spent = with(state_->sealed_spent, *spends);
  if (header.format != Format::v1 && header.spent != spent) {
    return fail("diverged", fmt::format("seal {} follows other nullifiers", header.number));
  }
  state_->unsealed_spent = spent;
  if (auto coded = coded_history_in(seal.scan.changes)) {
    state_->snapshot = {checkpoint(), std::move(*coded)};
  }
  if (end() > head().end) {
    state_->spent.forget_from(head().end);
    state_->keys.forget_unsealed();
  }
  state_->spent.add(*spends);
  state_->add_keys(seal.evidence, header.number);
  state_->advance(header, grown, seal.scan.changes, seal.evidence.aborts);
  state_->next_seal = NextSeal(format(), state_->next_start());
  return {};
}

const Result<>& Ledger::understood() const { return state_->understood; }

std::optional<Position> Ledger::position_of(const Prepared::Effects& transaction) const {
  const std::optional<Spend> first = state_->spent.find(transaction.spends.front());
  if (!first || first->id != shortened(transaction.id)) return std::nullopt;
  return first->position;
}

Turn Ledger::turn_of(const Motion& motion) const { return state_->turn_of(motion, 0); }

Format Ledger::format() const { return state_->format(); }

const SealHeader& Ledger::head() const { return state_->head; }

SealHash Ledger::head_hash() const {
  return head().number == 0 ? SealHash{state_->id.bytes} : hash_of(head());
}

const Frontier& Ledger::sealed_frontier() const { return state_->frontier; }

Position Ledger::end() const { return state_->next_seal.end(); }

const Fields& Ledger::sealed_fields() const { return state_->fields.sealed(); }

Checkpoint Ledger::checkpoint() const {
  return {head(),
          state_->frontier,
          state_->sealed_spent,
          state_->window.roots(),
          sealed_fields(),
          state_->window.sealed_aborts()};
}

}  // namespace pledger::ledger
