#include <random>

#include "consortium/member_keys.h"
#include "contracts/pool/rules/key_control.h"
#include "contracts/pool/wallet/test_viewer.h"
#include "crypto/random.h"

namespace pledger::wallet {
namespace {

class AbridgedTest : public ::testing::Test, protected FollowedWorld {
 protected:
  void admit_dormant(size_t count) {
    consortium::Admit admit;
    while (admit.members.size() < count) {
      admit.members.push_back(
          {"dormant " + std::to_string(dormant++),
           {crypto::random<notes::Address>(), crypto::random<crypto::ExchangeKey>()}});
    }
    ledger.enact(admit);
  }

  void outgrow_exporters() {
    while (ledger.state()->registry().size() <= kMostMembersKeptByAll) admit_dormant(1400);
  }

  void expect_abridged(Viewer& viewer, notes::MemberId self) {
    ASSERT_TRUE(catches_up(viewer));
    const notes::Registry& kept = viewer.follower->head()->registry();
    const notes::Registry& whole = ledger.state()->registry();
    ASSERT_EQ(kept.members().size(), whole.banks().size() + 1);
    ASSERT_NE(kept.find(self), nullptr);
    EXPECT_EQ(std::tuple(kept.size(), kept.key_count(), kept.locked_count()),
              std::tuple(whole.size(), whole.key_count(), whole.locked_count()));
    for (const notes::Member& member : kept.members())
      EXPECT_EQ(encode(kept.membership(member.id)), encode(whole.membership(member.id)));
  }

  void submit_lock(const pool::State::Ptr& state, const notes::SpendingKey& key) {
    const auto lock = pool::build_lock(state, key, ledger.anchor()).value();
    ASSERT_EQ(ledger.submit(pool::prove(ledger.prover(), *state, lock).value()).value().verdict,
              ledger::Verdict::committed);
  }

  size_t dormant = 0;
};

TEST_F(AbridgedTest, AnExporterKeepsOnlyBanksAndItselfThroughActsAndRestarts) {
  auto viewer = open(consortium::kMill);
  outgrow_exporters();
  std::mt19937 dice(3);
  for (int round = 0; round < 40; ++round) {
    const notes::Registry& whole = ledger.state()->registry();
    const notes::Member any = whole.members().at(5 + dice() % dormant);
    if (round == 10 || round == 30) {
      ledger.enact(consortium::SetSuspended{round == 10 ? "cedar" : "press"});
    } else if (round == 20) {
      ledger.renew(consortium::kPress);
    } else if (round % 3 == 0) {
      admit_dormant(1 + dice() % 9);
    } else if (round % 3 == 1 || any.locked) {
      ledger.enact(consortium::SetSuspended{any.name, !any.suspended});
    } else {
      ledger.enact(consortium::Lock{any.name});
    }
    if (round % 2 == 0) trade(1);
    if (dice() % 4 == 0) {
      const auto disk = viewer->storage->after_power_cut();
      viewer.reset();
      viewer = open(consortium::kMill, disk);
    }
    expect_abridged(*viewer, consortium::kMill);
  }
  ledger.enact(consortium::Admit{{consortium::enrolment_of(
      "oak", notes::Role::bank, notes::spending_key(notes::random_seed()))}});
  expect_abridged(*viewer, consortium::kMill);
  EXPECT_EQ(viewer->store.list("lines").value().size(), ledger.scan(consortium::kMill).size());
  EXPECT_LT(viewer->store.list("sync.fields").value().size(), 300U);

  const auto bank = open(consortium::kAlder);
  ASSERT_TRUE(catches_up(*bank));
  EXPECT_EQ(bank->follower->head()->fields.hash(), ledger.fields().hash());
}

TEST_F(AbridgedTest, ANewKeyFindsItsMember) {
  outgrow_exporters();
  expect_abridged(*open(ledger.renew(consortium::kPress)), consortium::kPress);
}

TEST_F(AbridgedTest, FollowsAnActAndLocksThatForesawItInOneSeal) {
  outgrow_exporters();
  const auto viewer = open(consortium::kMill);
  const auto proposal = propose(ledger.view(), consortium::SetSuspended{"press"}).value();
  const auto signature = [&](notes::MemberId bank) {
    return endorse(ledger.view(), proposal, ledger.key(bank)).value();
  };
  ASSERT_TRUE(ledger.submit(act_of(ledger.view(), proposal, {signature(0), signature(1)}).value()));
  pool::State::Ptr foreseen = ledger.state();
  const auto foresee = [&](notes::MemberId id, bool notes::Member::* flag) {
    notes::Member member = foreseen->registry().members().at(id);
    member.*flag = true;
    const auto next =
        std::make_shared<notes::Registry>(foreseen->registry().with({member}).value());
    foreseen = pool::State::read(ledger.id(), ledger.fields(), next).value();
  };
  foresee(consortium::kPress, &notes::Member::suspended);
  submit_lock(foreseen, ledger.key(consortium::kCedar));
  foresee(consortium::kCedar, &notes::Member::locked);
  submit_lock(foreseen, ledger.key(consortium::kPress));
  ledger.seal();
  expect_abridged(*viewer, consortium::kMill);
}

}  // namespace
}  // namespace pledger::wallet
