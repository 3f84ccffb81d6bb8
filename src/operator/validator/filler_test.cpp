// Filler has no proofs, so only a test ledger takes it.
#include "store/filler.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/sample.h"
#include "validator/messages.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr ValidatorId kTaker = 2;

// The parameter says whether it is a test ledger, which shows that the filler itself is well made.
class FillerOnALedger : public ::testing::TestWithParam<bool> {
 protected:
  static Operators operators() {
    Operators made = make_operators(3);
    made.charter.test = GetParam();
    return made;
  }

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.run_until_ready());
    cluster.kill(kTaker);
    loop.run_for(1s);
  }

  ledger::SealFiles filler_after_the_genesis() const {
    ledger::MemorySpentSet spent;
    ledger::Ledger ledger(cluster.ledger(), spent);
    EXPECT_TRUE(
        ledger.found(cluster.genesis().founding, cluster.genesis().charter.founded_unix_ms));
    ledger::Frontier frontier = ledger.checkpoint().frontier;
    ledger::Seal seal = store::make_filler(cluster.ledger(), 2, 1).seal;
    frontier.append(seal.scan.rows[0].leaf);
    store::link_filler(seal, ledger.head(), frontier);
    return ledger::encode_seal(seal);
  }

  bool takes_it() {
    cluster.start(kTaker);
    return loop.run_until([&] { return cluster.status(kTaker).seal > 1; }, 3s);
  }

  pledger::testing::SeededRandom random{1};
  pledger::testing::VirtualLoop loop;
  Cluster cluster{loop, operators(), ledger::sample::founding()};
};

TEST_P(FillerOnALedger, FromItsOwnArchive) {
  {
    const auto archive = store::Archive::open(cluster.disk(kTaker)).value();
    ASSERT_TRUE(archive->put(filler_after_the_genesis()));
    ASSERT_TRUE(archive->sync());
  }
  EXPECT_EQ(takes_it(), GetParam());
  EXPECT_EQ(cluster.status(kTaker).has_diverged, !GetParam());
}

TEST_P(FillerOnALedger, FromAPeer) {
  cluster.disk(kTaker) = {};
  const SharedBytes offer = encode_message(SealCopies{
      .first = 2, .seals = {filler_after_the_genesis()}, .last = 2, .whole_history = true});
  const auto header = ledger::read_header(filler_after_the_genesis().front()).value();
  ledger::Certificate certificate{{.number = 2, .hash = hash_of(header)}};
  for (const ValidatorId id : {0, 1}) {
    const crypto::Signer signer(cluster.secrets(id).signer);
    certificate.signatures.push_back(
        {id, signer.sign(hash_of(cluster.ledger(), certificate.seal))});
  }
  const SharedBytes proof = encode_message(ChainCopy{{certificate}});
  cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    const SharedBytes swap = is_a<SealCopies>(bytes)  ? offer
                             : is_a<ChainCopy>(bytes) ? proof
                                                      : nullptr;
    if (to != kTaker || !swap) return std::optional<Duration>(1ms);
    loop.after(1ms, [&, from, swap] { cluster.node(kTaker).receive(from, *swap); });
    return std::optional<Duration>();
  });
  EXPECT_EQ(takes_it(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(Ledgers, FillerOnALedger, ::testing::Bool(),
                         [](const auto& is_test) { return is_test.param ? "Test" : "Real"; });

}  // namespace
}  // namespace pledger::validator::testing
