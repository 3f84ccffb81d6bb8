#include "audit/audit.h"

#include <gmock/gmock.h>

#include "audit/finality.h"
#include "crypto/random.h"
#include "ledger/sample_recovery.h"
#include "ledger/validator_set.h"
#include "store/ageing.h"
#include "store/attester_log.h"
#include "store/certificate_store.h"
#include "store/filler.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "store/stored_ledger.h"

namespace pledger::audit {
namespace {

using store::MemoryFileSystem;

// A proof holds if it is all zeros, as a sample transaction's is.
struct ZeroVerifier final : proof::Verifier {
  bool verify(const ledger::LedgerId&, const ledger::Transaction& transaction) const override {
    return transaction.proof == ledger::Proof{};
  }
};

struct ForgetfulSet final : ledger::SpentSet {
  std::optional<ledger::Spend> find(const ledger::Nullifier&) override { return {}; }
  void add(std::span<const ledger::SpentEntry>) override {}
  void forget_from(ledger::Position) override {}
};

class AuditTest : public ::testing::Test {
 protected:
  AuditTest() { EXPECT_TRUE(store::age(disk_, genesis_, 30)); }

  ledger::Checkpoint checkpoint(MemoryFileSystem& disk) const {
    return store::StoredLedger::open(disk, id_, {}, ledger::FillerRule::allowed)
        .value()
        ->ledger()
        .checkpoint();
  }

  ledger::Transaction transaction(uint64_t serial) {
    const ledger::SealHeader head = checkpoint(disk_).header;
    return ledger::sample::transaction(serial, {head.number, head.root});
  }

  // As validators that check no proof and remember no nullifier or request key would seal them.
  ledger::SealFiles seal(MemoryFileSystem& disk, const std::vector<ledger::Record>& records) const {
    ForgetfulSet spent;
    ledger::Ledger ledger(id_, spent, checkpoint(disk));
    while (const auto number = ledger.seal_to_recall()) ledger.recall({.number = *number}, {});
    for (const ledger::Record& record : records) {
      const ledger::Prepared prepared = ledger::prepare(id_, record).value();
      ledger.apply({&prepared, 1});
    }
    return ledger.seal({7, 1}, 7)->files;
  }

  static void put(MemoryFileSystem& disk, const ledger::SealFiles& files) {
    const auto archive = store::Archive::open(disk).value();
    ASSERT_TRUE(archive->put(files));
    ASSERT_TRUE(archive->sync());
  }

  void commit(const std::vector<ledger::Record>& records) { put(disk_, seal(disk_, records)); }

  Result<Report> run(std::vector<Copy> copies = {}) {
    copies.push_back({"first", &disk_});
    MemoryFileSystem scratch;
    return audit(genesis_, copies, ZeroVerifier(), check_acts_, scratch);
  }

  ledger::Certificate certificate_of_last(MemoryFileSystem& disk,
                                          const std::set<int>& signers) const {
    ledger::Certificate made = ledger::sample::certificate(
        *ledger::ValidatorSet::of_founders(genesis_.charter), signers_, checkpoint(disk).header);
    std::erase_if(made.signatures, [&](const auto& one) { return !signers.contains(one.signer); });
    return made;
  }

  void certify(MemoryFileSystem& disk, const std::set<int>& signers) const {
    const auto certificates = store::CertificateStore::open(disk).value();
    certificates->add(certificate_of_last(disk, signers));
    ASSERT_TRUE(certificates->save());
  }

  ledger::Charter charter_of_three() {
    ledger::Charter charter{.test = true};
    for (const std::string name : {"alder", "birch", "cedar"}) {
      charter.validators.push_back({.name = name + "-1",
                                    .operator_name = name,
                                    .signer = signers_.emplace_back(crypto::random_key()).key()});
    }
    return charter;
  }

