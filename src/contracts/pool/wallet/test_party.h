// For the wallet's tests: a ledger on virtual time, and copies of one member's wallet.
#pragma once

#include <gtest/gtest.h>

#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "wallet/store/memory_storage.h"
#include "wallet/sync/ledger_clock.h"
#include "wallet/testing/fake_network.h"

namespace pledger::pool {

using namespace std::chrono_literals;
using wallet::Answer;
using wallet::FakeNetwork;
using wallet::HistoryEntry;
using wallet::MemoryStorage;
using wallet::Novelty;
using wallet::Order;
using wallet::Proving;
using wallet::Wallet;

struct TestWorld {
  explicit TestWorld(const consortium::TestConsortium& members = consortium::sample_consortium(),
                     size_t slots = Proving::kUnlimited, Duration proving_time = 1s)
      : ledger(members), proving(std::in_place, loop, loop, ledger.prover(), slots, proving_time) {}

  void set_health(FakeNetwork::Health health) {
    for (auto& validator : network.validators) validator.health = health;
  }

  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger};
  std::optional<wallet::PooledProving> proving;
};

inline std::optional<Outcome> outcome_of(const wallet::RequestState& state) {
  return state.outcome ? std::optional(from_wallet(*state.outcome)) : std::nullopt;
}

struct PartyOptions {
  bool share_transactions = true;
  size_t max_pending = wallet::Options{}.max_pending;
  std::function<std::unique_ptr<wallet::Contract>()> make_second_contract = nullptr;
  wallet::FeedMode feed = wallet::FeedMode::full;
};

// What a clerk has been told of one order.
struct Told {
  std::optional<Answer> saved;
  std::optional<Answer> final;
  Duration wait{};

  std::optional<Outcome> outcome() const { return final ? outcome_of(final->state) : std::nullopt; }
};
using SharedTold = std::shared_ptr<const Told>;

inline Order draw(std::string ref, int64_t cents, std::string clerk = "ana") {
  return {.operation = to_wallet(Operation::draw),
          .ref = std::move(ref),
          .amount = {cents},
          .clerk = clerk};
}
inline Order repay(std::string ref, int64_t cents) {
  return {.operation = to_wallet(Operation::repay),
          .ref = std::move(ref),
          .amount = {cents},
          .clerk = "ana"};
}
inline Order send(Operation operation, std::string ref, int64_t cents, MemberId to) {
  return {.operation = to_wallet(operation), .ref = std::move(ref), .amount = {cents}, .to = to};
}

class TestParty {
 public:
  TestParty(TestWorld& world, MemberId member, PartyOptions options = {},
            std::shared_ptr<MemoryStorage> from = std::make_shared<MemoryStorage>())
      : storage(std::move(from)), world_(world), member_(member), options_(std::move(options)) {
    open();
    wait_until_ready();
  }

  Wallet* operator->() { return wallet_.get(); }

  void wait_until_ready() {
    EXPECT_TRUE(world_.loop.run_until(
        [&] { return wallet_->ready() && !wallet_->clock().is_worth_awaiting(); }, 60s));
  }
  // Until the restart.
  void cut_power() {
    wallet_.reset();
    storage = storage->after_power_cut();
  }
  void restart_with(wallet::FeedMode feed) {
    options_.feed = feed;
    cut_power_and_restart();
  }
  // It is not ready yet when this returns.
  void cut_power_and_restart() {
    cut_power();
    open();
  }

  SharedTold enter(Order order) {
    auto told = std::make_shared<Told>();
    const auto entered =
        wallet_->enter(std::move(order),
                       {.saved = [told](const Answer& answer) { told->saved = answer; },
                        .final =
                            [told, &loop = world_.loop, at = world_.loop.now()](const Answer& a) {
                              EXPECT_TRUE(told->saved && !told->final);
                              told->final = a;
                              told->wait = loop.now() - at;
                            }});
    EXPECT_TRUE(entered) << entered.error().message;
    return told;
  }
  Told ask(Order order) {
    const SharedTold told = enter(std::move(order));
    EXPECT_TRUE(world_.loop.run_until([&] { return told->final.has_value(); }, 60s));
    return *told;
  }

  // Runs until nothing is pending and the wallet has read its last seal.
  void settle(Duration limit = 60s) {
    EXPECT_TRUE(world_.loop.run_until([&] { return wallet_->pending().empty(); }, limit));
    world_.loop.run_for(600ms);
  }

  Result<Standing> standing() const { return standing_of(*wallet_); }
  wallet::RequestState state_of(Operation operation, std::string_view ref) const {
    return wallet_->find(to_wallet(operation), ref).value().value();
  }

  Balances balances() {
    std::optional<Result<>> current;
    wallet_->when_current([&](Result<> result) { current = std::move(result); });
    world_.loop.run_until([&] { return current.has_value(); }, 60s);
    return current.value().and_then([&] { return standing(); }).value().balances;
  }
  Balances on_ledger() const { return world_.ledger.restore(member_).balances; }

  std::vector<HistoryEntry> history(wallet::HistoryQuery query = {.newest_first = false,
                                                                  .limit = 5000}) {
    std::optional<Result<std::vector<HistoryEntry>>> entries;
    wallet_->history(std::move(query), [&](auto result) { entries = std::move(result); });
    world_.loop.run_until([&] { return entries.has_value(); }, 60s);
    return entries.value().value();
  }

  std::shared_ptr<MemoryStorage> storage;
  bool wants_to_reopen = false;

 private:
  void open() {
    auto& loop = world_.loop;
    wallet::Contracts contracts = pool_alone(options_.share_transactions);
    if (options_.make_second_contract) contracts.push_back(options_.make_second_contract());
    wallet_ = Wallet::open(world_.ledger.genesis().seeds.at(member_), world_.network.directory(),
                           std::move(contracts),
                           {loop,
                            loop,
                            loop,
                            *world_.proving,
                            world_.network,
                            storage,
                            {},
                            consortium::check_acts,
                            nullptr,
                            {},
                            [this] { wants_to_reopen = true; }},
                           {.max_pending = options_.max_pending, .feed = options_.feed})
                  .value();
  }

  TestWorld& world_;
  MemberId member_;
  PartyOptions options_;
  std::unique_ptr<Wallet> wallet_;
};

// Only a wallet that has freed every piece, and knows each one's path, can do this.
inline void expect_can_spend_everything(TestParty& party) {
  party.settle();
  ASSERT_EQ(party.balances(), party.on_ledger());
  const Amount limit = party.balances().limit();
  if (party.balances().room > Amount{}) {
    EXPECT_TRUE(party.ask(draw("THE REST", party.balances().room.cents)).final->is_committed());
  }
  EXPECT_TRUE(party.ask(repay("EVERYTHING", limit.cents)).final->is_committed());
  party.settle();
  EXPECT_EQ(party.on_ledger(), (Balances{.room = limit}));
  EXPECT_EQ(party->counters().faults, 0U);
}

inline void add_seals(TestWorld& world, size_t count) {
  while (count-- > 0) {
    world.ledger.commit(consortium::kAlder,
                        {Operation::draw, std::to_string(world.ledger.seals().size()), {1}});
  }
}

}  // namespace pledger::pool
