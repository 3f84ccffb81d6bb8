// A clerk wires the money for an acceptance that bears its name, so at most one may be named.
#include "contracts/pool/wallet/test_lines.h"
#include "wallet/marks.h"

namespace pledger::pool {
namespace {

using consortium::kAlder;
using consortium::kPress;

// Marks give each store its id. These tests ask for no mark.
PartyOptions with_store_id() {
  return {.make_second_contract = [] {
    return std::make_unique<wallet::Marks>(ledger::ContractId{}, nullptr);
  }};
}

// A bank that has been asked for one payment.
struct Bank {
  Bank() {
    world.ledger.commit(kAlder, {Operation::grant, "G", {500}, kPress});
    world.ledger.commit(kPress, {Operation::draw, "D", {500}});
    world.ledger.commit(kPress, {Operation::pay, "P", {500}, kAlder});
    alder.settle();
    order = answer(Operation::accept, book_of(alder).payments().open().begin()->second);
  }

  void accept(TestParty& copy, const std::string& clerk, Duration then_wait) {
    order.clerk = clerk;
    copy.enter(order);
    world.loop.run_for(then_wait);
  }
  std::string clerk_named_by(TestParty& copy) const {
    copy.wait_until_ready();
    copy.settle();
    const wallet::RequestState state = copy.state_of(Operation::accept, order.ref);
    EXPECT_EQ(outcome_of(state), Outcome::committed);
    const auto history = copy.history();
    const auto entry = std::ranges::find(history, state.position, &wallet::HistoryEntry::position);
    EXPECT_EQ(entry == history.end() ? "no entry" : entry->clerk, state.clerk);
    return state.clerk;
  }

