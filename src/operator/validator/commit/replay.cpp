#include "validator/commit/replay.h"

#include <random>

#include "base/overloaded.h"
#include "crypto/hash.h"
#include "crypto/random.h"
#include "ledger/period_end.h"
#include "ledger/starts.h"
#include "ledger/system_fields.h"
#include "ledger/wanted_format.h"
#include "validator/batches/body_exchange.h"
#include "validator/commit/holders.h"
#include "validator/commit/own_chain.h"
#include "validator/commit/row_order.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxWaitingBytes = 64 << 20;

Head head_of(const ledger::Ledger& ledger, order::Index applied) {
  return {std::max(applied, ledger.head().closed_at.index),
          ledger.end(),
          ledger.head(),
          ledger.head_hash(),
          ledger.format(),
          ledger::wanted_format_of(ledger.sealed_fields()),
          ledger::coded_history_of(ledger.sealed_fields()),
          ledger::state_seal_of(ledger.sealed_fields())};
}

size_t size_of(const CommittedEntry& entry) {
  size_t bytes = 0;
  if (const auto* bodies = std::get_if<std::vector<CommittedBody>>(&entry.work)) {
    for (const CommittedBody& committed : *bodies) bytes += committed.body->batch.size();
  }
  return bytes;
}

}  // namespace

// The part that lives on the replay thread.
class Replay::Runner {
 public:
  Runner(const Context& context, std::shared_ptr<store::StoredLedger> stored)
      : context_(context),
        stored_(std::move(stored)),
        ledger_(stored_->ledger()),
        hash_{ledger_.head_hash().bytes} {
    read_sealed_fields();
  }

  Head head() const {
    Head head = head_of(ledger_, applied_);
    head.unsealed_bytes = unsealed_bytes_;
    head.validators = validators_;
    head.roll = roll_;
    head.has_unsealed_voters = has_unsealed_voters_;
    head.period_end_ms = period_end_ms_;
    return head;
  }

  void set_sample_chance(double chance) { sample_chance_ = chance; }  // From any thread.

  template <class Items>
  Result<Progress> run(Items& items) {
    try {
      for (auto item = items.begin(); item != items.end() && health_; ++item) health_ = step(*item);
    } catch (const store::NullifiersUnreadable& error) {
      health_ = fail(store::kDamaged, error.what());
    }
    PLEDGER_TRY(health_);
    progress_.head = head();
    return std::exchange(progress_, {});
  }

 private:
  Result<> step(CommittedEntry& entry) {
    if (entry.point.index <= ledger_.head().closed_at.index) return {};
    if (!is_known(ledger_.format())) {
      return fail(ledger::kNeedsUpgrade, "the ledger has a newer format; upgrade this validator");
    }
    PLEDGER_CHECK(entry.point.index > applied_);  // No entry is replayed twice.
    applied_ = entry.point.index;
    progress_.marks.push_back({{applied_, hash_}});
    const Overloaded apply{
        [&](std::vector<CommittedBody>& bodies) {
          judge(bodies, entry.unix_time_ms);
          return Result<>{};
        },
        [&](const CloseSeal& command) { return close(entry.point, command); },
        [&](const SwitchFormat& command) {
          if (command.format == ledger::wanted_format_of(ledger_.sealed_fields())) {
            ledger_.raise_format(command.format);
          }
          return close(entry.point, {command.unix_time_ms});
        },
        [&](const RecordUpdate& command) { return record(entry.point, command); },
        [&](const RecordCallOff& command) { return record(entry.point, command); },
        [&](const order::Membership& membership) {
          ledger_.record(change_of(ledger::Voters{membership.voters, membership.next}));
          has_unsealed_voters_ = true;
          return Result<>{};
        },
        [&](const order::Start& start) {
          ledger_.record({ledger::key_of_start(start.node), encode(start.nonce)});
          has_starts_ = true;
          return Result<>{};
        },
        [&](const RecordSegment& command) { return record(entry.point, command); }};
    return std::visit(apply, entry.work);
  }

