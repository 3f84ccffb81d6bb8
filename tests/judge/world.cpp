#include "judge/world.h"

#include "testing/seeded_random.h"

namespace pledger::reference {
namespace {

Books opening_books(const consortium::TestConsortium& opening, MemberId party) {
  Books books{.room = opening.members.at(party).share, .is_of_bank = is_bank(party)};
  for (const consortium::TestLimit& line : opening.limits) {
    const MemberId borrower = member_named(line.party);
    const MemberId lender = member_named(line.bank);
    if (lender == party) books.commit({Operation::grant, line.limit, borrower}, {});
    if (borrower != party) continue;
    books.commit({Operation::grant, line.limit, lender, true}, {});
    books.commit({Operation::draw, line.drawn}, {});
  }
  return books;
}

}  // namespace

const consortium::TestGenesis& genesis_of(const Script& script) {
  const auto make_all = [](ledger::Format format) {
    const testing::SeededRandom random(0);
    std::vector<consortium::TestGenesis> all;
    for (consortium::TestConsortium members : openings()) {
      members.format = format;
      all.push_back(make_test_genesis(consortium::sample_charter(), members, 1).value());
    }
    return all;
  };
  static std::map<ledger::Format, std::vector<consortium::TestGenesis>> made;
  if (!made.contains(script.format)) made[script.format] = make_all(script.format);
  return made[script.format].at(script.opening);
}

World::World(const Script& played, Record& kept)
    : script(played), record(kept), dice(played.seed), ledger(genesis_of(played)) {
  record.format = script.format;
  record.books = record.opening = opening_books(openings().at(script.opening), script.party);
  read_ = ledger.seals().back().header.end;
}

void World::on_arrival(const Sending& sending) {
  const auto* sent = std::get_if<ledger::Record>(&network.envelopes.back().call);
  if (sent == nullptr) return;
  const ledger::TreeHash leaf = leaf_of(std::get<ledger::Transaction>(*sent).statement);
  Arrival& first = arrivals_.try_emplace(leaf, Arrival{loop.now(), sending}).first->second;
  if (sending.at >= first.sending->at) return;
  first.sending = sending;  // A later envelope with the same transaction had overtaken this one.
  for (Event& event : record.events) {
    if (event.position == first.position) event.sending = sending;
  }
}

void World::seal() {
  ledger.set_time(loop.unix_time_ms());
  ledger.seal();
}

void World::read_ledger() {
  const ledger::Position end = ledger.seals().back().header.end;
  if (read_ == end) return;
  for (const consortium::Sighting& row : ledger.scan(script.party)) {
    if (row.position >= read_) read_row(row);
  }
  read_ = end;
}

void World::read_row(const consortium::Sighting& row) {
  const MemberId party = script.party;
  const notes::ViewingKey key = viewing_key(ledger.key(party));
  const bool is_received = row.sender != party;
  std::vector<pool::Decision> decisions;
  if (is_received) {
    const auto got = read_incoming(*ledger.state(), key, party, row.sender, *row.row, row.detail);
    for (const pool::LedgerRequest& request : got.value()) decisions.push_back({request});
  } else if (const auto own = read_own(*ledger.state(), key, party, *row.row, *row.detail)) {
    decisions = own->decisions;
  }
  Place place{row.position};
  for (const pool::Decision& decision : decisions) {
    const pool::LedgerRequest& request = decision.request;
    Deed deed{request.operation, request.amount, is_received ? row.sender : request.to.value_or(0),
              is_received};
    if (answers_a_payment(deed.operation) || deed.operation == Operation::cancel)
      deed.payment = pool::parse_place(request.ref).value();
    if (deed.operation == Operation::pay && is_bank(*request.to)) {
      // The model also asks what a refused payment would have done, so each needs a place.
      deed.payment = is_addressed(decision) ? place : Place{record.events.size(), UINT8_MAX};
    }
    if (is_addressed(decision)) ++place.index;
    auto& [at, sending, position] = arrivals_.at(row.row->leaf);
    position = row.position;
    // The model's books know one bar to new business, and one way of being withdrawn.
    const bool is_barred = script.suspends && decision.outcome == Outcome::suspended;
    std::vector<Place> shares;
    const pool::Details details = pool::unpack_details(request.details).value();
    shares.reserve(details.shares.size());
    for (const pool::Share& share : details.shares) shares.push_back(share.loan);
    add({row.position,
         at,
         {},
         sending,
         request.ref,
         deed,
         is_barred ? Outcome::frozen : std::min(decision.outcome, Outcome::withdrawn),
         shares,
         decision.outcome == Outcome::overtaken});
  }
}

void World::add(Event event) {
  Books& books = record.books;
  event.before = books;
  if (event.freezes) {
    books.is_frozen = *event.freezes;
  } else if (event.has_committed()) {
    books.commit(event.deed, books.taken(event.deed));
  }
  record.events.push_back(std::move(event));
}

void World::set_frozen(bool is_frozen) {
  if (record.books.is_frozen == is_frozen) return;
  ledger.set_time(loop.unix_time_ms());
  script.suspends ? ledger.enact(consortium::SetSuspended{kMemberNames.at(script.party), is_frozen})
                  : ledger.enact(consortium::SetFrozen{is_frozen});
  read_ledger();
  add({read_ - 1, loop.now(), is_frozen});
}

// An answer that names no undecided payment goes to the oldest one.
std::optional<pool::LedgerRequest> World::request_for(const Order& order) const {
  pool::LedgerRequest request{order.operation, order.ref, order.amount, script.party};
  if (order.operation == Operation::pay && !is_bank(script.party)) {
    request.amount = std::min(order.amount, record.books.borrowed.at(order.other).paid_out);
    if (request.amount <= Amount{}) return std::nullopt;
  }
  if (!answers_a_payment(order.operation)) return request;
  const Event* payment = nullptr;
  for (const Event& event : record.events) {
    if (event.deed.is_received || event.deed.operation != Operation::pay ||
        event.deed.other != order.other || !record.books.undecided.contains(event.deed.payment)) {
      continue;
    }
    if (payment == nullptr || event.ref == order.ref) payment = &event;
  }
  if (payment == nullptr) return std::nullopt;
  request.ref = to_string(payment->deed.payment);
  if (record.books.is_returning(payment->deed.payment))
    request.operation = Operation::return_payment;
  if (request.operation == Operation::return_payment) request.amount = payment->deed.amount;
  return request;
}

void World::send_to_party(const Order& order) {
  seal();
  read_ledger();
  const auto request = request_for(order);
  if (!request) return;
  const bool may_draw = order.operation == Operation::pay && is_bank(script.party);
  if (!submit(order.other, {{*request}}) && may_draw) {
    submit(order.other, {{{Operation::draw, order.ref, order.amount}}, {*request}});
  }
}

bool World::submit(MemberId sender, const std::vector<pool::Decision>& decisions) {
  pool::Plan plan = ledger.plan(sender, decisions);
  while (plan.inputs.size() == ledger::kNullifiersPerTx) {  // It may have left notes out.
    PLEDGER_CHECK(ledger.apply(ledger.prove(sender, ledger.plan(sender, {})).value()).has_value());
    seal();
    plan = ledger.plan(sender, decisions);
  }
  const auto proved = ledger.prove(sender, plan);
  if (!proved) return false;
  arrivals_[leaf_of(proved->statement)] = {loop.now()};
  const bool has_committed = ledger.apply(*proved).value().verdict == ledger::Verdict::committed;
  seal();  // The network would not confirm it before then.
  return has_committed;
}

}  // namespace pledger::reference