  TestWorld world;
  TestParty alder{world, kAlder, with_store_id()};
  Order order;
};

TEST(Acceptances, OfTwoCopiesOnlyTheWinnerNamesItsClerkWheneverTheLoserRestarts) {
  for (Duration pause = 50ms; pause < 1500ms; pause += 100ms) {
    SCOPED_TRACE(pause.count());
    Bank bank;
    TestParty loser(bank.world, kAlder);
    bank.accept(bank.alder, "ann", 50ms);
    bank.accept(loser, "bea", pause);
    loser.cut_power_and_restart();
    EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
    const std::string named = bank.clerk_named_by(loser);
    EXPECT_TRUE(named.empty() || named == "(unknown)") << named;
  }
}

TEST(Acceptances, OneOfTwoCopiesNamesTheClerkThoughTheirEntriesAreEqual) {
  for (const bool were_once_restored : {false, true}) {
    for (Duration pause = 50ms; pause < 1500ms; pause += 100ms) {
      SCOPED_TRACE(pause.count());
      Bank bank;
      TestParty twin(bank.world, kAlder, with_store_id());
      const std::array copies{&bank.alder, &twin};
      for (TestParty* copy : copies) {
        if (were_once_restored) (*copy)->contract<wallet::Marks>().become_another_store();
      }
      bank.world.loop.run_for(1s);
      bank.accept(bank.alder, "ann", 0ms);
      bank.accept(twin, "ann", pause);
      for (TestParty* copy : copies) copy->cut_power_and_restart();
      const std::multiset named{bank.clerk_named_by(bank.alder), bank.clerk_named_by(twin)};
      EXPECT_EQ(named.count("ann"), 1U);
    }
  }
}

TEST(Acceptances, ARestoredStoreNamesTheClerkOfWhatItSentUnderItsOldId) {
  Bank bank;
  bank.accept(bank.alder, "ann", 100ms);
  const auto backup = bank.alder.storage->after_power_cut();
  EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
  bank.world.set_health(FakeNetwork::Health::silent);
  bank.alder.storage = backup;
  bank.alder.cut_power_and_restart();
  bank.alder->contract<wallet::Marks>().become_another_store();
  bank.alder->store().when_durable([] {});
  bank.world.loop.run_for(1s);
  bank.world.set_health(FakeNetwork::Health::up);
  bank.alder.cut_power_and_restart();
  EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
}

TEST(Acceptances, AWalletNamesItsClerkWheneverItRestarts) {
  for (Duration pause = 50ms; pause < 2500ms; pause += 60ms) {
    SCOPED_TRACE(pause.count());
    Bank bank;
    bank.accept(bank.alder, "ann", pause);
    bank.alder.cut_power_and_restart();
    EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
  }
}

TEST(Acceptances, ASlowAttemptFromTwoRestartsAgoIsStillTheWalletsOwn) {
  Bank bank;
  auto& validators = bank.world.network.validators;
  bank.accept(bank.alder, "ann", 950ms);
  for (auto& validator : validators) validator.extra_delay = 1800ms;
  bank.world.loop.run_for(450ms);
  for (auto& validator : validators) validator.extra_delay = {};
  for (int restarts = 0; restarts < 2; ++restarts) {
    bank.alder.cut_power_and_restart();
    bank.alder.wait_until_ready();
    bank.world.loop.run_for(900ms);
    ASSERT_EQ(bank.alder->counters().proofs, 1U);
  }
  EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
  EXPECT_EQ(bank.alder->counters().transactions, 0U);
}

TEST(Acceptances, ABackupThatHasTheEntryButNotTheAttemptNamesItsClerk) {
  Bank bank;
  bank.accept(bank.alder, "ann", 100ms);
  const auto backup = bank.alder.storage->after_power_cut();
  EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
  TestParty restored(bank.world, kAlder, with_store_id(), backup);
  EXPECT_EQ(bank.clerk_named_by(restored), "ann");
}

TEST(Acceptances, ABackupThatHasOnlySomeOfATransactionsEntriesNamesNoClerk) {
  Bank bank;
  bank.accept(bank.alder, "ann", 100ms);
  const auto backup = bank.alder.storage->after_power_cut();
  bank.alder.cut_power_and_restart();  // So that the next request shares its transaction.
  bank.alder->when_ready([&] { bank.alder.enter(send(Operation::grant, "MORE", 5, kPress)); });
  EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
  ASSERT_EQ(bank.alder->counters().transactions, 1U);
  TestParty restored(bank.world, kAlder, with_store_id(), backup);
  EXPECT_EQ(bank.clerk_named_by(restored), "(unknown)");
}

// Its salt says nothing. Release 0.3 saved its leaf, and release 0.2 did not.
TEST(Acceptances, AnEarlierReleasesAttemptIsTheWalletsOwnOnlyIfItsLeafWasSaved) {
  for (const bool has_leaf : {true, false}) {
    Bank bank;
    auto& ledger = bank.world.ledger;
    const Decision decision{from_wallet(bank.order.request())};
    const auto attempt = ledger.prove(kAlder, ledger.plan(kAlder, {decision})).value();
    bank.accept(bank.alder, "ann", 0ms);
    if (has_leaf) {
      bank.alder->store().put("attempt_leaves.1",
                              wallet::ordered_key(bank.alder->pending().begin()->first.value),
                              encode(std::vector{ledger::leaf_of(attempt.statement)}));
    }
    bank.alder->store().when_durable([] {});
    bank.world.loop.run_for(300ms);
    ASSERT_TRUE(ledger.submit(attempt));
    ledger.seal();
    bank.alder.cut_power_and_restart();
    EXPECT_EQ(bank.clerk_named_by(bank.alder), has_leaf ? "ann" : "(unknown)");
  }
}

TEST(Acceptances, AStoreThatLacksTheEntryDoesNotSayThatAnotherCopyWires) {
  Bank bank;
  const auto backup = bank.alder.storage->after_power_cut();
  TestParty running(bank.world, kAlder);
  running.settle();
  add_seals(bank.world, 1);
  running.settle();
  bank.accept(bank.alder, "ann", 100ms);
  EXPECT_EQ(bank.clerk_named_by(bank.alder), "ann");
  EXPECT_EQ(bank.clerk_named_by(running), "");
  TestParty from_backup(bank.world, kAlder, with_store_id(), backup);
  EXPECT_EQ(bank.clerk_named_by(from_backup), "(unknown)");
  TestParty from_seed(bank.world, kAlder);
  EXPECT_EQ(bank.clerk_named_by(from_seed), "(unknown)");
}

// The ledger may be quiet or busy meanwhile, and the restored wallet's clerk may accept it too.
TEST(Acceptances, ALostAttemptThatCommitsAfterARestoreIsNotCalledAnotherCopys) {
  for (const size_t seals : {0, 1, 50}) {
    for (const bool is_entered_again : {false, true}) {
      SCOPED_TRACE(std::to_string(seals) + (is_entered_again ? ", entered again" : ""));
      Bank bank;
      const auto backup = bank.alder.storage->after_power_cut();
      auto& validators = bank.world.network.validators;
      bank.accept(bank.alder, "ann", 950ms);
      for (auto& validator : validators) validator.extra_delay = 1s;
      bank.world.loop.run_for(150ms);
      for (auto& validator : validators) validator.extra_delay = {};
      bank.alder.storage = backup;
      bank.alder.cut_power_and_restart();
      bank.alder.wait_until_ready();
      ASSERT_EQ(book_of(bank.alder).payments().open().size(), 1U);
      add_seals(bank.world, seals);
      if (is_entered_again) bank.accept(bank.alder, "bea", 0ms);
      bank.world.loop.run_for(5s);
      EXPECT_EQ(bank.clerk_named_by(bank.alder), "(unknown)");
    }
  }
}

// Its salt does not name its root, so it may be from before the start while any such root is good.
TEST(Acceptances, AnEarlierReleasesAcceptanceIsAnotherCopysOnlyOnceOldRootsHaveExpired) {
  for (const size_t seals : {size_t{1}, ledger::kWindowSeals + 1}) {
    Bank bank;
    add_seals(bank.world, seals);
    bank.world.ledger.commit(kAlder, from_wallet(bank.order.request()));
    EXPECT_EQ(bank.clerk_named_by(bank.alder), seals == 1 ? "(unknown)" : "");
  }
}

TEST(Acceptances, ACopyThatWasDownClaimsNoOtherRequestThatAnotherGotThrough) {
  TestWorld world;
  TestParty winner(world, kPress);
  std::optional<TestParty> loser(std::in_place, world, kPress);
  world.ledger.commit(kAlder, {Operation::grant, "G", {500}, kPress});
  loser->settle();
  loser->enter({to_wallet(Operation::draw), "D", {5}, {}, "ann"});
  world.loop.run_for(100ms);
  const auto disk = loser->storage->after_power_cut();
  loser.reset();
  winner.enter({to_wallet(Operation::draw), "D", {5}, {}, "bob"});
  winner.settle();
  TestParty restarted(world, kPress, {}, disk);
  restarted.wait_until_ready();
  EXPECT_EQ(restarted.state_of(Operation::draw, "D").clerk, "");
  EXPECT_EQ(winner.state_of(Operation::draw, "D").clerk, "bob");
}

}  // namespace
}  // namespace pledger::pool
