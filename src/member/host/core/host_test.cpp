#include "host/core/host.h"

#include <gmock/gmock.h>

#include <random>

#include "consortium/member_keys.h"
#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool {
namespace {

using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;

struct PoolGuest final : host::Guest {
  explicit PoolGuest(std::unique_ptr<Wallet> opened) : opened(std::move(opened)) {}
  Wallet& wallet() override { return *opened; }
  std::unique_ptr<Wallet> opened;
};

// Stands for a bug. It is called at each step of the mill's wallet, wherever that runs.
using Bug = std::function<void()>;

struct BuggyDisk final : Workers {
  BuggyDisk(Workers& disk, const Bug& bug) : disk(disk), bug(bug) {}
  void run(Task work) override {
    disk.run([&bug = bug, work = std::move(work)]() mutable {
      bug();
      work();
    });
  }
  Workers& disk;
  const Bug& bug;
};

// Their work ends with them, as that of a process's threads does.
struct MortalWorkers final : Workers {
  MortalWorkers(Loop& loop, Workers& workers, const Duration& delay)
      : loop(loop), workers(workers), delay(delay) {}
  void run(Task work) override {
    Task guarded = lifetime.guard(std::move(work));
    delay > 0s ? loop.after(delay, std::move(guarded)) : workers.run(std::move(guarded));
  }
  Loop& loop;
  Workers& workers;
  const Duration& delay;
  Lifetime lifetime;
};

// A member is named by the index of its seed in the test ledger.
class TestHost {
 public:
  explicit TestHost(TestWorld& world, std::initializer_list<MemberId> members = {kMill, kPress})
      : world_(world) {
    for (const MemberId member : members) stores[member] = std::make_shared<MemoryStorage>();
    cut_power_and_restart();
  }

  host::Host* operator->() { return &*host_; }

  void cut_power_and_restart(Duration running = 1s) {
    auto& loop = world_.loop;
    host_.reset();
    Workers& workers = workers_.emplace(loop, loop, disk_delay);
    mail = mail->after_power_cut();
    host_.emplace(host::Ports{{loop, loop, 2, world_.network, world_.network.directory(),
                               consortium::check_acts},
                              mail,
                              {{loop, world_.network}, {loop, world_.network}},
                              workers,
                              workers,
                              workers,
                              {workers, world_.ledger.prover(), provers, 8, proof_time},
                              mail_replication},
                  host::Options{.linger = 5s});
    for (auto& [member, store] : stores) add(member, store->after_power_cut());
    for (const MemberId member : awake_) {
      busy.contains(member) ? host_->wake(seats_.at(member))
                            : host_->wake_at_leisure(seats_.at(member));
    }
    EXPECT_TRUE(host_->start());
    loop.run_for(running);
  }

  void add(MemberId member,
           std::shared_ptr<MemoryStorage> store = std::make_shared<MemoryStorage>()) {
    stores[member] = std::move(store);
    const auto open_storage = [=, this]() -> Result<std::shared_ptr<wallet::Storage>> {
      awake_.insert(member);
      // The host waits until it is the last holder.
      return std::shared_ptr<wallet::Storage>(stores.at(member).get(),
                                              [kept = stores.at(member)](auto*) {});
    };
    const auto open = [=, this](wallet::Ports given) {
      wallet::Observers observers;
      if (member == kMill) {
        bug();
        observers = {.on_outcome = [this](const auto&) { bug(); },
                     .on_history = [this](const auto&) { bug(); },
                     .on_commit = [this](auto...) { bug(); }};
      }
      wallet::Ports ports{
          .loop = given.loop,
          .disk = member == kMill ? disks_.emplace_back(given.disk, bug) : given.disk,
          .scanning = given.scanning,
          .proving = given.proving,
          .transport = given.transport,
          .storage = std::move(given.storage),
          .check_acts = given.check_acts,
          .reopen = given.reopen,
          .open_follower = given.open_follower};
      return Wallet::open(world_.ledger.genesis().seeds.at(member), world_.network.directory(),
                          pool_alone(), std::move(ports), {}, observers)
          .map([](auto wallet) -> std::unique_ptr<host::Guest> {
            return std::make_unique<PoolGuest>(std::move(wallet));
          });
    };
    const auto on_busy = [=, this](bool is_busy) {
      is_busy ? void(busy.insert(member)) : void(busy.erase(member));
    };
    seats_[member] = host_->add({.key = viewing_key(world_.ledger.key(member)),
                                 .open_storage = open_storage,
                                 .open = open,
                                 .on_rest = [=, this] { awake_.erase(member); },
                                 .on_busy = on_busy,
                                 .was_busy = busy.contains(member)},
                                member % 2);
  }

  Result<host::Guest*> visit(MemberId member) {
    std::optional<Result<host::Guest*>> guest;
    host_->visit(seats_.at(member), [&](Result<host::Guest*> result) { guest = result; });
    world_.loop.run_until([&] { return guest.has_value(); }, 60s);
    return guest.value();
  }

