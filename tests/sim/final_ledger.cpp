#include "sim/final_ledger.h"

#include <algorithm>
#include <set>

#include "contracts/pool/rules/reader.h"
#include "notes/scanner.h"

namespace pledger::sim {
namespace {

using pool::Balances;
using pool::Operation;
using pool::Outcome;

constexpr ledger::SealNumber kPromisedRoots = 64;

// Only the senders' own boxes are read: what receivers get follows from those.
class Reader {
 public:
  explicit Reader(const Founding& founding) : state_(*founding.pool) {
    for (MemberId member = 0; member < kMembers; ++member) {
      keys_.push_back(notes::viewing_key(notes::spending_key(founding.seeds[member])));
      scanners_.emplace_back(keys_.back(), member);
    }
  }

  std::pair<MemberId, pool::Effects> read(const ledger::Seal& seal, size_t row) const {
    const ledger::ScanRow& scan = seal.scan.rows[row];
    if (scan.delivery.own_tag == ledger::Tag{}) return {};  // A straggler's copy.
    MemberId sender = 0;
    while (scanners_.at(sender).find(notes::tags_of({&scan, 1})).empty()) ++sender;
    return {sender, read_own(state_, keys_[sender], sender, scan, seal.detail.rows[row]).value()};
  }

 private:
  const pool::State& state_;
  std::vector<notes::ViewingKey> keys_;
  std::vector<notes::Scanner> scanners_;
};

void check_times(const std::vector<ledger::Seal>& seals, World& world) {
  const auto time_of = [](const ledger::Seal& seal) { return seal.header.unix_time_ms; };
  for (size_t at = 1; at < seals.size(); ++at) {
    world.report.require(time_of(seals[at]) > time_of(seals[at - 1]), Promise::time_is_true,
                         "a seal is dated no later than the one before");
  }
  world.report.require(time_of(seals.back()) < world.scheduler.unix_time_ms() + kUsualClockErrorMs,
                       Promise::time_is_true, "a seal is dated in the future");
}

}  // namespace

Balances after_sending(const Balances& balances, const pool::Request& request) {
  const notes::Amount amount = request.amount;
  switch (request.operation) {
    case Operation::draw:
      return balances + Balances{-amount, amount, amount};
    case Operation::repay:
      return balances + Balances{amount, -amount, -amount};
    case Operation::pay:
    case Operation::return_payment:
      return balances - Balances{.cash = amount};
    default:
      return balances - Balances{.room = amount};
  }
}

FinalLedger::FinalLedger(World& world, const std::vector<ledger::Seal>& seals)
    : founding_(world.founding), report_(world.report), seal_ends_{seals.front().header.end} {
  for (MemberId member = 0; member < kMembers; ++member) {
    accounts[member].balances_before[0] = founding_.opening[member];
  }
  check_times(seals, world);
  for (const ledger::Seal& seal : seals) {
    if (seal.header.format == ledger::Format::v1) switch_ = seal.header.number;
  }
  const Reader reader(founding_);
  for (const ledger::Seal& seal : std::span(seals).subspan(1)) {
    const std::vector<ledger::Record> records = ledger::records_of(seal).value();
    for (size_t row = 0; row < records.size(); ++row) {
      const ledger::Position position = seal_ends_.back() + row;
      if (const auto* transaction = std::get_if<ledger::Transaction>(&records[row])) {
        add(transaction->statement, position);
        if (transaction->statement.contract != pool::contract()) continue;
        const auto [sender, effects] = reader.read(seal, row);
        pool::Place place{position};
        for (const pool::Decision& decision : effects.decisions) {
          decide(sender, decision, position);
          if (!is_addressed(decision) || seal.header.format == ledger::Format::v1) continue;
          sent_[place] = {sender, decision.request};
          ++place.index;
        }
      } else {
        acts_.push_back(position);
      }
    }
    seal_ends_.push_back(seal.header.end);
  }
  report_[Count::acts] = acts_.size();
  set_reserves_aside(world);
}

// No clerk of the simulator answers a payment, so every answer is a wallet's unasked return.
void FinalLedger::set_reserves_aside(const World& world) {
  for (Account& account : accounts) account.spendable_before = account.balances_before;
  const auto reserve = [&](MemberId bank, const pool::Place& from, const Balances& amounts) {
    auto& spendable = accounts[bank].spendable_before;
    for (auto at = spendable.upper_bound(from.position); at != spendable.end(); ++at) {
      at->second -= amounts;
    }
  };
  std::set<pool::Place> answered;
  for (const auto& [place, sent] : sent_) {
    const pool::Request& request = sent.request;
    if (request.operation == Operation::pay && request.to < kBanks) {
      reserve(*request.to, place, {.cash = request.amount});
    }
    if (!is_answer(request.operation)) continue;
    const auto original = sent_.find(pool::parse_place(request.ref).value());
    const bool is_cash = request.operation == Operation::return_payment;
    const bool fits = original != sent_.end() && original->second.from == request.to &&
                      original->second.request.to == sent.from &&
                      (is_cash ? original->second.request.amount == request.amount
                               : original->second.request.operation == Operation::release);
    report_.require(fits && answered.insert(original->first).second, Promise::exactly_once,
                    "a bank returned something twice, or that it never got");
    if (!fits) continue;
    reserve(sent.from, place, after_sending({}, request));
    if (!is_cash) reserve(sent.from, original->first, {.room = request.amount});
  }
  for (MemberId bank = 0; bank < kBanks; ++bank) {
    if (world.was_copied[bank]) continue;
    for (const auto& [position, spendable] : accounts[bank].spendable_before) {
      report_.require(std::min(spendable.room, spendable.cash).cents >= 0, Promise::books_balance,
                      "a bank spent what it had reserved");
    }
  }
}

ledger::SealNumber FinalLedger::newest_seal_at(ledger::Position position) const {
  return std::ranges::upper_bound(seal_ends_, position) - seal_ends_.begin();
}

bool FinalLedger::is_recent(const ledger::Statement& statement, ledger::Position position) const {
  const ledger::SealNumber newest = newest_seal_at(position);
  const ledger::SealNumber anchor = statement.anchor.seal;
  const bool is_in_format =
      statement.format == ledger::Format::v1 ? newest < switch_ : anchor >= switch_;
  return is_in_format && anchor <= newest && anchor + kPromisedRoots > newest;
}

bool FinalLedger::has_recent_key(const ledger::Statement& statement,
                                 ledger::Position position) const {
  // Empty seals share an end, so this is the oldest that can have been the newest.
  const size_t newest = std::ranges::lower_bound(seal_ends_, position) - seal_ends_.begin();
  return std::ranges::any_of(statement.keys, [&](const ledger::RequestKey& key) {
    const auto [first, last] = key_uses_.equal_range(key);
    return std::any_of(first, last, [&](const auto& use) {
      return use.second < position && newest_seal_at(use.second) + kPromisedRoots > newest;
    });
  });
}

bool FinalLedger::has_act_between(const ledger::Anchor& anchor, ledger::Position position) const {
  const auto next = std::ranges::lower_bound(acts_, seal_ends_.at(anchor.seal - 1));
  return next != acts_.end() && *next < position;
}

void FinalLedger::add(const ledger::Statement& statement, ledger::Position position) {
  positions[ledger::id_of(statement)] = position;
  for (const ledger::Nullifier& nullifier : statement.nullifiers) {
    report_.require(spent_at.try_emplace(nullifier, position).second, Promise::nullifier_once,
                    "the ledger holds a nullifier twice");
  }
  for (const ledger::RequestKey& key : statement.keys) {
    const auto [first, last] = key_uses_.equal_range(key);
    const auto is_covered = [&](const auto& use) {
      return newest_seal_at(use.second) < statement.anchor.seal;
    };
    report_.require(std::all_of(first, last, is_covered), Promise::key_once,
                    "a request key was accepted again under a root older than its first use");
    key_uses_.emplace(key, position);
  }
  report_[Count::old_commits] += statement.format == ledger::Format::v1;
  report_.require(is_recent(statement, position), Promise::root_window,
                  "a transaction committed on a root outside the window");
}

void FinalLedger::decide(MemberId member, const pool::Decision& decision,
                         ledger::Position position) {
  const auto& [request, outcome] = decision;
  accounts[member].decided[{request.operation, request.ref}].push_back({decision, position});
  if (outcome == Outcome::committed) take_effect(member, request, position);
  report_[Count::refusals] += outcome != Outcome::committed;

  const Bars bars = acts_.empty() ? Bars{} : founding_.acts.at(acts_.size() - 1).bars;
  const bool takes_credit =
      request.operation == Operation::draw || request.operation == Operation::grant;
  const bool is_frozen = takes_credit && bars.frozen;
  const bool is_suspended = takes_credit && bars.suspended == member;
  report_.require((outcome != Outcome::committed || !(is_frozen || is_suspended)) &&
                      (outcome != Outcome::frozen || is_frozen) &&
                      (outcome != Outcome::suspended || is_suspended),
                  Promise::acts_bind_at_once, "an outcome is at odds with the terms in force");
}

void FinalLedger::take_effect(MemberId member, const pool::Request& request,
                              ledger::Position position) {
  const auto balances_of = [&](MemberId id) -> Balances& {
    auto& balances = accounts[id].balances_before;
    return balances.try_emplace(position + 1, balances.rbegin()->second).first->second;
  };
  Balances& sender = balances_of(member);
  const Balances before = std::exchange(sender, after_sending(sender, request));
  if (request.to) balances_of(*request.to) += before - sender;
  report_.require(std::min({sender.room, sender.drawn, sender.cash}).cents >= 0,
                  Promise::books_balance, "a party spent more than it had");
}

}  // namespace pledger::sim
