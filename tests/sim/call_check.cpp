#include "sim/call_check.h"

#include <algorithm>

#include "protocol/envelope.h"

namespace pledger::sim {
namespace {

using ledger::Verdict;
using protocol::Answer;

constexpr Duration kMinorityKnowsWithin = 2s;

}  // namespace

CallCheck::Arrival CallCheck::on_call(size_t validator, ByteView envelope) {
  const Founding& founding = world_.founding;
  const auto opened =
      protocol::open_call(founding.id, founding.validators[validator].envelope, envelope).value();
  Arrival arrival{.reply_key = opened.reply_key, .told_end = told_end_};
  const auto* record = std::get_if<ledger::Record>(&opened.call.value());
  arrival.is_confirm = std::holds_alternative<protocol::Confirm>(*opened.call);
  if (const auto* fetch = std::get_if<protocol::Fetch>(&*opened.call)) {
    arrival.is_fetch = true;
    report_[Count::slots] += fetch->kind == protocol::Fetch::Kind::row;
  }
  if (const auto* transaction = std::get_if<ledger::Transaction>(record)) {
    arrival.transaction = ledger::id_of(transaction->statement);
    const auto [sent, is_new] =
        sent_.try_emplace(*arrival.transaction, Sent{transaction->statement});
    arrival.is_first_copy = is_new;
    ++sent->second.copies_taken;
  }
  return arrival;
}

void CallCheck::on_reply(const Arrival& call, ByteView envelope,
                         std::optional<Duration> in_minority_for) {
  if (call.is_fetch) return;
  const protocol::Reply reply = protocol::open_reply(call.reply_key, envelope).value();
  if (reply.seal > 0) on_seal(reply.seal, reply.seal_hash);
  report_.require(reply.answer != Answer::invalid, Promise::verdict_is_right,
                  "a wallet's transaction was called invalid");
  if (call.transaction && reply.answer == Answer::judged)
    on_receipt(*call.transaction, reply.receipt);
  if (call.transaction && (reply.answer == Answer::unavailable || reply.answer == Answer::busy)) {
    --sent_.at(*call.transaction).copies_taken;
  }
  if (reply.answer == Answer::confirmed) {
    report_.require(reply.receipt.position >= call.told_end, Promise::reads_are_fresh,
                    "a confirmed position is short of an earlier commit");
    told_end_ = std::max(told_end_, reply.receipt.position);
  }
  if (!in_minority_for || !(call.is_confirm || call.is_first_copy)) return;
  report_.require(reply.answer != Answer::judged && reply.answer != Answer::confirmed,
                  Promise::minority_refuses, "a minority judged or confirmed");
  report_.require(*in_minority_for < kMinorityKnowsWithin || reply.answer == Answer::unavailable,
                  Promise::minority_refuses, "a minority did not answer `unavailable`");
}

void CallCheck::on_receipt(const ledger::RecordId& id, const ledger::Receipt& receipt) {
  auto& receipts = sent_.at(id).receipts;
  if (std::ranges::count(receipts, receipt) > 0) return;
  receipts.push_back(receipt);
  world_.trace("{} has verdict {} at {}", to_hex(id).substr(0, 8), int(receipt.verdict),
               receipt.position);
  if (receipt.verdict == Verdict::committed) {
    told_end_ = std::max(told_end_, receipt.position + 1);
    on_commit(sent_.at(id).statement);
  }
  report_[Count::spent] += receipt.verdict == Verdict::spent;
  report_[Count::failed_transcripts] += receipt.verdict == Verdict::transcript_failed;
  report_[Count::stale_roots] += receipt.verdict == Verdict::stale_root;
}

void CallCheck::on_seal(ledger::SealNumber number, const ledger::SealHash& hash) {
  report_.require(seal_hashes_.try_emplace(number, hash).first->second == hash,
                  Promise::one_history, "one seal number has had two hashes");
}

bool CallCheck::is_covered_by(const std::vector<ledger::Seal>& seals) const {
  return told_end_ <= seals.back().header.end &&
         seal_hashes_.upper_bound(seals.size()) == seal_hashes_.end();
}

void CallCheck::check_against(const std::vector<ledger::Seal>& seals, const FinalLedger& final) {
  for (const ledger::Seal& seal : seals) on_seal(seal.header.number, ledger::hash_of(seal.header));
  report_.require(is_covered_by(seals), Promise::commit_survives,
                  "the ledger is shorter than callers were told");
  for (const auto& [id, sent] : sent_) {
    const auto found = final.positions.find(id);
    report_.require(sent.copies_taken > 0 || found == final.positions.end(),
                    Promise::verdict_is_right,
                    "a transaction committed though no validator admitted taking it");
    for (const ledger::Receipt& receipt : sent.receipts) {
      if (receipt.verdict == Verdict::committed) {
        report_.require(found != final.positions.end() && found->second == receipt.position,
                        Promise::commit_survives, "a commit is not where its receipt says");
      } else {
        report_.require(found == final.positions.end(), Promise::verdict_is_right,
                        "a transaction was both refused and committed");
        check_receipt(final, sent, receipt);
      }
    }
  }
}

void CallCheck::check_receipt(const FinalLedger& final, const Sent& sent,
                              const ledger::Receipt& receipt) {
  if (receipt.verdict == Verdict::stale_root) {
    return report_.require(!final.is_recent(sent.statement, receipt.position), Promise::root_window,
                           "a root in the window was called stale");
  }
  if (receipt.verdict == Verdict::transcript_failed) {
    // A move of an auction also fails when others fill or close its lot.
    return report_.require(sent.statement.contract != pool::contract() ||
                               final.has_act_between(sent.statement.anchor, receipt.position),
                           Promise::verdict_is_right, "a transcript failed under unchanged terms");
  }
  const auto was_spent = [&](const ledger::Nullifier& nullifier) {
    const auto found = final.spent_at.find(nullifier);
    return found != final.spent_at.end() && found->second < receipt.position;
  };
  const bool spends_twice = std::ranges::any_of(sent.statement.nullifiers, was_spent);
  const bool repeats_a_key = final.has_recent_key(sent.statement, receipt.position);
  report_.require(
      receipt.verdict == Verdict::spent &&
          (spends_twice || repeats_a_key || final.repeats_a_hint(sent.statement, receipt.position)),
      Promise::verdict_is_right, "a transaction was aborted for no reason");
  report_[Count::repeated_keys] += repeats_a_key && !spends_twice;
}

}  // namespace pledger::sim