  Wallet& wallet_of(MemberId member) {
    for (int tries = 0; tries < 200; ++tries) {
      if (const auto guest = visit(member); guest && (*guest)->wallet().ready()) break;
      world_.loop.run_for(100ms);
    }
    return visit(member).value()->wallet();
  }

  std::optional<Outcome> ask(MemberId member, Order order) {
    const auto outcome = std::make_shared<std::optional<Outcome>>();
    EXPECT_TRUE(wallet_of(member).enter(
        std::move(order), {.final = [=](const Answer& a) { *outcome = outcome_of(a.state); }}));
    world_.loop.run_until([&] { return outcome->has_value(); }, 60s);
    return *outcome;
  }

  std::shared_ptr<MemoryStorage> back_up(MemberId member) {
    const ledger::SealNumber read = wallet_of(member).follower().progress().seal;
    wallet_of(member).store().when_durable([] {});
    world_.loop.run_for(100ms);
    host_->on_backed_up(seats_.at(member), read);
    return stores.at(member)->after_power_cut();
  }

  void wait_until_all_sleep() {
    world_.loop.run_for(1s);
    EXPECT_TRUE(world_.loop.run_until([&] { return host_->tally().open == 0; }, 120s));
  }

  // It has what a lone wallet finds from the seed, and the path of every note.
  void expect_as_if_alone(MemberId member) {
    wait_until_all_sleep();
    TestParty alone(world_, member);
    const Balances balances = alone.balances();
    EXPECT_EQ(standing_of(wallet_of(member)).value().balances, balances);
    std::vector<HistoryEntry> history;
    wallet_of(member).history({.newest_first = false, .limit = 5000},
                              [&](auto entries) { history = entries.value(); });
    world_.loop.run_for(100ms);
    for (HistoryEntry& entry : history) entry.clerk.clear();
    EXPECT_EQ(history, alone.history());
    const std::string ref = "ALL-" + std::to_string(world_.ledger.seals().size());
    EXPECT_EQ(ask(member, draw(ref, balances.room.cents)), Outcome::committed);
    EXPECT_EQ(ask(member, repay(ref, balances.limit().cents)), Outcome::committed);
    EXPECT_EQ(wallet_of(member).counters().faults, 0U);
  }

  host::Seat seat_of(MemberId member) const { return seats_.at(member); }

  Bug bug = [] {};
  std::set<MemberId> busy;
  Duration disk_delay{};
  wallet::Replication* mail_replication = nullptr;
  size_t provers = 2;
  Duration proof_time = 1s;
  std::shared_ptr<MemoryStorage> mail = std::make_shared<MemoryStorage>();
  std::map<MemberId, std::shared_ptr<MemoryStorage>> stores;

 private:
  TestWorld& world_;
  std::map<MemberId, host::Seat> seats_;
  std::set<MemberId> awake_;
  std::deque<BuggyDisk> disks_;
  std::optional<MortalWorkers> workers_;
  std::optional<host::Host> host_;
};

struct HostedWorld : TestWorld {
  void from_alder(Operation operation, MemberId to, int64_t cents) {
    ledger.seal();
    ledger.commit(kAlder, {operation, "A-" + std::to_string(ledger.seals().size()), {cents}, to});
  }

