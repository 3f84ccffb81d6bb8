// For tests of the follower: a listener that records all it finds, and a ledger for it to follow.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "consortium/act_check.h"
#include "contracts/pool/rules/builder.h"
#include "contracts/pool/wallet/state_of.h"
#include "ledger/sample.h"
#include "testing/seeded_random.h"
#include "wallet/store/memory_storage.h"
#include "wallet/sync/feed.h"
#include "wallet/sync/follower.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {

// Reads a member's history with its viewing key alone, and keeps the path of every transaction.
class Viewer final : public Listener {
 public:
  Viewer(testing::VirtualLoop& loop, FakeNetwork& network, const notes::ViewingKey& key,
         std::shared_ptr<MemoryStorage> disk, bool hides_member = false, Scratch scratch = {},
         std::shared_ptr<Commons> commons = {}, std::optional<uint32_t> phase = 0)
      : storage(std::move(disk)),
        store(loop, loop, storage),
        key_(key),
        client_(loop, network, network.directory()) {
    follower = Follower::open({.loop = loop,
                               .workers = loop,
                               .client = client_,
                               .store = store,
                               .check_acts = consortium::check_acts,
                               .hides_member = hides_member,
                               .scratch = std::move(scratch),
                               .commons = std::move(commons),
                               .waypoints_phase = phase},
                              network.directory()->ledger, key, {this})
                   .value();
    follower->catch_up([] {});
  }

  bool made(const ledger::ScanRow& row) const override { return attempts.contains(row.leaf); }

  void on_seal(const SealView& seal, std::span<const Finding> findings) override {
    ++seals_seen;
    if (!findings.empty()) store.when_durable([] {});
    for (const auto& [position, sender, scan, detail, row_key, leaf, root] : findings) {
      const notes::MemberId self = follower->self()->id;
      const auto effects =
          made(*scan)      ? attempts.at(scan->leaf)
          : sender == self ? read_own(*pool::state_of(seal), *row_key, self, *scan, *detail)
                           : read_received(*pool::state_of(seal), *row_key, self, sender, *scan);
      const Bytes key = ordered_key(position);
      EXPECT_EQ(store.get("lines", key).value(), std::nullopt) << "seen twice";
      store.put("lines", key, encode(Line{position, scan->leaf, effects.value()}));
      follower->keep(position);
    }
  }

  struct Line {
    ledger::Position position;
    ledger::TreeHash leaf;
    pool::Effects effects;
  };

  std::shared_ptr<MemoryStorage> storage;
  Store store;
  std::map<ledger::TreeHash, pool::Effects> attempts;
  size_t seals_seen = 0;

 private:
  notes::ViewingKey key_;
  Client client_;

 public:
  std::unique_ptr<Follower> follower;
};

struct FollowedWorld {
  std::unique_ptr<Viewer> open(notes::MemberId member,
                               std::shared_ptr<MemoryStorage> storage = nullptr) {
    if (!storage) storage = std::make_shared<MemoryStorage>();
    return std::make_unique<Viewer>(loop, network, notes::viewing_key(ledger.key(member)), storage,
                                    false, Scratch{}, nullptr, waypoints_phase);
  }

  bool catches_up(Viewer& viewer, Duration limit = std::chrono::seconds(10)) {
    const auto done = std::make_shared<bool>();
    viewer.follower->catch_up([done] { *done = true; });
    return loop.run_until([&] { return *done; }, limit);
  }

  // Proves a request, as the viewer's own attempt if one is given.
  ledger::Transaction attempt(notes::MemberId member, const pool::LedgerRequest& request,
                              Viewer* maker = nullptr) {
    const auto built =
        pool::build(ledger.state(), ledger.key(member), ledger.plan(member, {{request}})).value();
    const auto leaf = ledger::leaf_of(built.statement);
    if (maker != nullptr) maker->attempts[leaf] = built.effects;
    return pool::prove(ledger.prover(), *ledger.state(), built).value();
  }

  void commit(ledger::Transaction transaction) {
    ASSERT_EQ(ledger.submit(std::move(transaction))->verdict, ledger::Verdict::committed);
    ledger.seal();
  }

  // Seals of rows that are nobody's.
  void add_strangers(size_t seals, size_t rows) {
    for (size_t seal = 0; seal < seals; ++seal) {
      for (size_t row = 0; row < rows; ++row) {
        ledger::Transaction stranger = ledger::sample::transaction(++serial, ledger.anchor());
        stranger.statement.contract = pool::contract();
        ASSERT_EQ(ledger.apply(stranger)->verdict, ledger::Verdict::committed);
      }
      ledger.seal();
    }
  }

  void trade(int rounds) {
    while (rounds-- > 0) {
      const std::string ref = "R" + std::to_string(++serial);
      ledger.commit(consortium::kMill, {pool::Operation::draw, ref, {100}});
      add_strangers(2, 3);
      ledger.commit(consortium::kAlder, {pool::Operation::grant, ref, {70}, consortium::kMill});
    }
  }

  void expect_complete(Viewer& viewer, notes::MemberId member) {
    ASSERT_TRUE(catches_up(viewer));
    loop.run_for(Store::kLinger);
    EXPECT_EQ(viewer.follower->head()->anchor(), ledger.anchor());
    EXPECT_EQ(viewer.follower->head()->fields.entries(), ledger.fields().entries());
    std::vector<pool::Effects> history;
    const auto lines = viewer.store.list_as<Viewer::Line>("lines").value();
    for (const auto& [position, leaf, effects] : lines) {
      history.push_back(effects);
      EXPECT_EQ(ledger::root_from_path(leaf, position, viewer.follower->path(position)),
                ledger.anchor().root);
    }
    EXPECT_EQ(history, ledger.restore(member).history);
  }

  std::set<ledger::SealNumber> details_fetched() const {
    std::set<ledger::SealNumber> seals;
    for (const protocol::FeedRange& range : network.fetched) {
      for (uint32_t step = 0; step < range.count && range.part == ledger::Part::detail; ++step) {
        seals.insert(range.first + step);
      }
    }
    return seals;
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger};
  uint64_t serial = 0;
  std::optional<uint32_t> waypoints_phase = 0;  // With this one, every fiftieth seal is a waypoint.
};

}  // namespace pledger::wallet