  Result<> record(order::Point point, const RecordUpdate& command) {
    // Its signers may have been given an act that this history lacks.
    const bool holds = validators_->next &&
                       encode(*validators_->next) == encode(command.update.update) &&
                       advanced(validators_->set, std::array{command.update}) != validators_->set;
    if (holds) ledger_.record(change_of(command.update));
    return close(point, {command.unix_time_ms, holds});
  }

  Result<> record(order::Point point, const RecordCallOff& command) {
    const ledger::WantedValidators wanted(context_.setup.genesis->charter, ledger_.sealed_fields());
    if (wanted.due_call_off()) ledger_.record(*wanted.due_call_off());
    return close(point, {command.unix_time_ms, wanted.due_call_off().has_value()});
  }

  // Holders have signed for as long as the ledger has recorded starts.
  Result<> record(order::Point point, const RecordSegment& command) {
    const bool holds = !has_starts_ || is_signed_by_enough_holders(*validators_->set, command);
    return close(point, {command.unix_time_ms, holds && ledger_.record(command.coded)});
  }

  void read_sealed_fields() {
    validators_ =
        read_sealed_set(context_.setup.genesis->charter, ledger_.sealed_fields(), validators_);
    roll_ = std::make_shared<const order::Roll>(roll_of(*validators_, ledger_.sealed_fields()));
    has_starts_ |= !roll_->starts.empty();
    has_unsealed_voters_ = false;
    period_end_ms_ = ledger::next_period_end(ledger_.sealed_fields(), ledger_.head().unix_time_ms);
  }

  // The key of a validator that has been removed may be a thief's, so it vouches for no proof.
  PreparedBatch records_to_judge(CommittedBody& committed) const {
    const auto is_present = [&](const Attestation& one) {
      return validators_->set->is_member(one.signer);
    };
    if (!std::ranges::all_of(committed.body->attestations, is_present)) return {};
    return committed.records ? std::move(*committed.records)
                             : prepare_again(context_, *committed.body);
  }

  Result<> close(order::Point point, const CloseSeal& command) {
    progress_.closed_seal = true;
    auto sealed =
        ledger_.seal({point.index, point.term}, command.unix_time_ms, command.even_if_empty);
    if (!sealed) return {};
    if (!attested_.empty()) progress_.attested.push_back({sealed->header, std::move(attested_)});
    return keep(std::move(*sealed));
  }

  Result<> step(FetchedSeal& fetched) {
    const ledger::SealNumber number = fetched.seal.header.number;
    if (number <= ledger_.head().number) return {};
    PLEDGER_TRY(
        ledger_.absorb(fetched.seal, ledger::filler_rule_of(context_.setup.genesis->charter)));
    progress_.absorbed = progress_.closed_seal = true;
    progress_.certificate = std::move(fetched.certificate);
    progress_.fetched_at = fetched.fetched_at;
    progress_.marks.push_back({{fetched.seal.header.closed_at.index}});
    return keep({fetched.seal.header, std::move(fetched.files), ledger_.sealed_frontier()});
  }

  void judge(std::span<CommittedBody> bodies, uint64_t unix_time_ms) {
    std::vector<PreparedBatch> batches;
    std::vector<BodyId> ids;
    for (CommittedBody& committed : bodies) {
      batches.push_back(records_to_judge(committed));
      ids.push_back(committed.id);
    }
    if (may_mix(ledger_.format(), batches))
      return judge_together(bodies, batches, mixed_order(ids, batches), unix_time_ms);
    for (size_t at = 0; at < bodies.size(); ++at) {
      judge_together(bodies.subspan(at, 1), {&batches[at], 1}, order_as_taken(batches[at]),
                     unix_time_ms);
    }
  }