  bool has_fetched_seal(ledger::SealNumber seal) const {
    return std::ranges::count(network.fetched, seal, &protocol::FeedRange::first) > 0;
  }
};

// Without the undo log, which lasts a day.
size_t lasting_bytes_of(wallet::MemoryStorage& mail) {
  size_t bytes = mail.size_bytes();
  for (const auto rows = mail.list("undo.1", {}); const wallet::Row& row : rows.value())
    bytes -= row.key.size() + row.value.size();
  return bytes;
}

class Hosting : public ::testing::Test, public HostedWorld {};

TEST_F(Hosting, WakingFetchesNothingAndWaitsForNoSealHoweverLongTheWalletSlept) {
  TestHost host(*this);
  EXPECT_EQ(host.ask(kMill, draw("INV-1", 1000)), Outcome::committed);
  host.wait_until_all_sleep();
  const size_t syncs = host.stores[kMill]->syncs();
  const size_t mail_bytes = lasting_bytes_of(*host.mail);
  add_seals(*this, 150);
  loop.run_for(5s);
  EXPECT_EQ(host.stores[kMill]->syncs(), syncs);
  EXPECT_LT(lasting_bytes_of(*host.mail), mail_bytes + 1000);

  for (auto& relay : network.relays) relay.silent = true;
  const Instant before = loop.now();
  EXPECT_TRUE(host.wallet_of(kMill).ready());
  EXPECT_EQ(loop.now(), before);
  for (auto& relay : network.relays) relay.silent = false;
  host.expect_as_if_alone(kMill);
}

TEST_F(Hosting, ASleepingWalletWakesToGiveBackWhatItsBankHasCut) {
  TestHost host(*this);
  host.wait_until_all_sleep();
  const Amount room = ledger.restore(kMill).balances.room;
  from_alder(Operation::cut, kMill, 500);
  host.wait_until_all_sleep();
  EXPECT_EQ(ledger.restore(kMill).balances.room, room - Amount{500});
}

TEST_F(Hosting, ASavedRequestCommitsAfterACrashWithNoClerkThere) {
  TestHost host(*this);
  bool is_saved = false;
  ASSERT_TRUE(host.wallet_of(kPress).enter(draw("INV-1", 700),
                                           {.saved = [&](const Answer&) { is_saved = true; }}));
  ASSERT_TRUE(loop.run_until([&] { return is_saved; }, 1s));
  host.cut_power_and_restart();
  host.wait_until_all_sleep();
  EXPECT_EQ(ledger.restore(kPress).balances.room, Amount{49300});
}

TEST_F(Hosting, AStartOpensAtOnceOnlyThoseWithPendingRequests) {
  TestHost host(*this);
  EXPECT_EQ(host.ask(kMill, draw("DONE", 1)), Outcome::committed);
  loop.run_for(2s);
  ASSERT_TRUE(host.wallet_of(kPress).enter(draw("OPEN", 700), {}));
  loop.run_for(600ms);
  ASSERT_EQ(host->tally().open, 2U);
  EXPECT_THAT(host.busy, ::testing::ElementsAre(kPress));

  host.cut_power_and_restart(50ms);
  EXPECT_EQ(host->tally().openings, 1U);
  host.wait_until_all_sleep();
  EXPECT_EQ(host->tally().openings, 2U);
  EXPECT_THAT(host.busy, ::testing::IsEmpty());
  EXPECT_EQ(ledger.restore(kPress).balances.room, Amount{49300});
}

TEST_F(Hosting, AWalletThatWakesGetsMailThatIsNotSavedYet) {
  struct Stalled final : wallet::Replication {
    void commit(std::shared_ptr<const wallet::WriteBatch>, Task) override {}
  } stalled;
  TestHost host(*this);
  const int64_t room = standing_of(host.wallet_of(kMill)).value().balances.room.cents;
  host.wait_until_all_sleep();
  host.mail_replication = &stalled;
  host.cut_power_and_restart();
  host.wait_until_all_sleep();
  from_alder(Operation::grant, kMill, 7);
  loop.run_for(2s);
  EXPECT_EQ(host.ask(kMill, draw("ALL", room + 7)), Outcome::committed);

  host.wait_until_all_sleep();
  host.mail_replication = nullptr;
  host.cut_power_and_restart();
  from_alder(Operation::grant, kMill, 9);
  host.expect_as_if_alone(kMill);
}

TEST_F(Hosting, AClerkWaitsForAWalletThatOnlyASlowDiskKeepsFromBeingReady) {
  add_seals(*this, 5);
  TestHost host(*this, {});
  loop.run_for(5s);
  host.disk_delay = 1500ms;
  host.add(kMill);
  const Instant before = loop.now();
  EXPECT_TRUE(host.visit(kMill).value()->wallet().ready());
  EXPECT_GT(loop.now() - before,
            host.disk_delay + 1s);  // Its store opens after the first of those.
}

TEST_F(Hosting, ASavedRequestCommitsThoughACrashHasLostItsFlag) {
  TestHost host(*this);
  ASSERT_TRUE(host.wallet_of(kPress).enter(draw("INV-1", 700), {.saved = [](const Answer&) {}}));
  loop.run_for(600ms);
  host.busy.clear();
  host.cut_power_and_restart();
  host.wait_until_all_sleep();
  EXPECT_EQ(ledger.restore(kPress).balances.room, Amount{49300});
}

TEST_F(Hosting, ARequestThatWaitsForAProverCostsNoSyncOfItsOwn) {
  TestHost host(*this);
  host.provers = 1;
  host.proof_time = 2s;
  host.cut_power_and_restart();
  host.ask(kMill, draw("FIRST", 1));
  loop.run_for(1s);
  const size_t syncs = host.stores[kMill]->syncs();
  ASSERT_TRUE(host.wallet_of(kPress).enter(draw("AHEAD", 1), {}));
  ASSERT_TRUE(loop.run_until([&] { return host->provers().busy == 1; }, 5s));
  EXPECT_EQ(host.ask(kMill, draw("WAITS", 1)), Outcome::committed);
  EXPECT_EQ(host.stores[kMill]->syncs() - syncs, 1U);
}

TEST_F(Hosting, AQuietWalletSyncsOnceForEachRequestAndACrashLosesNone) {
  TestHost host(*this);
  host.ask(kMill, draw("FIRST", 1));
  const size_t syncs = host.stores[kMill]->syncs();
  for (int number = 0; number < 10; ++number) {
    loop.run_for(3s);
    EXPECT_EQ(host.ask(kMill, draw(std::to_string(number), 1)), Outcome::committed);
  }
  EXPECT_EQ(host.stores[kMill]->syncs() - syncs, 10U);
  loop.run_for(2s);
  host.cut_power_and_restart();
  EXPECT_EQ(host.ask(kMill, draw("9", 1)), Outcome::committed);
  host.expect_as_if_alone(kMill);
}

TEST_F(Hosting, ANewcomerNeedsNoneOfThePast) {
  add_seals(*this, 5);
  TestHost host(*this, {});
  ledger.add_seed(notes::random_seed());
  const MemberId loom = ledger.genesis().seeds.size() - 1;
  network.fetched.clear();
  host.add(loom);
  EXPECT_EQ(host.wallet_of(loom).enter(draw("EARLY", 1), {}).error().code, "not_a_member");
  ledger.enact(consortium::Admit{
      {consortium::enrolment_of("loom", notes::Role::exporter, ledger.key(loom))}});
  from_alder(Operation::grant, loom, 900);
  loop.run_for(1s);
  EXPECT_EQ(host.ask(loom, draw("INV-1", 800)), Outcome::committed);
  EXPECT_FALSE(has_fetched_seal(1));
}

TEST_F(Hosting, APastThatAWalletHasBeenGivenIsNotReadAgainAfterACrash) {
  add_seals(*this, 5);
  TestHost host(*this, {});
  loop.run_for(5s);
  host.add(kMill);
  ASSERT_TRUE(host.wallet_of(kMill).ready());
  network.fetched.clear();
  host.cut_power_and_restart();
  EXPECT_TRUE(host.wallet_of(kMill).ready());
  EXPECT_FALSE(has_fetched_seal(1));
}

TEST_F(Hosting, AStoreMovesFromALoneWalletToTheHostAndBack) {
  TestHost host(*this, {kPress});
  std::optional<TestParty> alone(std::in_place, *this, kMill);
  alone->ask(draw("ALONE", 100));
  add_seals(*this, 60);
  loop.run_for(3s);
  const auto store = alone->storage;
  alone.reset();
  from_alder(Operation::grant, kMill, 900);
  add_seals(*this, 9);
  loop.run_for(1s);
  host.add(kMill, store);
  host.expect_as_if_alone(kMill);

  host.wait_until_all_sleep();
  add_seals(*this, 9);
  expect_can_spend_everything(
      alone.emplace(*this, kMill, PartyOptions(), host.stores[kMill]->after_power_cut()));
}

TEST_F(Hosting, AnOldBackupIsServedFromTheMail) {
  TestHost host(*this);
  host.ask(kMill, draw("INV-1", 100));
  host.wait_until_all_sleep();
  const auto backup = host.stores[kMill]->after_power_cut();
  for (int grant = 0; grant < 70; ++grant) from_alder(Operation::grant, kMill, 1);
  host.ask(kMill, draw("INV-2", 100));
  host.wait_until_all_sleep();
  host.stores[kMill] = backup;
  network.fetched.clear();
  EXPECT_EQ(standing_of(host.wallet_of(kMill)).value().balances, ledger.restore(kMill).balances);
  EXPECT_FALSE(has_fetched_seal(1));
}

TEST_F(Hosting, MailGoesOnceABackupHasItAndAnOlderBackupWaitsForTheLedgersPast) {
  TestHost host(*this);
  host.ask(kMill, draw("INV-1", 100));
  const auto older = host.back_up(kMill);
  const size_t at_first = lasting_bytes_of(*host.mail);
  for (int number = 0; number < 70; ++number) host.ask(kMill, draw(std::to_string(number), 1));
  host.wait_until_all_sleep();
  const size_t growth = lasting_bytes_of(*host.mail) - at_first;
  const auto newest = host.back_up(kMill);
  from_alder(Operation::grant, kMill, 900);
  host.wait_until_all_sleep();
  EXPECT_LT(lasting_bytes_of(*host.mail), at_first + growth / 5);

  for (const auto& backup : {newest, older}) {
    host.wait_until_all_sleep();
    host.stores[kMill] = backup;
    network.fetched.clear();
    EXPECT_EQ(standing_of(host.wallet_of(kMill)).value().balances, ledger.restore(kMill).balances);
    EXPECT_EQ(has_fetched_seal(1), backup == older);
  }
}

TEST_F(Hosting, ANewKeyFindsTheWholeHistoryAndShutsTheOldHostOut) {
  TestHost old_host(*this);
  TestHost new_host(*this, {});
  old_host.ask(kMill, draw("INV-1", 100));
  old_host.wait_until_all_sleep();
  const Balances before = ledger.restore(kMill).balances;
  const MemberId renewed = ledger.renew(kMill);
  new_host.add(renewed);
  EXPECT_EQ(new_host.wallet_of(renewed).follower().self(), nullptr);
  from_alder(Operation::grant, kMill, 900);
  new_host.expect_as_if_alone(renewed);
  EXPECT_EQ(old_host.wallet_of(kMill).enter(draw("LATE", 1), {}).error().code, "locked");
  EXPECT_EQ(standing_of(old_host.wallet_of(kMill)).value().balances, before);
}

TEST_F(Hosting, ItHoldsNoBanksWallet) {
  TestHost host(*this, {kAlder});
  loop.run_for(2s);
  EXPECT_EQ(host.visit(kAlder).value()->wallet().enter(draw("X", 1), {}).error().code, "bank");
}

TEST_F(Hosting, ADamagedStoreStopsOnlyItsMember) {
  TestHost host(*this);
  host.wait_until_all_sleep();
  host.stores[kMill]->damage_table("sync.cursor");
  from_alder(Operation::grant, kMill, 900);
  EXPECT_EQ(host.visit(kMill).error().code, "storage");
  EXPECT_EQ(host->tally().failing, 1U);
  host.expect_as_if_alone(kPress);
}

TEST_F(Hosting, AFaultOfTheMailIsNamedAndBlamedOnNoMembersStore) {
  for (const bool is_damage : {true, false}) {
    TestHost host(*this);
    host.ask(kMill, draw("INV-1", 100));
    host.wait_until_all_sleep();
    is_damage ? host.mail->damage_table("mail.stops.1") : host.mail->fail_read_in_next_sync();
    add_seals(*this, 2);
    loop.run_for(5s);
    from_alder(Operation::grant, kMill, 900);
    loop.run_for(3s);
    const std::optional<Error> fault = host.visit(kMill).value()->wallet().fault();
    EXPECT_THAT(fault.value_or(Error()).message, ::testing::HasSubstr("mail.db"));
    EXPECT_EQ(fault.value_or(Error()).code, "catching_up");
    EXPECT_THAT(host->mailroom().status().failure.value().message, ::testing::HasSubstr("mail.db"));

    host.mail = std::make_shared<MemoryStorage>();
    host.cut_power_and_restart();
    host.expect_as_if_alone(kMill);
  }
}

TEST_F(Hosting, AStoreFromLongBeforeItsAdmissionIsServed) {
  ledger.add_seed(notes::random_seed());
  const MemberId loom = ledger.genesis().seeds.size() - 1;
  add_seals(*this, 5);
  ledger.enact(consortium::EndPeriod{});
  add_seals(*this, 2);
  std::optional<TestParty> alone(std::in_place, *this, loom);
  loop.run_for(3s);
  const auto store = alone->storage;
  alone.reset();
  for (int seal = 0; seal < 300; ++seal) from_alder(Operation::grant, kMill, 1);
  ledger.enact(consortium::Admit{
      {consortium::enrolment_of("loom", notes::Role::exporter, ledger.key(loom))}});
  from_alder(Operation::grant, loom, 900);
  TestHost host(*this, {});
  loop.run_for(5s);
  host.add(loom, store);
  EXPECT_EQ(host.ask(loom, draw("INV-1", 800)), Outcome::committed);
}

TEST_F(Hosting, ARecoveryTurnsBackTheOpenAndTheSleepingAlike) {
  TestHost host(*this);
  for (const MemberId member : {kMill, kPress}) host.ask(member, draw("KEPT", 100));
  add_seals(*this, 3);
  loop.run_for(1s);
  const ledger::SealNumber kept = ledger.anchor().seal;
  host.ask(kPress, draw("LOST", 20));
  host.wait_until_all_sleep();
  host.ask(kMill, draw("LOST", 20));
  loop.run_for(1s);
  network.recover(kept);
  loop.run_for(20s);
  for (const MemberId member : {kMill, kPress}) {
    EXPECT_EQ(host.wallet_of(member).losses().all().size(), 1U);
    host.wallet_of(member).confirm_losses();
    EXPECT_EQ(host.ask(member, draw("LOST", 20)), Outcome::committed);
    host.expect_as_if_alone(member);
  }
}

// HOST-60.
TEST_F(Hosting, ARecoveryDoesNotStopAHostThatIsReadingTheLedgerForLostMail) {
  TestHost host(*this);
  host.ask(kMill, draw("KEPT", 100));
  loop.run_for(1s);
  const ledger::SealNumber kept = ledger.anchor().seal;
  host.ask(kMill, draw("LOST", 20));
  host.wait_until_all_sleep();
  for (auto& validator : network.validators) validator.health = FakeNetwork::Health::silent;
  host.mail = std::make_shared<MemoryStorage>();
  host.cut_power_and_restart(5s);
  ASSERT_FALSE(host->mailroom().status().head);

  network.recover(kept);
  for (int number = 0; number < 20; ++number) ledger.seal();
  loop.run_for(10s);
  for (auto& validator : network.validators) validator.health = FakeNetwork::Health::up;
  loop.run_for(30s);
  ASSERT_FALSE(host->mailroom().status().failure);
  EXPECT_EQ(host.wallet_of(kMill).losses().all().size(), 1U);
  host.wallet_of(kMill).confirm_losses();
  EXPECT_EQ(host.ask(kMill, draw("LOST", 20)), Outcome::committed);
  host.expect_as_if_alone(kMill);
}

TEST_F(Hosting, AMemberGoesOnThoughARecoveryHasLostTheOldHistoryToo) {
  TestHost host(*this);
  host.ask(kMill, draw("OLD", 100));
  loop.run_for(1s);
  const ledger::SealNumber gone = ledger.anchor().seal;
  add_seals(*this, 60);
  loop.run_for(20s);
  const ledger::SealNumber kept = ledger.anchor().seal;
  host.ask(kMill, draw("LOST", 20));
  loop.run_for(1s);
  network.recover(kept);
  for (auto& relay : network.relays) {
    relay.tamper = [gone](ledger::SealNumber seal, ledger::Part, Bytes& file) {
      if (seal <= gone) file.clear();
    };
  }
  loop.run_for(120s);
  const auto has_gone_on = std::make_shared<bool>(false);
  host->visit(host.seat_of(kMill), [has_gone_on](const Result<host::Guest*>& guest) {
    *has_gone_on = guest && (*guest)->wallet().ready() && (*guest)->wallet().losses().last() > 0;
  });
  loop.run_for(20s);
  EXPECT_TRUE(*has_gone_on);
}

TEST_F(Hosting, NorDoesItNeedTheOldHistoryForMailThatABackupHadMadeNeedless) {
  TestHost host(*this);
  for (const MemberId member : {kMill, kPress}) host.ask(member, draw("OLD", 100));
  add_seals(*this, 60);
  host.wait_until_all_sleep();
  const ledger::SealNumber gone = ledger.anchor().seal;
  host.ask(kMill, draw("KEPT", 5));
  loop.run_for(3s);
  const ledger::SealNumber kept = ledger.anchor().seal;
  from_alder(Operation::grant, kMill, 900);
  loop.run_for(3s);
  host.wait_until_all_sleep();
  for (const MemberId member : {kMill, kPress}) host.back_up(member);
  loop.run_for(3s);
  network.recover(kept);
  for (auto& relay : network.relays) {
    relay.tamper = [gone](ledger::SealNumber seal, ledger::Part, Bytes& file) {
      if (seal < gone) file.clear();
    };
  }
  loop.run_for(20s);
  EXPECT_EQ(host.wallet_of(kMill).losses().all().size(), 1U);
  host.wallet_of(kMill).confirm_losses();
  for (const MemberId member : {kMill, kPress}) {
    const int64_t room = ledger.restore(member).balances.room.cents;
    EXPECT_EQ(host.ask(member, draw("THE REST", room)), Outcome::committed);
  }
}

TEST_F(Hosting, AHostThatWentBackToARivalSealReadsTheLedgerAgain) {
  TestHost host(*this);
  host.ask(kMill, draw("KEPT", 100));
  loop.run_for(3s);
  const ledger::SealNumber common = ledger.anchor().seal;
  for (const char* ref : {"A", "B", "C"}) {
    host.ask(kMill, draw(ref, 1));
    loop.run_for(40s);
  }
  for (auto& relay : network.relays) relay = {.refuses = true};
  loop.run_for(5s);
  ledger.go_back_to(common);
  from_alder(Operation::grant, kMill, 900);
  network.recover(ledger.anchor().seal);
  for (auto& relay : network.relays) relay = {};
  loop.run_for(120s);
  EXPECT_EQ(host.wallet_of(kMill).losses().all().size(), 3U);
  host.wallet_of(kMill).confirm_losses();
  EXPECT_EQ(host.ask(kMill, draw("C", 1)), Outcome::committed);
  loop.run_for(5s);
  const int64_t room = ledger.restore(kMill).balances.room.cents;
  EXPECT_EQ(host.ask(kMill, draw("THE REST", room)), Outcome::committed);
}

// EPOCH-48. If it were closed, its search for the last common seal would begin again.
TEST_F(Hosting, AWalletIsNeitherAtRestNorAtFaultWhileItLeavesARivalHistory) {
  TestHost host(*this);
  host.ask(kMill, draw("KEPT", 100));
  loop.run_for(3s);
  const ledger::SealNumber common = ledger.anchor().seal;
  for (int number = 0; number < 5; ++number) {
    host.ask(kMill, draw(std::to_string(number), 1));
    loop.run_for(3s);
  }
  host.wait_until_all_sleep();
  for (auto& relay : network.relays) relay = {.refuses = true};
  loop.run_for(5s);
  ledger.go_back_to(common);
  for (int number = 0; number < 10; ++number) from_alder(Operation::grant, kPress, 1 + number);
  network.recover(ledger.anchor().seal);
  for (auto& relay : network.relays) relay = {};
  const auto losses = std::make_shared<size_t>();
  for (int look = 0; look < 200 && *losses == 0; ++look) {
    host->visit(host.seat_of(kMill), [losses](const Result<host::Guest*>& guest) {
      if (!guest) return;
      wallet::Wallet& wallet = (*guest)->wallet();
      EXPECT_FALSE(wallet.fault());
      EXPECT_TRUE(wallet.ready() || !wallet.is_at_rest());
      if (wallet.ready()) *losses = wallet.losses().all().size();
    });
    loop.run_for(300ms);
  }
  EXPECT_EQ(*losses, 5U);
}

// The mill runs a new key at the host, and a recovery loses the act that gave it.
class LostNewKey : public Hosting {
 protected:
  LostNewKey() {
    ledger.commit(kMill, {Operation::draw, "KEPT", {100}});
    const ledger::SealNumber kept = ledger.anchor().seal;
    renewed = ledger.renew(kMill);
    host.add(renewed);
    loop.run_for(5s);
    EXPECT_EQ(host.ask(renewed, draw("LOST", 20)), Outcome::committed);
    loop.run_for(1s);
    network.recover(kept);
    loop.run_for(20s);
  }

