// Two honest banks, one of them in two copies, deal at random with a stock borrower in two copies,
// with each other, and with an altered borrower that heeds no line. Meanwhile wallets lose power or
// their stores, and the pool is frozen and thawed. The ledger alone then says who paid out what.
#include <deque>
#include <random>
#include <set>

#include "contracts/pool/wallet/test_lines.h"
#include "testing/seeds.h"

namespace pledger::pool::lines_property_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kCedar;
using consortium::kMill;
using consortium::kPress;
using enum Operation;

constexpr std::array kStock{kAlder, kAlder, kBirch, kMill, kMill};
constexpr std::array kBanks{kAlder, kBirch};
constexpr std::array kBorrowers{kAlder, kBirch, kMill, kPress};
constexpr int kSteps = 250;

struct Sent {
  MemberId from = 0;
  LedgerRequest request;
};

class LinesProperty : public ::testing::TestWithParam<uint64_t> {
 protected:
  // The borrowers start with room and cash from a third bank, to try on the other two.
  LinesProperty() {
    for (const MemberId member : {kMill, kPress}) {
      world.ledger.commit(kCedar, {grant, next_ref(), {125'000}, member});
      world.ledger.commit(member, {Operation::draw, next_ref(), {90'000}});
    }
    for (const MemberId member : kStock) parties.emplace_back(std::in_place, world, member);
  }

  size_t below(size_t bound) { return dice() % bound; }
  auto any_of(const auto& values) { return values[below(values.size())]; }
  Amount any_amount() { return {int64_t(1 + below(any_of(std::array{5'000, 20'000})))}; }
  std::string next_ref() { return "R" + std::to_string(++refs); }

  void borrow(TestParty& party) {
    const Operation operation =
        any_of(std::array{Operation::draw, Operation::repay, pay, pay, release});
    Order order = send(operation, next_ref(), any_amount().cents, any_of(kBanks));
    if (!has_counterparty(operation)) order.to.reset();
    std::ignore = party->enter(order, {});
  }

  // The clerks try to accept even what their wallet is about to return.
  void lend(TestParty& bank) {
    for (const auto& [place, payment] : std::map(book_of(bank).payments().open())) {
      if (!payment.is_received || below(3) != 0) continue;
      std::ignore = bank->enter(answer(below(4) == 0 ? return_payment : accept, payment), {});
    }
    const Operation operation = any_of(std::array{grant, grant, grant, pay, pay, stop, resume,
                                                  resume, resume, resume, cut, write_off});
    const int64_t cents = has_amount(operation) ? any_amount().cents : 0;
    std::ignore = bank->enter(send(operation, next_ref(), cents, any_of(kBorrowers)), {});
  }

  void act_altered() {
    const Operation operation = any_of(std::array{Operation::draw, pay, release});
    LedgerRequest request{operation, next_ref(), any_amount()};
    if (has_counterparty(operation)) {
      // It tries the edges of what the bank will take.
      const size_t bank = below(3);
      const CreditLine line = book_of(*parties[bank]).lent_to(kPress);
      request.to = kStock[bank];
      request.amount = any_of(std::array{request.amount, line.available(),
                                         line.limit - line.paid_out, line.limit}) +
                       Amount{int64_t(below(2))};
    }
    const auto proved = world.ledger.prove(kPress, world.ledger.plan(kPress, {{request}}));
    if (proved) std::ignore = world.ledger.submit(*proved);
  }

  void restore(size_t index) {
    auto store = below(2) == 0 && backups[index] ? backups[index]->after_power_cut()
                                                 : std::make_shared<MemoryStorage>();
    backups[index] = parties[index]->storage->after_power_cut();
    parties[index].emplace(world, kStock[index], PartyOptions{}, std::move(store));
  }

  void step() {
    const size_t index = below(parties.size());
    TestParty& party = *parties[index];
    const size_t luck = below(100);
    if (luck < 2) {
      world.ledger.seal();
      world.ledger.enact(consortium::SetFrozen{!world.ledger.state()->terms().frozen});
    } else if (luck < 5) {
      party.cut_power_and_restart();
    } else if (luck < 8) {
      restore(index);
    } else if (luck < 30) {
      act_altered();
    } else {
      kStock[index] == kMill || below(4) == 0 ? borrow(party) : lend(party);
    }
    world.loop.run_for(std::chrono::milliseconds(below(600)));
  }

  // Every committed request between two members, from its sender's own box.
  std::map<Place, Sent> read_ledger() const {
    std::map<Place, Sent> all;
    for (const MemberId member : {kAlder, kBirch, kCedar, kMill, kPress}) {
      const notes::ViewingKey key = notes::viewing_key(world.ledger.key(member));
      for (const auto& [position, sender, row, detail] : world.ledger.scan(member)) {
        if (sender != member) continue;
        Place place{position};
        const auto effects = read_own(*world.ledger.state(), key, member, *row, *detail);
        for (const Decision& decision : effects.value().decisions) {
          if (!is_addressed(decision)) continue;
          all[place] = {member, decision.request};
          ++place.index;
        }
      }
    }
    return all;
  }

  std::mt19937_64 dice{test_seed(GetParam())};
  TestWorld world;
  std::deque<std::optional<TestParty>> parties;
  std::array<std::shared_ptr<MemoryStorage>, kStock.size()> backups;
  int refs = 0;
};

// The rules are stated again here, so that the check does not trust the book.
struct Audit {
  explicit Audit(const std::map<Place, Sent>& ledger) {
    for (const auto& [place, sent] : ledger) {
      if (!is_answer(sent.request.operation)) continue;
      const Place answered = parse_place(sent.request.ref).value();
      EXPECT_TRUE(answers.emplace(answered, sent.request).second) << "decided twice";
    }
    for (const auto& [place, sent] : ledger) {
      take(ledger, place, sent);
      const auto next = ledger.upper_bound(place);
      if (next != ledger.end() && next->first.position == place.position) continue;
      for (const auto& [id, amount] : paid_out) EXPECT_LE(amount, limit[id]) << to_string(place);
      for (const auto& [id, amount] : limit) EXPECT_GE(amount, Amount{}) << to_string(place);
    }
  }

  void take(const std::map<Place, Sent>& ledger, const Place& place, const Sent& sent) {
    const auto& [from, request] = sent;
    const MemberId to = request.to.value();
    if (request.operation == grant) limit[{from, to}] += request.amount;
    if (request.operation == release) {
      // Room that goes back was never the bank's.
      const Amount back = answers.contains(place) ? answers.at(place).amount : Amount{};
      limit[{to, from}] -= request.amount - back;
    }
    if (request.operation == pay && to >= kMill) paid_out[{from, to}] -= request.amount;
    if (request.operation != accept && request.operation != cancel) return;
    const Place id = parse_place(request.ref).value();
    const Sent& payment = ledger.at(id);
    EXPECT_TRUE(payment.from == to && payment.request.operation == pay);
    if (request.operation == cancel) {
      EXPECT_TRUE(answers.at(id).operation == accept && cancelled.insert(id).second);
    }
    const Amount amount = request.operation == accept ? payment.request.amount : -request.amount;
    paid_out[{from, to}] += amount;
    if (to < kMill) paid_out[{to, from}] -= amount;
  }

  std::map<Place, LedgerRequest> answers;
  std::set<Place> cancelled;  // No clerk cancels here, but a wallet does after a late acceptance.
  std::map<LineId, Amount> limit{{{kAlder, kMill}, {100'000}}, {{kBirch, kPress}, {50'000}}};
  std::map<LineId, Amount> paid_out;
};

PaymentStatus status_on_ledger(const Audit& audit, const Payment& payment) {
  const auto answer = audit.answers.find(payment.place);
  if (answer == audit.answers.end()) return payment.status;
  if (audit.cancelled.contains(payment.place)) return PaymentStatus::returned;
  return answer->second.operation == accept ? PaymentStatus::accepted : PaymentStatus::returned;
}

TEST_P(LinesProperty, NoBankPaysOutMoreThanItGrantedAndAllBooksAgree) {
  for (int count = 0; count < kSteps; ++count) step();
  world.loop.run_for(40s);
  parties.emplace_back(std::in_place, world, kPress);  // Its seed, in a stock wallet.
  world.loop.run_for(20s);

  Audit audit(read_ledger());
  EXPECT_GT(audit.answers.size(), 10U);
  std::map<LineId, CreditLine> agreed;
  for (std::optional<TestParty>& party : parties) {
    EXPECT_EQ((*party)->counters().faults, 0U);
    EXPECT_TRUE((*party)->pending().empty());
    EXPECT_EQ(party->balances(), party->on_ledger());
    EXPECT_TRUE(book_of(*party).room_to_return().empty());
    for (auto [id, line] : book_of(*party).lines()) {
      EXPECT_EQ(line.limit, audit.limit[id]);
      EXPECT_EQ(line.paid_out, audit.paid_out[id]);
      line.written_off = {};
      EXPECT_EQ(agreed.try_emplace(id, line).first->second, line);
    }
    for (const bool is_received : {false, true}) {
      for (const Payment& payment : payments_of(*party, is_received)) {
        EXPECT_EQ(payment.status, status_on_ledger(audit, payment));
        EXPECT_EQ(payment.is_open(), !audit.answers.contains(payment.place));
        EXPECT_NE(payment.status, PaymentStatus::returning);
        EXPECT_TRUE(payment.was_accepted_late || !audit.cancelled.contains(payment.place));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinesProperty, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace pledger::pool::lines_property_test