  void judge_together(std::span<const CommittedBody> bodies, std::span<PreparedBatch> batches,
                      std::span<const Seat> order, uint64_t unix_time_ms) {
    std::vector<ledger::Prepared> records;
    records.reserve(order.size());
    for (const Seat& seat : order)
      records.push_back(std::move(batches[seat.batch].records[seat.record]));
    ledger::Position next = ledger_.end();
    const std::vector<ledger::Receipt> receipts = ledger_.apply(records, unix_time_ms);

    std::vector<std::vector<ledger::Receipt>> by_body;
    by_body.reserve(batches.size());
    for (const PreparedBatch& batch : batches) by_body.emplace_back(batch.records.size());
    for (size_t at = 0; at < order.size(); ++at) {
      const auto [batch, record] = order[at];
      const ledger::Receipt& receipt = by_body[batch][record] = receipts[at];
      // A record that is sent again has the position that it had before.
      if (receipt.verdict != ledger::Verdict::committed || receipt.position < next) {
        subtract(records[at].record, batches[batch].sums);
        continue;
      }
      const ledger::Position first = std::exchange(next, receipt.position + 1);
      note_attesters(*bodies[batch].body, static_cast<uint32_t>(next - first));
      draw_sample(records[at].record);
    }
    for (size_t at = 0; at < bodies.size(); ++at) {
      ledger_.add_sums(batches[at].sums);
      note_judged(bodies[at], std::move(by_body[at]));
    }
  }

  void note_attesters(const Body& body, uint32_t rows) {
    if (attested_.empty() || !std::ranges::equal(attested_.back().attesters, body.attestations, {},
                                                 {}, &Attestation::signer)) {
      attested_.emplace_back();
      for (const Attestation& one : body.attestations)
        attested_.back().attesters.push_back(one.signer);
    }
    attested_.back().rows += rows;
  }

  void draw_sample(const ledger::Record& record) {
    std::bernoulli_distribution is_drawn(sample_chance_);
    for (const ledger::Transaction* transaction : transactions_of(record)) {
      ++progress_.new_proofs;
      if (is_drawn(secret_dice_))
        progress_.sampled.push_back({ledger_.head().number + 1, *transaction});
    }
  }

  void note_judged(const CommittedBody& committed, std::vector<ledger::Receipt> receipts) {
    const Body& body = *committed.body;
    unsealed_bytes_ += body.batch.size();
    mark(crypto::hash<ReplayHash>("pledger.replay", hash_, committed.id, receipts));
    progress_.marks.back().origins.push_back(body.origin());
    if (body.origin() == context_.self()) {
      progress_.judged.push_back({committed.id, std::move(receipts), applied_});
    }
  }

  void mark(const ReplayHash& hash) { progress_.marks.back().mark.hash = hash_ = hash; }

  Result<> keep(ledger::Sealed sealed) {
    PLEDGER_TRY(ledger_.understood());
    const auto shared = std::make_shared<const ledger::Sealed>(std::move(sealed));
    PLEDGER_TRY(stored_->hold({shared, &shared->files}));
    unsealed_bytes_ = 0;
    attested_.clear();
    read_sealed_fields();
    Mark& closing = progress_.marks.back().mark;
    closing.before_seal = closing.hash;
    mark({ledger::hash_of(shared->header).bytes});
    progress_.seals.push_back(shared);
    progress_.votes.push_back(head_vote(ledger_, *validators_->set));
    return {};
  }

  const Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  ledger::Ledger& ledger_;
  ReplayHash hash_;
  order::Index applied_ = 0;
  size_t unsealed_bytes_ = 0;
  SharedSealedSet validators_;
  std::shared_ptr<const order::Roll> roll_;
  bool has_unsealed_voters_ = false;
  std::optional<uint64_t> period_end_ms_;
  bool has_starts_ = false;
  std::vector<store::AttestedBatch> attested_;  // Since the last seal.
  std::atomic<double> sample_chance_ = 0;
  std::mt19937_64 secret_dice_{crypto::random<uint64_t>()};
  Progress progress_;
  Result<> health_;
};

