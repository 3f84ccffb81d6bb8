#include "validator/intake/precheck.h"

#include "base/check.h"

namespace pledger::validator {
namespace {

using protocol::Answer;

constexpr size_t kMaxWaitingBytes = 16 << 20;
constexpr size_t kMaxRefusals = 16'384;
constexpr size_t kMaxExpired = 256;  // Half a second's work, after which wallets would ask another.

// Checks at most one signature for each governor, and drops all that do not count.
Result<Submission> check_signers(const ledger::LedgerId& ledger, ledger::Act act,
                                 std::vector<crypto::SignerKey> unheard) {
  const size_t governors = unheard.size();
  const ledger::RecordId id = ledger::id_of(ledger, act.motion);
  bool has_forgery = false;
  for (const ledger::Endorsement& one : std::exchange(act.endorsements, {})) {
    if (std::erase(unheard, one.governor) == 0) continue;
    if (crypto::is_signed_by(one.governor, id, one.signature)) {
      act.endorsements.push_back(one);
    } else {
      has_forgery = true;
    }
  }
  if (ledger::is_majority(act.endorsements.size(), governors)) {
    return submission_of(ledger, std::move(act));
  }
  return fail(has_forgery ? "invalid" : "under_signed", "too few governors have signed it");
}

// This comes before the signatures, so that a wallet can ask about a proposal that has none yet.
ledger::Turn turn_of(const Setup& setup, const ledger::Ledger& ledger,
                     const ledger::Motion& motion) {
  ledger::Turn turn = ledger.turn_of(motion);
  const std::optional<ledger::ValidatorChange> change = ledger::change_in(motion);
  if (turn.objection || !change) return turn;
  ledger::WantedValidators wanted(setup.genesis->charter, ledger.sealed_fields());
  if (wanted.apply(*change) &&
      !discovery::check_joiner_addresses(*change, wanted, setup.addresses)) {
    turn.objection = ledger::Verdict::transcript_failed;
  }
  return turn;
}

}  // namespace

// A caller whose record counts towards the limit for as long as this lives.
struct Precheck::Waiting {
  Waiting(std::shared_ptr<std::atomic<size_t>> total, size_t bytes, Respond respond)
      : total(std::move(total)), bytes(bytes), respond(std::move(respond)) {
    *this->total += bytes;
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() { *total -= bytes; }

  std::shared_ptr<std::atomic<size_t>> total;
  size_t bytes;
  Respond respond;
};

std::unique_ptr<Precheck::Waiting> Precheck::take(size_t bytes, Respond respond) {
  if (*waiting_bytes_ < kMaxWaitingBytes) {
    return std::make_unique<Waiting>(waiting_bytes_, bytes, std::move(respond));
  }
  respond({Answer::busy});
  return nullptr;
}

void Precheck::check_transaction(Submission submission, Respond respond) {
  if (const auto refused = refusals_.find(submission.key); refused != refusals_.end()) {
    return respond({Answer::judged, refused->second, Outcome::Source::precheck});
  }
  // This comes before the lookup, which must cover every seal that could have held the transaction.
  const bool has_expired = cross_checked_.number > ledger::kWindowSeals &&
                           std::get<ledger::Transaction>(submission.record).statement.anchor.seal <=
                               ledger::before_window(cross_checked_.number);
  // Nearly every transaction is new, and should not queue behind the replay of others to learn so.
  if (replay_.is_surely_unspent(submission.effects.value().spends.front())) {
    return check_uncommitted(std::move(submission), std::move(respond), has_expired);
  }
  auto waiting = take(submission.bytes, std::move(respond));
  if (!waiting) return;
  auto find = [effects = submission.effects.value()](const ledger::Ledger& ledger) {
    return ledger.position_of(effects);
  };
  auto go_on = [this, has_expired, submission = std::move(submission),
                waiting = std::move(waiting)](std::optional<ledger::Position> position) mutable {
    if (position && *position < cross_checked_.end) {
      return waiting->respond(
          {Answer::judged, {ledger::Verdict::committed, *position}, Outcome::Source::precheck});
    }
    check_uncommitted(std::move(submission), std::move(waiting->respond), has_expired && !position);
  };
  replay_.inspect(std::move(find), lifetime_.guard(std::move(go_on)));
}

void Precheck::check_uncommitted(Submission submission, Respond respond, bool has_expired) {
  if (!has_expired) return pass_on(std::move(submission), std::move(respond));
  if (expired_.size() >= kMaxExpired) return respond({Answer::busy});
  expired_.push_back({std::move(submission.record), std::move(respond)});
  if (expired_.size() == 1) verify_oldest_expired();
}

// A bad proof is `invalid` whatever its root. They go one at a time, so that the other verifiers
// stay free for what can commit.
void Precheck::verify_oldest_expired() {
  offload(
      context_.threads.verifiers, context_.threads.loop,
      [&context = context_, record = std::move(expired_.front().record)] {
        context.metrics.proofs_verified.Increment();
        return context.verifier.verify_all(context.rules.ledger(), record);
      },
      lifetime_.guard([this](bool holds) {
        Respond respond = std::move(expired_.front().respond);
        expired_.pop_front();
        if (!expired_.empty()) verify_oldest_expired();
        holds ? refuse_as_expired(std::move(respond)) : respond({Answer::invalid});
      }));
}

// A minority gives no verdict, and a receipt comes after every commit that anyone was told before.
void Precheck::refuse_as_expired(Respond respond) {
  events_.confirm([respond = std::move(respond)](Outcome outcome) mutable {
    if (outcome.answer != Answer::confirmed) return respond(outcome);
    respond({Answer::judged,
             {ledger::Verdict::stale_root, outcome.receipt.position},
             Outcome::Source::precheck});
  });
}

void Precheck::pass_on(Submission submission, Respond respond) {
  const SubmissionKey key = submission.key;
  events_.passed(
      std::move(submission),
      lifetime_.guard([this, key, respond = std::move(respond)](Outcome outcome) mutable {
        if (outcome.answer == Answer::judged) remember_refusal(key, outcome.receipt);
        respond(outcome);
      }));
}

// A transaction that was refused never commits. An act may, when its turn comes.
void Precheck::remember_refusal(const SubmissionKey& key, const ledger::Receipt& receipt) {
  if (receipt.verdict == ledger::Verdict::committed || !refusals_.emplace(key, receipt).second) {
    return;
  }
  refusals_by_age_.push_back(key);
  if (refusals_by_age_.size() > kMaxRefusals) {
    refusals_.erase(refusals_by_age_.front());
    refusals_by_age_.pop_front();
  }
  PLEDGER_CHECK(refusals_.size() == refusals_by_age_.size());
}

// The Confirm brings this ledger up to date, or it might refuse an act whose turn has come.
void Precheck::check_act(ledger::Act act, Respond respond) {
  auto waiting = take(encoded_size(act), std::move(respond));
  if (!waiting) return;
  events_.confirm(lifetime_.guard(
      [this, act = std::move(act), waiting = std::move(waiting)](Outcome outcome) mutable {
        if (outcome.answer != Answer::confirmed) return waiting->respond(outcome);
        check_turn(std::move(act), std::move(waiting));
      }));
}

void Precheck::check_turn(ledger::Act act, std::unique_ptr<Waiting> waiting) {
  const auto shared = std::make_shared<ledger::Act>(std::move(act));
  auto go_on = [this, shared, waiting = std::move(waiting)](ledger::Turn turn) mutable {
    if (turn.objection) return refuse_act({*turn.objection, turn.end}, std::move(waiting));
    offload(
        context_.threads.verifiers, context_.threads.loop,
        [ledger = context_.rules.ledger(), shared, governors = std::move(turn.governors)] {
          return check_signers(ledger, std::move(*shared), governors);
        },
        lifetime_.guard([this, end = turn.end,
                         waiting = std::move(waiting)](Result<Submission> checked) mutable {
          if (checked) return events_.passed(std::move(*checked), std::move(waiting->respond));
          if (checked.error().code != "under_signed") return waiting->respond({Answer::invalid});
          refuse_act({ledger::Verdict::under_signed, end}, std::move(waiting));
        }));
  };
  replay_.inspect(
      [&setup = context_.setup, shared](const ledger::Ledger& ledger) {
        return turn_of(setup, ledger, shared->motion);
      },
      lifetime_.guard(std::move(go_on)));
}

// Like any verdict, it leaves only once a peer has vouched for the state that it rests on.
void Precheck::refuse_act(const ledger::Receipt& receipt, std::unique_ptr<Waiting> waiting) {
  events_.confirm([receipt, waiting = std::move(waiting)](Outcome outcome) {
    if (outcome.answer != Answer::confirmed) return waiting->respond(outcome);
    waiting->respond({Answer::judged, receipt, Outcome::Source::precheck});
  });
}

}  // namespace pledger::validator
