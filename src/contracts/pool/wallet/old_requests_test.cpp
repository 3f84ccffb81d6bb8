// Requests that an earlier release left open, as version 3 of the tables has them.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/test_lines.h"
#include "wallet/requests/book_tables.h"
#include "wallet/upgrade/version3.h"

namespace pledger::pool::old_requests_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum Outcome;

class OldRequests : public ::testing::Test {
 protected:
  wallet::Ticket leave_open(const Order& order, bool is_held = false, wallet::FileId file = {}) {
    const wallet::Ticket ticket = next_ticket_.take();
    const wallet::RequestState state{
        .request = order.request(), .clerk = order.clerk, .is_held = is_held};
    save(wallet::kPendingTable, ticket, wallet::version3::Pending{ticket, file, state});
    return ticket;
  }

  void save(std::string_view table, wallet::Ticket ticket, const auto& row) {
    batch.tables[std::string(table)][wallet::ordered_key(ticket.value)] = encode(row);
  }

  TestParty& upgrade(MemberId member) {
    batch.tables["wallet_format"][{0}] = Bytes{3};
    const auto storage = std::make_shared<MemoryStorage>();
    EXPECT_TRUE(storage->apply_and_sync(batch));
    party_.emplace(world, member, PartyOptions{}, storage);
    world.loop.run_for(10s);
    return *party_;
  }

  std::optional<Outcome> outcome(const Order& order) {
    return outcome_of(party_->state_of(from_wallet(order.operation), order.ref));
  }

  static Order pay(const std::string& ref, int64_t cents) {
    Order order = send(Operation::pay, ref, cents, kAlder);
    order.clerk = "ana";
    return order;
  }

  TestWorld world;
  wallet::WriteBatch batch;

 private:
  wallet::Ticket next_ticket_{1};
  std::optional<TestParty> party_;
};

TEST_F(OldRequests, PairsAreJoinedAndStillJudgedOnTheirLine) {
  const wallet::Ticket linked = leave_open(draw("LINKED", 100));
  save("payment_links.1", linked.next(),
       wallet::version3::Link{leave_open(pay("LINKED", 100)), linked, kAlder});
  leave_open(draw("BY REF", 100));
  leave_open(pay("BY REF", 100));
  batch.tables["paired_payments.1"][encode(std::string("BY REF"))] =
      encode(pay("BY REF", 100).request());
  world.ledger.commit(kAlder, {Operation::stop, "S", {}, kMill});

  upgrade(kMill);
  for (const char* ref : {"LINKED", "BY REF"}) {
    EXPECT_EQ(outcome(draw(ref, 100)), no_room) << ref;
    EXPECT_EQ(outcome(pay(ref, 100)), no_room) << ref;
  }
}

TEST_F(OldRequests, RowsStayBehindOneThatAwaitsApproval) {
  const int64_t room = world.ledger.restore(kMill).balances.room.cents;
  leave_open(draw("HELD", room), true, {7});
  leave_open(draw("BELOW", 1), false, {7});

  TestParty& mill = upgrade(kMill);
  const wallet::Request held = draw("HELD", room).request();
  ASSERT_TRUE(mill->approve({&held, 1}, "approver"));
  mill.settle();
  EXPECT_EQ(outcome(draw("HELD", room)), committed);
  EXPECT_EQ(outcome(draw("BELOW", 1)), no_room);
}

// Release 0.3 saved the attempts of acceptances, and nothing of a stop's.
TEST_F(OldRequests, AStopFollowsOnlyTheAcceptancesThatMayHaveBeenSent) {
  for (const char* ref : {"A", "B"}) world.ledger.commit(kMill, {Operation::pay, ref, {5}, kAlder});
  TestParty mill(world, kMill);
  world.loop.run_for(5s);
  const Order unsent = answer(Operation::accept, payments_of(mill, false).at(0));
  const Order sent = answer(Operation::accept, payments_of(mill, false).at(1));
  leave_open(unsent, false, {7});
  leave_open(send(Operation::stop, "S", 0, kMill));
  save("attempt_leaves.1", leave_open(sent), std::vector{ledger::TreeHash{}});

  upgrade(kAlder);
  EXPECT_EQ(outcome(sent), committed);
  EXPECT_EQ(payments_of(mill, false).at(0).status, PaymentStatus::returned);
}

}  // namespace
}  // namespace pledger::pool::old_requests_test
