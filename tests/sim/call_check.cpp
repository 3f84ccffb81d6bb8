#include "sim/call_check.h"

#include <algorithm>

#include "protocol/envelope.h"

namespace pledger::sim {
namespace {

using ledger::Verdict;
using protocol::Answer;

constexpr Duration kMinorityKnowsWithin = 2s;
constexpr ledger::SealNumber kPromisedRoots = 64;

}  // namespace

CallCheck::Arrival CallCheck::on_call(size_t validator, ByteView envelope) {
  const Founding& founding = world_.founding;
  const auto opened =
      protocol::open_call(founding.id, founding.validators[validator].envelope, envelope).value();
  Arrival arrival{.reply_key = opened.reply_key, .told_end = told_end_};
  if (const auto* record = std::get_if<ledger::Record>(&opened.call.value())) {
    const ledger::Statement& statement = std::get<ledger::Transaction>(*record).statement;
    arrival.record = ledger::id_of(statement);
    arrival.is_first_copy = sent_.try_emplace(*arrival.record, Sent{statement}).second;
  }
  return arrival;
}

void CallCheck::on_reply(const Arrival& call, ByteView sealed,
                         std::optional<Duration> in_minority_for) {
  const protocol::Reply reply = protocol::open_reply(call.reply_key, sealed).value();
  if (reply.seal > 0) on_seal(reply.seal, reply.seal_hash);
  report_.require(reply.answer != Answer::invalid, Promise::verdict_is_right,
                  "a wallet's transaction was called invalid");
  if (reply.answer == Answer::judged) on_receipt(call.record.value(), reply.receipt);
  if (reply.answer == Answer::confirmed) {
    report_.require(reply.receipt.position >= call.told_end, Promise::reads_are_fresh,
                    "a confirmed position is short of an earlier commit");
    told_end_ = std::max(told_end_, reply.receipt.position);
  }
  if (!in_minority_for || (call.record && !call.is_first_copy)) return;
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
  if (receipt.verdict == Verdict::committed) told_end_ = std::max(told_end_, receipt.position + 1);
  report_[Count::spent] += receipt.verdict == Verdict::spent;
  report_[Count::stale_roots] += receipt.verdict == Verdict::stale_root;
}

void CallCheck::on_seal(ledger::SealNumber number, const ledger::SealHash& hash) {
  report_.require(seal_hashes_.try_emplace(number, hash).first->second == hash,
                  Promise::one_history, "one seal number has had two hashes");
}

// The final ledger, indexed.
struct CallCheck::Final {
  Final(const std::vector<ledger::Seal>& seals, Report& report) {
    for (const ledger::Seal& seal : seals) {
      ledger::Position position = seal_ends.empty() ? 0 : seal_ends.back();
      seal_ends.push_back(seal.header.end);
      if (seal.header.number == 1) continue;
      const std::vector<ledger::Record> records = ledger::records_of(seal).value();
      for (const ledger::Record& record : records) {
        add(std::get<ledger::Transaction>(record).statement, position++, report);
      }
    }
  }

  void add(const ledger::Statement& statement, ledger::Position position, Report& report) {
    positions[ledger::id_of(statement)] = position;
    for (const ledger::Nullifier& nullifier : statement.nullifiers) {
      report.require(spent_at.try_emplace(nullifier, position).second, Promise::nullifier_once,
                     "the ledger holds a nullifier twice");
    }
    report.require(is_recent(statement.anchor, position), Promise::root_window,
                   "a transaction committed on a root outside the window");
  }

  // As of the newest seal that can have closed before `position` was filled.
  bool is_recent(const ledger::Anchor& anchor, ledger::Position position) const {
    const size_t newest = std::ranges::upper_bound(seal_ends, position) - seal_ends.begin();
    return anchor.seal <= newest && anchor.seal + kPromisedRoots > newest;
  }

  std::vector<ledger::Position> seal_ends;
  std::map<ledger::RecordId, ledger::Position> positions;
  std::map<ledger::Nullifier, ledger::Position> spent_at;
};

bool CallCheck::is_covered_by(const std::vector<ledger::Seal>& seals) const {
  return told_end_ <= seals.back().header.end &&
         seal_hashes_.upper_bound(seals.size()) == seal_hashes_.end();
}

void CallCheck::check_against(const std::vector<ledger::Seal>& seals) {
  for (const ledger::Seal& seal : seals) on_seal(seal.header.number, ledger::hash_of(seal.header));
  report_.require(is_covered_by(seals), Promise::commit_survives,
                  "the ledger is shorter than callers were told");
  const Final final(seals, report_);
  for (const auto& [id, sent] : sent_) {
    const auto found = final.positions.find(id);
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

void CallCheck::check_receipt(const Final& final, const Sent& sent,
                              const ledger::Receipt& receipt) {
  if (receipt.verdict == Verdict::stale_root) {
    return report_.require(!final.is_recent(sent.statement.anchor, receipt.position),
                           Promise::root_window, "a root in the window was called stale");
  }
  const auto was_spent = [&](const ledger::Nullifier& nullifier) {
    const auto found = final.spent_at.find(nullifier);
    return found != final.spent_at.end() && found->second < receipt.position;
  };
  report_.require(receipt.verdict == Verdict::spent &&
                      std::ranges::any_of(sent.statement.nullifiers, was_spent),
                  Promise::verdict_is_right, "a transaction was refused for no reason");
}

}  // namespace pledger::sim
