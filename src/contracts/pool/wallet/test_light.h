// For the tests of light wallets: one on a ledger that other members keep busy.
#pragma once

#include "contracts/pool/wallet/test_party.h"
#include "crypto/random.h"
#include "ledger/sample.h"
#include "testing/seeded_random.h"
#include "testing/seeds.h"

namespace pledger::pool {

inline const PartyOptions kLight{.feed = wallet::FeedMode::light};

struct LightWorld : testing::SeededRandom, TestWorld {
  explicit LightWorld(ledger::Format format = ledger::kCurrentFormat)
      : SeededRandom(test_seed(0)), TestWorld(members_in(format)) {
    await_light_feed();
  }

  bool is_light() { return mill->follower().progress().is_light; }
  void await_light_feed() {
    EXPECT_TRUE(loop.run_until([&] { return is_light(); }, 10s));
  }
  size_t waiting_rows() { return mill->follower().progress().waiting_rows; }

  // Each has a seal of its own.
  void grant(MemberId to, int64_t cents = 1) {
    ledger.commit(consortium::kAlder,
                  {Operation::grant, "G" + std::to_string(ledger.seals().size()), {cents}, to});
  }
  // Three times as fast as a light wallet fetches.
  void keep_granting(MemberId to, Duration time) {
    for (const Instant end = loop.now() + time; loop.now() < end; loop.run_for(250ms)) grant(to);
  }

  // They go into the next seal.
  void add_strangers_rows(int count) {
    for (int row = 0; row < count; ++row) {
      ledger::Transaction stranger = ledger::sample::transaction(strangers_++, ledger.anchor());
      stranger.statement.contract = contract();
      ASSERT_EQ(ledger.apply(stranger)->verdict, ledger::Verdict::committed);
    }
  }
  void admit_dormant(size_t count) {
    consortium::Admit admit;
    while (admit.members.size() < count) {
      admit.members.push_back(
          {"dormant " + std::to_string(dormant++),
           {crypto::random<notes::Address>(), crypto::random<crypto::ExchangeKey>()}});
    }
    ledger.enact(admit);
  }

  void catch_up(TestParty& party) {
    bool is_level = false;
    party->catch_up([&] { is_level = true; });
    ASSERT_TRUE(loop.run_until([&] { return is_level; }, 10min));
  }
  void expect_books_of_a_full_wallet(TestParty& party) {
    party.settle();
    TestParty full(*this, consortium::kMill);
    catch_up(party);
    EXPECT_EQ(party.balances(), full.balances());
    EXPECT_EQ(statement_of(party), statement_of(full));
  }
  size_t scan_files_asked() const {
    return std::ranges::count_if(network.fetched, [](const protocol::FeedRange& range) {
      return !range.is_summary && !range.is_header_only;
    });
  }

  TestParty mill{*this, consortium::kMill, kLight};
  size_t dormant = 0;

 private:
  static consortium::TestConsortium members_in(ledger::Format format) {
    consortium::TestConsortium members = consortium::sample_consortium(16);
    members.format = format;
    return members;
  }

  // Only the store that took a request knows its clerk.
  static std::vector<Bytes> statement_of(TestParty& party) {
    std::vector<Bytes> lines;
    for (const HistoryEntry& entry : party.history()) {
      lines.push_back(encode(entry.position, entry.unix_time_ms, entry.what, entry.after));
    }
    return lines;
  }

  uint32_t strangers_ = 0;
};

}  // namespace pledger::pool
