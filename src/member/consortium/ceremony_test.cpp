#include "consortium/ceremony.h"

#include <gmock/gmock.h>

#include "consortium/documents.h"
#include "consortium/testing/test_ledger.h"

namespace pledger::consortium {
namespace {

class Ceremony : public testing::Test {
 protected:
  Ceremony() {
    for (const char* name : {"alder", "birch", "cedar", "mill"}) {
      const notes::Role role = seeds.size() < 3 ? notes::Role::bank : notes::Role::exporter;
      founding.members.push_back(
          enrolment_of(name, role, notes::spending_key(seeds.emplace_back(notes::random_seed()))));
    }
    const crypto::Key key = crypto::random_key();
    founding.charter.validators = {
        {"v", "alder", crypto::Signer(key).key(), crypto::exchange_key(key), "pem"}};
  }

  Result<ledger::Transaction> open(notes::MemberId member, int64_t cents) const {
    return open_share(read_founding(to_document(founding)).value(),
                      notes::spending_key(seeds[member]), {cents}, prover);
  }
  std::vector<ledger::Transaction> openings(int64_t alder, int64_t birch, int64_t cedar) const {
    return {open(kAlder, alder).value(), open(kBirch, birch).value(), open(kCedar, cedar).value()};
  }

  const proof::MockProver prover{proof::CpuCost::zero()};
  const proof::MockVerifier verifier{proof::CpuCost::zero()};
  std::vector<notes::Seed> seeds;
  Founding founding{{.name = "tessaly", .verifiers = 1}, {1'000}};
};

TEST_F(Ceremony, EveryoneAssemblesTheSameGenesisAndEachBankFindsItsShare) {
  std::vector<ledger::Transaction> files = openings(500, 300, 200);
  const Assembled assembled = assemble(founding, files, verifier).value();
  std::ranges::reverse(files);
  EXPECT_EQ(assemble(founding, files, verifier).value().first_seal, assembled.first_seal);

  TestLedger ledger(TestGenesis{assembled.genesis, seeds});
  EXPECT_EQ(ledger.restore(kBirch).balances, (pool::Balances{{300}}));
  ledger.commit(kBirch, {pool::Operation::grant, "G", {300}, kMill});
}

TEST_F(Ceremony, SharesMustAddUpToTheCapacity) {
  EXPECT_THAT(assemble(founding, openings(500, 300, 201), verifier).error().message,
              testing::HasSubstr("do not add up"));
  std::vector<ledger::Transaction> files = openings(500, 250, 250);
  files[2] = files[1];
  EXPECT_FALSE(assemble(founding, files, verifier));
  files.pop_back();
  EXPECT_FALSE(assemble(founding, files, verifier));
}

TEST_F(Ceremony, TheBankThatGathersTheOpeningsCannotSwapInItsOwn) {
  std::vector<ledger::Transaction> files;
  for (const int64_t cents : {500, 300, 200}) {
    const pool::Opening opening{founding_intake(founding), {{{.room = {cents}}}}};
    files.push_back(build_and_prove(prover, founding_state(founding).value(),
                                    notes::spending_key(seeds[kAlder]), opening)
                        .value());
  }
  EXPECT_THAT(assemble(founding, files, verifier).error().message,
              testing::HasSubstr("3 of those given are by alder"));
}

TEST_F(Ceremony, FoundersNamesMustNotLookAlike) {
  founding.members.push_back(
      enrolment_of("Mill", notes::Role::exporter, notes::spending_key(notes::random_seed())));
  EXPECT_EQ(check(founding).error().code, "bad_name");
}

TEST_F(Ceremony, OpeningsHoldOnlyForTheDraftThatTheBanksRead) {
  std::vector<ledger::Transaction> files = openings(500, 300, 200);
  founding.decryption_interval_ms = 1;
  EXPECT_THAT(assemble(founding, files, verifier).error().message,
              testing::HasSubstr("another draft"));
  files = openings(500, 300, 200);
  files[0].proof.bytes[0] ^= 1;
  EXPECT_THAT(assemble(founding, files, verifier).error().message, testing::HasSubstr("is false"));
}

TEST_F(Ceremony, ABankOpensOnlyIfAllKeysAreHeldAndItsOwnAreListed) {
  EXPECT_EQ(open(kMill, 1).error().code, "not_allowed");

  const Enrolment honest = founding.members[kCedar];
  // A key that cancels the others' would let one bank open every amount.
  crypto::Point rogue = crypto::Point::generator_times(crypto::Scalar::of(7));
  for (const auto bank : {kAlder, kBirch})
    rogue = rogue - *crypto::Point::decode(founding.members[bank].bank->opener);
  founding.members[kCedar].bank->opener = rogue.encode();
  EXPECT_EQ(open(kAlder, 1).error().code, "bad_key");

  founding.members[kCedar] = honest;
  founding.members[kAlder] =
      enrolment_of("alder", notes::Role::bank, notes::spending_key(notes::random_seed()));
  EXPECT_EQ(open(kAlder, 1).error().code, "not_allowed");
}

}  // namespace
}  // namespace pledger::consortium
