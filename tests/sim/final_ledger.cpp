#include "sim/final_ledger.h"

#include "contracts/auction/rules/lot.h"
#include "contracts/pool/rules/reader.h"
#include "ledger/hint.h"

namespace pledger::sim {
namespace {

using pool::Balances;
using pool::Operation;
using pool::Outcome;

constexpr ledger::SealNumber kPromisedRoots = 64;

bool is_lock(const ledger::Statement& statement) {
  return statement.contract == pool::contract() &&
         std::ranges::any_of(statement.transcript, [](const auto& query) {
           return std::holds_alternative<ledger::Clear>(query);
         });
}

void check_times(const std::vector<ledger::Seal>& seals, World& world) {
  const auto time_of = [](const ledger::Seal& seal) { return seal.header.unix_time_ms; };
  for (size_t at = 1; at < seals.size(); ++at) {
    world.report.require(time_of(seals[at]) > time_of(seals[at - 1]), Promise::time_is_true,
                         "a seal is dated no later than the one before");
  }
  world.report.require(time_of(seals.back()) < world.scheduler.unix_time_ms() + kUsualClockErrorMs,
                       Promise::time_is_true, "a seal is dated in the future");
}

std::vector<Bytes> hint_parts_of(const ledger::Statement& statement) {
  if (statement.format < ledger::Format::v3) return {};
  const auto named = [&](ledger::Hint::Side side) {
    return encode(statement.contract, statement.anchor.seal, side,
                  ledger::Hint(statement.delivery.peer_tag).part(side));
  };
  return {named(ledger::Hint::Side::own), named(ledger::Hint::Side::peer)};
}

// On the ledger an acceptance names only its payment.
pool::LedgerRequest with_accepted_amount(pool::LedgerRequest request, const Lines& lines) {
  if (request.operation != Operation::accept) return request;
  const auto payment = lines.undecided().find(pool::parse_place(request.ref).value());
  if (payment != lines.undecided().end()) request.amount = payment->second.amount;
  return request;
}

}  // namespace

Balances after_sending(const Balances& balances, const pool::LedgerRequest& request) {
  const notes::Amount amount = request.amount;
  switch (request.operation) {
    case Operation::draw:
      return balances + Balances{-amount, amount, amount};
    case Operation::repay:
      return balances + Balances{amount, -amount, -amount};
    case Operation::pay:
    case Operation::return_payment:
    case Operation::cancel:
      return balances - Balances{.cash = amount};
    case Operation::grant:
    case Operation::release:
    case Operation::return_release:
      return balances - Balances{.room = amount};
    default:
      return balances;
  }
}

RequestName name_of(const pool::LedgerRequest& request) {
  return {is_answer(request.operation) ? Operation::accept : request.operation, request.ref};
}

FinalLedger::FinalLedger(World& world, const std::vector<ledger::Seal>& seals)
    : founding_(world.founding), report_(world.report), seal_ends_{seals.front().header.end} {
  moments_.emplace(0, Moment{founding_.opening, Lines(founding_, report_)});
  check_times(seals, world);
  for (const ledger::Seal& seal : seals) {
    ledger::Fields changed;
    for (const ledger::FieldChange& change : seal.scan.changes) changed.apply(change);
    format_after_.push_back(std::max(seal.header.format, format_of(changed)));
  }
  const Senders senders(founding_);
  for (const ledger::Seal& seal : std::span(seals).subspan(1)) {
    const std::vector<ledger::Record> records = ledger::records_of(seal).value();
    size_t row = 0;
    for (const ledger::Record& record : records) {
      if (const auto* transaction = std::get_if<ledger::Transaction>(&record)) {
        add(transaction->statement, seal_ends_.back() + row);
        if (const Sender* sender = senders.of(seal.scan.rows[row])) read(*sender, seal, row);
        if (is_lock(transaction->statement)) enact(seal_ends_.back() + row);
      } else {
        row += ledger::transactions_of(record).size();  // An old key's consent comes first.
        enact(seal_ends_.back() + row);
      }
      ++row;
    }
    seal_ends_.push_back(seal.header.end);
  }
  report_[Count::acts] = acts_.size();
  report_[Count::new_keys] = key_changes.size();
  check_reserves(world);
}

void FinalLedger::enact(ledger::Position position) {
  const Bars before = std::exchange(bars_, founding_.acts.at(acts_.size()).bars);
  acts_.push_back(position);
  if (bars_.key_number > before.key_number) key_changes.push_back(position);
  report_[Count::locks] += bars_.is_locked && !before.is_locked;
}

// Only the senders' own boxes are read: what receivers get follows from those.
void FinalLedger::read(const Sender& sender, const ledger::Seal& seal, size_t row) {
  report_.require(sender.member != founding_.changes_keys ||
                      (!bars_.is_locked && sender.key_number == bars_.key_number),
                  Promise::locks_hold, "a locked member or a replaced key made a transaction");
  if (seal.detail.rows[row].contract == auction::contract()) return;
  const pool::Effects effects = read_own(*founding_.last_pool, sender.key, sender.member,
                                         seal.scan.rows[row], seal.detail.rows[row])
                                    .value();
  pool::Place place{seal_ends_.back() + row};
  Moment& now = moments_.emplace(place.position + 1, end()).first->second;
  for (const pool::Decision& decision : effects.decisions) {
    decide(sender.member, decision, place, now);
    if (is_addressed(decision)) ++place.index;
    if (decision.outcome == Outcome::committed) continue;
    for (const auto& [other, outcome] : effects.decisions) {
      if (outcome == Outcome::committed)
        decided[sender.member][name_of(decision.request)].back().beside.push_back(other);
    }
  }
}

void FinalLedger::check_reserves(const World& world) const {
  for (MemberId bank = 0; bank < kBanks; ++bank) {
    if (world.was_copied[bank]) continue;
    for (const auto& [position, moment] : moments_) {
      const Balances spendable = moment.balances[bank] - moment.lines.reserved_by(bank);
      report_.require(std::min(spendable.room, spendable.cash).cents >= 0, Promise::books_balance,
                      fmt::format("bank {} spent what it had reserved before {}", bank, position));
    }
  }
}

ledger::SealNumber FinalLedger::newest_seal_at(ledger::Position position) const {
  return std::ranges::upper_bound(seal_ends_, position) - seal_ends_.begin();
}

bool FinalLedger::is_recent(const ledger::Statement& statement, ledger::Position position) const {
  const ledger::SealNumber newest = newest_seal_at(position);
  const ledger::SealNumber anchor = statement.anchor.seal;
  return anchor >= 1 && anchor <= newest && anchor + kPromisedRoots > newest &&
         format_after_[anchor - 1] == statement.format &&
         format_after_[newest - 1] == statement.format;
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

bool FinalLedger::repeats_a_hint(const ledger::Statement& statement,
                                 ledger::Position position) const {
  return std::ranges::any_of(hint_parts_of(statement), [&](const Bytes& part) {
    const auto use = hint_uses_.find(part);
    return use != hint_uses_.end() && use->second < position;
  });
}

bool FinalLedger::has_act_between(const ledger::Anchor& anchor, ledger::Position position) const {
  const auto next = std::ranges::lower_bound(acts_, seal_ends_.at(anchor.seal - 1));
  return next != acts_.end() && *next < position;
}

bool FinalLedger::is_suspended(MemberId member, ledger::Position position) const {
  const size_t enacted = std::ranges::lower_bound(acts_, position) - acts_.begin();
  return enacted > 0 && founding_.acts.at(enacted - 1).bars.suspended == member;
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
  for (Bytes& part : hint_parts_of(statement)) {
    report_.require(hint_uses_.emplace(std::move(part), position).second, Promise::key_once,
                    "a part of a hint was accepted twice under one anchor");
  }
  report_[Count::old_commits] += statement.format == ledger::Format::v1;
  report_.require(is_recent(statement, position), Promise::root_window,
                  "a transaction committed on a root outside the window");
}

void FinalLedger::decide(MemberId member, const pool::Decision& decision, const pool::Place& place,
                         Moment& now) {
  const auto& [request, outcome] = decision;
  decided[member][name_of(request)].push_back(
      {decision, place, {}, must_fit_line(request) && !now.lines.is_beyond(member, request)});
  if (request.to && outcome == Outcome::committed) {
    auto& earlier = addressed_[{place.position, *request.to}];
    decided[member][name_of(request)].back().earlier_on_its_line = earlier;
    earlier.push_back(with_accepted_amount(request, now.lines));
  }
  report_[Count::refusals] += outcome != Outcome::committed;

  const bool takes_credit =
      request.operation == Operation::draw || request.operation == Operation::grant;
  const bool is_frozen = takes_credit && bars_.frozen;
  const bool is_suspended = takes_credit && bars_.suspended == member;
  report_.require((outcome != Outcome::committed || !(is_frozen || is_suspended)) &&
                      (outcome != Outcome::frozen || is_frozen) &&
                      (outcome != Outcome::suspended || is_suspended),
                  Promise::acts_bind_at_once, "an outcome is at odds with the terms in force");
  if (outcome != Outcome::committed) return;

  Balances& sender = now.balances[member];
  const Balances before = std::exchange(sender, after_sending(sender, request));
  if (request.to) {
    now.balances[*request.to] += before - sender;
    now.lines.apply(member, request, place);
  }
  report_.require(std::min({sender.room, sender.drawn, sender.cash}).cents >= 0,
                  Promise::books_balance, "a party spent more than it had");
}

}  // namespace pledger::sim