  std::deque<crypto::Signer> signers_;
  ledger::Genesis genesis_{charter_of_three(), ledger::sample::founding()};
  const ledger::LedgerId id_ = id_of(genesis_.charter);
  MemoryFileSystem disk_;
  ledger::ActCheck check_acts_ = [](const auto&...) { return Result<>{}; };
};

TEST_F(AuditTest, ASoundLedgerPassesWithItsFillerAndAbortsCounted) {
  MemoryFileSystem lagging = disk_;
  auto stale = transaction(0);
  stale.statement.anchor.root = {};
  commit({transaction(1), stale, transaction(2)});
  commit({transaction(3)});

  const Report report = run({{"lagging", &lagging}}).value();
  EXPECT_EQ(report.digest, hash_of(checkpoint(disk_).header));
  EXPECT_EQ(report.transactions, 3);
  EXPECT_EQ(report.acts, 1);
  EXPECT_EQ(report.filler_rows, 10);
  EXPECT_EQ(report.carried_aborts, 1);
  EXPECT_EQ(report.seals_in_copy, (std::vector<ledger::SealNumber>{2, 4}));
}

TEST_F(AuditTest, FindsOneBadProofAmongMany) {
  std::vector<ledger::Record> records;
  records.reserve(100);
  const ledger::Anchor anchor = transaction(0).statement.anchor;
  for (uint64_t serial = 0; serial < 100; ++serial) {
    records.emplace_back(ledger::sample::transaction(serial, anchor));
  }
  std::get<ledger::Transaction>(records.back()).proof.bytes[5] = 1;
  commit(records);
  EXPECT_EQ(run().error().code, "bad_proof");
  ASSERT_TRUE(store::AttesterLog(disk_).add(checkpoint(disk_).header, {{99, {0, 1}}, {1, {2, 1}}}));
  EXPECT_TRUE(run().error().message.ends_with("first says that cedar-1 and birch-1 attested it"));
}

TEST_F(AuditTest, ChecksACertificateOfLaterVotersOnceASealNamesThem) {
  const ledger::SharedSet founders = ledger::ValidatorSet::of_founders(genesis_.charter);
  ledger::SignedUpdate update{{.members = {0, 1, 2}, .voters = {0}}};
  for (const ledger::ValidatorId id : {0, 1}) {
    update.signatures.push_back({id, signers_[id].sign(hash_of(id_, update.update))});
  }
  const ledger::SharedSet later = advanced(founders, std::array{update});
  const ledger::SealHeader head = checkpoint(disk_).header;
  const ledger::SealVote vote{electorate_of(*later), head.number, hash_of(head)};
  for (const bool is_true : {true, false}) {
    MemoryFileSystem disk;
    const auto certificates = store::CertificateStore::open(disk).value();
    certificates->add({vote, {{0, signers_[is_true ? 0 : 1].sign(hash_of(id_, vote))}}});
    ASSERT_TRUE(certificates->save());
    Finality finality = Finality::open(std::array{Copy{"first", &disk}}).value();
    ASSERT_TRUE(finality.check(head, *founders));
    EXPECT_EQ(finality.newest().number, 0);
    EXPECT_EQ(finality.check({.number = head.number + 1}, *later).has_value(), is_true);
    EXPECT_EQ(finality.newest() == vote, is_true);
  }
}

TEST_F(AuditTest, FindsADoubleSpend) {
  commit({transaction(1)});
  auto second = transaction(2);
  second.statement.nullifiers[3] = transaction(1).statement.nullifiers[4];
  commit({second});
  EXPECT_EQ(run().error().message, "seal 4 holds a record that breaks the rules, at position 12");
}

TEST_F(AuditTest, FindsARepeatedRequestKey) {
  commit({transaction(1)});
  commit({ledger::sample::sharing_a_key(transaction(2), transaction(1))});
  EXPECT_EQ(run().error().message, "seal 4 holds a record that breaks the rules, at position 12");
}

TEST_F(AuditTest, FindsAnActThatTheReadersRulesForbid) {
  const ledger::Script script{ledger::sample::kContract, {ledger::Assign{"key", Bytes{7}}}};
  ledger::Act act{{1, "harmless", {script}, Bytes{1}}};
  for (const uint32_t governor : {0, 1}) {
    act.endorsements.push_back(endorse(id_, act.motion, ledger::sample::governor(governor)));
  }
  commit({act});
  ASSERT_TRUE(run());
  check_acts_ = [&](const ledger::LedgerId&, const ledger::Fields& before,
                    const ledger::Fields& after,
                    std::span<const ledger::ActNotice> acts) -> Result<> {
    if (acts.empty()) return {};
    EXPECT_EQ(acts[0].proposal, act.motion.proposal);
    EXPECT_TRUE(before.value(script.contract, "key").empty());
    EXPECT_FALSE(after.value(script.contract, "key").empty());
    return fail("bad_act", "no");
  };
  EXPECT_EQ(run().error().message, "seal 3 has a forbidden act: no");
}

TEST_F(AuditTest, FindsAChangeThatNoRecordMade) {
  ledger::Seal forged = ledger::read_seal(seal(disk_, {transaction(1)})).value();
  forged.scan.changes.push_back({{ledger::sample::kContract, "capacity"}, Bytes{9}});
  put(disk_, ledger::encode_seal(forged));
  EXPECT_EQ(run().error().message, "seal 3 is not what its records give");
}

TEST_F(AuditTest, FindsAFalseHashOfTheOutlines) {
  ledger::Seal forged = ledger::read_seal(seal(disk_, {transaction(1)})).value();
  forged.header.outlines.bytes[0] ^= 1;
  put(disk_, ledger::encode_seal(forged));
  EXPECT_EQ(run().error().message, "seal 3 is not what its records give");
}

TEST_F(AuditTest, DoesNotCallALaterReleasesChangeOfValidatorsAForgery) {
  ledger::Seal later = ledger::read_seal(seal(disk_, {transaction(1)})).value();
  later.scan.changes.insert(
      later.scan.changes.begin(),
      {{ledger::kSystem, ledger::kSetUpdatesField, encode(uint64_t{0})}, Bytes(3, 0xff)});
  put(disk_, ledger::encode_seal(later));
  EXPECT_EQ(run().error().code, "needs_upgrade");
}

TEST_F(AuditTest, FindsANoteHiddenInFiller) {
  ledger::Checkpoint before = checkpoint(disk_);
  ledger::Seal forged = store::make_filler(id_, 3, 1).seal;
  forged.scan.rows[0].leaf = {};
  before.frontier.append({});
  forged.header = {.number = 3,
                   .previous = hash_of(before.header),
                   .end = before.frontier.size,
                   .root = before.frontier.root(),
                   .format = store::kFillerFormat};
  put(disk_, ledger::encode_seal(forged));
  ASSERT_EQ(checkpoint(disk_).header.number, 3);
  EXPECT_EQ(run().error().code, "invalid_seal");
}

TEST_F(AuditTest, FindsFillerOnARealLedger) {
  genesis_.charter.test = false;
  const ledger::LedgerId real = id_of(genesis_.charter);
  ledger::MemorySpentSet spent;
  ledger::Ledger ledger(real, spent);
  disk_ = {};
  put(disk_, ledger.found(genesis_.founding).value().files);
  ASSERT_TRUE(run());
  ledger::Seal filler = store::make_filler(real, 2, 1).seal;
  filler.header.end = ledger.end() + 1;
  put(disk_, ledger::encode_seal(filler));
  EXPECT_EQ(run().error().message,
            "seal 2 has rows with no proofs, and is not the ageing of a test ledger");
}

TEST_F(AuditTest, NamesCopiesThatDifferOrAreDamaged) {
  MemoryFileSystem other = disk_;
  put(other, seal(other, {transaction(2)}));
  commit({transaction(1)});
  EXPECT_EQ(run({{"other", &other}}).error().message, "other and first differ at seal 3");

  other = disk_;
  ASSERT_TRUE(other.damage(1, "seals-"));
  EXPECT_EQ(run({{"other", &other}}).error().code, store::kDamaged);
}

TEST_F(AuditTest, CallsFinalOnlyWhatAMajorityHasCertified) {
  EXPECT_EQ(run().value().certified.number, 0);
  commit({transaction(1)});
  certify(disk_, {0, 2});
  commit({transaction(2)});
  EXPECT_EQ(run().value().certified.number, 3);
  EXPECT_EQ(run().value().seals, 4);

  certify(disk_, {1});
  EXPECT_EQ(run().error().code, ledger::kBadCertificate);
}

TEST_F(AuditTest, NamesWhoCertifiedBothOfTwoCopiesThatDiffer) {
  MemoryFileSystem other = disk_;
  put(other, seal(other, {transaction(2)}));
  put(other, seal(other, {transaction(3)}));
  certify(other, {1, 2});
  commit({transaction(1)});
  certify(disk_, {0, 1});
  EXPECT_EQ(
      run({{"other", &other}}).error().message,
      "two certificates in other and first give different seals 3, and both hold. These "
      "signed both, so each lied or had a disk that forgot: validator 1 (birch-1, run by birch)");
}

TEST_F(AuditTest, ChecksTheEvidenceThatAHaltedValidatorKept) {
  MemoryFileSystem other = disk_;
  put(other, seal(other, {transaction(2)}));
  commit({transaction(1)});
  ledger::Rivals rivals{
      3, {certificate_of_last(disk_, {0, 2})}, {certificate_of_last(other, {1, 2})}};
  ASSERT_TRUE(replace_whole(disk_, store::kRivalsName, encode_rivals(rivals)));
  EXPECT_THAT(run().error().message, ::testing::EndsWith(": validator 2 (cedar-1, run by cedar)"));

  rivals.other.certificate.signatures.back().signature.bytes[0] ^= 1;
  ASSERT_TRUE(replace_whole(disk_, store::kRivalsName, encode_rivals(rivals)));
  EXPECT_TRUE(run());
}

TEST_F(AuditTest, RefusesAnotherLedgersGenesis) {
  genesis_.charter.name = "another";
  EXPECT_EQ(run().error().code, "wrong_ledger");
}

}  // namespace
}  // namespace pledger::audit