  void pass_the_act_again() {
    const notes::Member& mill = ledger.state()->registry().members().at(kMill);
    consortium::NewKey change = consortium::new_key_of(mill.name, mill.role, ledger.key(renewed),
                                                       viewing_key(ledger.key(kMill)));
    const auto consent = consortium::consent_to(ledger.view(), change, ledger.key(kMill));
    change.consent = prove(ledger.prover(), *ledger.state(), consent.value()).value();
    ledger.enact(change);
  }

  void grant(int64_t cents) {
    const Order order = send(Operation::grant, std::to_string(cents), cents, kMill);
    TestParty alder(*this, kAlder);
    alder.wait_until_ready();
    EXPECT_EQ(alder.ask(order).outcome(), Outcome::committed);
  }

  TestHost host{*this, {}};
  MemberId renewed = 0;
};

// REPLAY-5
TEST_F(LostNewKey, TheWalletKeepsItsBooksAndGetsItsOldKeysMail) {
  Wallet& wallet = host.wallet_of(renewed);
  ASSERT_EQ(wallet.losses().all().size(), 1U);
  wallet.confirm_losses();
  grant(900);
  loop.run_for(5s);
  EXPECT_EQ(standing_of(host.wallet_of(renewed)).value().balances,
            TestParty(*this, kMill).balances());
  pass_the_act_again();
  loop.run_for(30s);
  EXPECT_EQ(host.wallet_of(renewed).losses().all().size(), 1U);
  EXPECT_EQ(host.ask(renewed, draw("LOST", 20)), Outcome::committed);
  TestParty alone(*this, renewed);
  EXPECT_EQ(standing_of(host.wallet_of(renewed)).value().balances, alone.balances());
}

TEST_F(LostNewKey, AWalletThatSleepsThroughARestartAndTheSecondActMissesNothing) {
  host.wallet_of(renewed).confirm_losses();
  grant(50);
  host.wait_until_all_sleep();
  host.cut_power_and_restart(60s);
  grant(900);
  loop.run_for(5s);
  const Balances before = TestParty(*this, kMill).balances();
  pass_the_act_again();
  loop.run_for(60s);
  const Balances after = TestParty(*this, renewed).balances();
  EXPECT_EQ(after.drawn.cents, before.drawn.cents + 20) << "it wakes for its lost draw";
  EXPECT_EQ(standing_of(host.wallet_of(renewed)).value().balances, after);
}

// REPLAY-9
TEST_F(Hosting, AHostThatAForkHadStoppedGoesOnAfterTheRecovery) {
  TestHost host(*this);
  host.ask(kMill, draw("KEPT", 100));
  loop.run_for(3s);
  const ledger::SealNumber common = ledger.anchor().seal;
  host.ask(kMill, draw("LOST", 1));
  loop.run_for(3s);
  for (auto& relay : network.relays) relay = {.refuses = true};
  loop.run_for(5s);
  ledger.go_back_to(common);
  for (int number = 0; number < 5; ++number) from_alder(Operation::grant, kPress, 1 + number);
  for (auto& relay : network.relays) relay = {};
  ASSERT_TRUE(loop.run_until([&] { return host->mailroom().status().failure.has_value(); }, 120s));
  network.recover(ledger.anchor().seal);
  loop.run_for(120s);
  ASSERT_FALSE(host->mailroom().status().failure);
  host.wallet_of(kMill).confirm_losses();
  EXPECT_EQ(host.ask(kMill, draw("LOST", 1)), Outcome::committed);
}

TEST_F(Hosting, TheMailsUndoLogLastsADay) {
  TestHost host(*this);
  for (int number = 0; number < 30; ++number) host.ask(kMill, draw(std::to_string(number), 1));
  host.wait_until_all_sleep();
  host.back_up(kMill);
  loop.run_for(3s);
  const auto log_bytes = [&] { return host.mail->size_bytes() - lasting_bytes_of(*host.mail); };
  const size_t full = log_bytes();
  loop.set_clock_error(wallet::UndoLog::kOldest + 1h);
  for (int batch = 0; batch < 3; ++batch) {
    add_seals(*this, 1);
    loop.run_for(3s);
  }
  EXPECT_LT(log_bytes(), full / 10);
}

TEST_F(Hosting, OneMembersFileDelaysAnothersDrawByLessThanAProof) {
  TestHost host(*this);
  std::vector<Order> file;
  file.reserve(3000);
  for (int row = 0; row < 3000; ++row) file.push_back(draw(std::to_string(row), 1));
  ASSERT_TRUE(host.wallet_of(kMill).enter_file(file, {}, {}));
  ASSERT_TRUE(loop.run_until([&] { return host->provers().busy == 2; }, 5s));
  const Instant before = loop.now();
  EXPECT_EQ(host.ask(kPress, draw("INV-1", 1)), Outcome::committed);
  EXPECT_LT(loop.now() - before, 2s);
  EXPECT_GT(host.wallet_of(kMill).pending().size(), 2000U);
  host.wait_until_all_sleep();
  EXPECT_EQ(host->provers().most_busy, 2U);
  EXPECT_EQ(host->provers().busy, 0U);
}

TEST_F(Hosting, AMistakeHalfwayThroughAChangeSavesNoneOfItAndClosesOnlyThatWallet) {
  TestHost host(*this);
  const Wallet* neighbour = &host.wallet_of(kPress);
  host.wallet_of(kMill);
  const uint64_t openings = host->tally().openings;
  host->visit(host.seat_of(kMill), [](const Result<host::Guest*>& guest) {
    wallet::Store& store = guest.value()->wallet().store();
    store.put("half", {}, encode(true));
    store.when_durable([] {});
    PLEDGER_CHECK(store.is_all_saved());
  });
  EXPECT_EQ(host.visit(kMill).error().code, "catching_up");
  EXPECT_EQ(host->tally().failing, 1U);
  EXPECT_EQ(host.wallet_of(kMill).store().get("half", {}).value(), std::nullopt);
  EXPECT_EQ(&host.wallet_of(kPress), neighbour);
  EXPECT_EQ(host->tally().openings, openings + 1);
  host.expect_as_if_alone(kMill);
  EXPECT_EQ(host->tally().failing, 0U);
}

TEST(HostingProperty, AWalletThatThrowsAtRandomLosesNothingSavedAndStopsNoNeighbour) {
  for (int seed = 0; seed < 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    HostedWorld world;
    TestHost host(world);
    int mistakes = 0;
    host.bug = [&] {
      if (random() % 12 != 0) return;
      if (++mistakes % 2 == 0) throw std::bad_optional_access();
      PLEDGER_CHECK(mistakes == 0);
    };
    std::vector<std::string> saved;
    for (int step = 0; step < 40; ++step) {
      const std::string ref = std::to_string(step);
      if (step % 3 == 0) world.from_alder(Operation::grant, kMill, 1);
      host->visit(host.seat_of(kMill), [&, ref](const Result<host::Guest*>& guest) {
        const auto note = [&saved, ref](const Answer&) { saved.push_back(ref); };
        if (guest && (*guest)->wallet().enter(draw(ref, 5), {.saved = note})) host.bug();
      });
      EXPECT_EQ(host.ask(kPress, draw(ref, 7)), Outcome::committed);
    }
    host.bug = [] {};
    world.loop.run_for(5min);  // No clerk comes back.
    EXPECT_GE(mistakes, 5);
    EXPECT_GE(saved.size(), 10U);
    EXPECT_EQ(host->provers().busy, 0U);
    const std::vector<HistoryEntry> history = TestParty(world, kMill).history();
    for (const std::string& ref : saved) {
      const wallet::Event drawn =
          wallet::Decision{{to_wallet(Operation::draw), ref, {5}}, wallet::Outcome::committed};
      EXPECT_EQ(std::ranges::count(history, drawn, &HistoryEntry::what), 1) << ref;
    }
    for (const MemberId member : {kMill, kPress}) host.expect_as_if_alone(member);
  }
}

TEST(HostingProperty, AnyHistoryOfCrashesAndLostStoresGivesALoneWalletsStatement) {
  const char* asked = std::getenv("PLEDGER_SEEDS");
  for (int seed = 0; seed < (asked != nullptr ? std::stoi(asked) : 12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    HostedWorld world;
    world.network.keeps_certificate = [](ledger::SealNumber seal) { return seal % 7 == 0; };
    TestHost host(world);
    auto old_mail = host.mail->after_power_cut();
    for (int step = 0; step < 40; ++step) {
      const MemberId member = random() % 2 == 0 ? kMill : kPress;
      const std::array<std::function<void()>, 9> events{
          [&] { host.back_up(member); },
          [&] { world.from_alder(Operation::grant, member, 1 + step); },
          [&] { add_seals(world, random() % 9); },
          [&] { EXPECT_TRUE(host.wallet_of(member).enter(draw(std::to_string(step), 5), {})); },
          [&] { EXPECT_EQ(host.ask(member, draw(std::to_string(step), 7)), Outcome::committed); },
          [&] { host.wait_until_all_sleep(); },
          [&] { host.cut_power_and_restart(); },
          [&] {
            old_mail = random() % 3 == 0 ? std::make_shared<MemoryStorage>()
                                         : host.mail->after_power_cut();
          },
          [&] {
            host.mail = old_mail;
            host.cut_power_and_restart();
          }};
      events[random() % events.size()]();
      world.loop.run_for(random() % 1500 * 1ms);
    }
    for (const MemberId member : {kMill, kPress}) host.expect_as_if_alone(member);
  }
}

}  // namespace
}  // namespace pledger::pool