Replay::Replay(Context& context, std::shared_ptr<store::StoredLedger> stored,
               Callback<Result<Progress>> on_progress)
    : context_(context),
      stored_(std::move(stored)),
      runner_(std::make_shared<Runner>(context, stored_)),
      on_progress_(std::move(on_progress)),
      head_(runner_->head()) {}

template <class Work>
void Replay::run(size_t bytes, Work work) {
  waiting_bytes_ += bytes;
  if (waiting_jobs_++ == 0) progressed_at_ = context_.now();
  offload(
      context_.threads.replay, context_.threads.loop,
      [runner = runner_, work = std::move(work)]() mutable { return runner->run(work); },
      lifetime_.guard([this, bytes, started = context_.now()](Result<Progress> progress) {
        waiting_bytes_ -= bytes;
        --waiting_jobs_;
        progressed_at_ = context_.now();
        if (progress) {
          PLEDGER_CHECK(progress->head.applied >= head_.applied &&
                        progress->head.seal.number >= head_.seal.number);
          head_ = progress->head;
        }
        context_.metrics.observe(Stage::replay, context_.now() - started);
        on_progress_(std::move(progress));
      }));
}

Result<> Replay::apply_now(const Context& context, std::shared_ptr<store::StoredLedger> stored,
                           std::vector<CommittedEntry> entries) {
  return Runner(context, std::move(stored)).run(entries).map([](const Progress&) {});
}

void Replay::read_ahead(std::span<const ledger::Prepared> records) {
  if (!stored_->nullifiers().reads_disk()) return;
  std::vector<ledger::Nullifier> nullifiers;
  for (const ledger::Prepared& record : records) {
    for (const auto& effects : record.transactions) {
      nullifiers.insert(nullifiers.end(), effects.spends.begin(), effects.spends.end());
    }
  }
  context_.threads.helpers.run([stored = stored_, nullifiers = std::move(nullifiers)] {
    stored->nullifiers().read_ahead(nullifiers);
  });
}

void Replay::apply(std::vector<CommittedEntry> entries) {
  size_t bytes = 0;
  for (const CommittedEntry& entry : entries) bytes += size_of(entry);
  run(bytes, std::move(entries));
}

void Replay::absorb(FetchedSeal fetched) {
  const size_t bytes = ledger::size_of(fetched.files);
  run(bytes, std::array{std::move(fetched)});
}

void Replay::set_sample_chance(double chance) { runner_->set_sample_chance(chance); }

bool Replay::overloaded() const {
  return waiting_bytes_ > kMaxWaitingBytes || stored_->overloaded();
}

std::optional<Instant> Replay::busy_since() {
  if (!stored_->overloaded()) {
    disk_overloaded_at_.reset();
  } else if (!disk_overloaded_at_) {
    disk_overloaded_at_ = context_.now();
  }
  if (waiting_jobs_ == 0) return disk_overloaded_at_;
  return std::min(progressed_at_, disk_overloaded_at_.value_or(progressed_at_));
}

CommittedEntry entry_to_replay(order::Point point, const order::Payload& payload,
                               absl::FunctionRef<CommittedBody(const BodyId&)> take_body) {
  if (const auto* membership = std::get_if<order::Membership>(&payload))
    return {point, *membership};
  if (const auto* rejoin = std::get_if<order::Rejoin>(&payload)) return {point, rejoin->start};
  const Overloaded entry_of{[&](const OrderBodies& command) {
                              std::vector<CommittedBody> bodies;
                              bodies.reserve(command.ids.size());
                              for (const BodyId& id : command.ids) bodies.push_back(take_body(id));
                              return CommittedEntry{point, std::move(bodies), command.unix_time_ms};
                            },
                            [&](const auto& command) { return CommittedEntry{point, command}; }};
  return std::visit(entry_of, command_of(payload));
}

order::Point point_of(const ledger::SealHeader& header) {
  return {header.closed_at.index, header.closed_at.term};
}

}  // namespace pledger::validator
