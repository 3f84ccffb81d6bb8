#include "consortium/agenda.h"

#include <gtest/gtest.h>

#include "consortium/act_check.h"
#include "consortium/member_keys.h"
#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/key_control.h"

namespace pledger::consortium {
namespace {

constexpr uint8_t kSlots = pool::post_slots(ledger::kCurrentFormat);

class Agenda : public testing::Test {
 protected:
  Result<ledger::Transaction> proved(notes::MemberId member, uint8_t slot,
                                     const Bytes& content) const {
    return pool::prove(
        ledger.prover(), *ledger.state(),
        build_post(ledger.state(), ledger.key(member), ledger.anchor(), slot, content).value());
  }
  Result<> post(notes::MemberId bank, const std::vector<Bytes>& wanted) {
    return missing_posts(ledger.view(), bank, wanted).map([&](const auto& missing) {
      for (const auto& [slot, content] : missing) {
        auto receipt = ledger.submit(proved(bank, slot, content).value());
        // Two posts under one root may draw the same hint. A wallet then proves one again.
        for (int again = 0; again < 3 && receipt.value().verdict == ledger::Verdict::spent; ++again)
          receipt = ledger.submit(proved(bank, slot, content).value());
        PLEDGER_CHECK(receipt.value().verdict == ledger::Verdict::committed);
      }
      ledger.seal();
      PLEDGER_CHECK(missing_posts(ledger.view(), bank, wanted).value().empty());
    });
  }
  static Admit firms(const std::string& name, size_t count) {
    Admit admit;
    while (admit.members.size() < count) {
      admit.members.push_back(enrolment_of(name + std::to_string(admit.members.size()),
                                           notes::Role::exporter,
                                           spending_key(notes::random_seed())));
    }
    return admit;
  }
  Proposal proposed(const Measure& measure) const {
    return propose(ledger.view(), measure).value();
  }
  std::vector<Bytes> parts_of(notes::MemberId bank, const Proposal& proposal) const {
    return posts_of(ledger.view(), proposal, ledger.state()->registry().members()[bank]).value();
  }

  TestLedger ledger;
};

TEST_F(Agenda, ShowsAProposalOfManyPartsWithOnlyItsTrueSignatures) {
  Admit admit;
  for (int i = 0; i < 30; ++i) {
    admit.members.push_back(enrolment_of("new-" + std::string(i + 1, 'x'), notes::Role::exporter,
                                         spending_key(notes::random_seed())));
  }
  const Proposal proposal = proposed(admit);
  const std::vector<Bytes> parts = parts_of(kAlder, proposal);
  ASSERT_GT(parts.size(), 2U);
  ASSERT_TRUE(post(kAlder, {parts[0], parts[1]}));
  EXPECT_TRUE(agenda_of(ledger.view()).empty());
  ASSERT_TRUE(post(kAlder, parts));

  const ledger::Endorsement real = endorse(ledger.view(), proposal, ledger.key(kBirch)).value();
  const ledger::Endorsement forged{governor_of(ledger.key(kAlder)).key(), real.signature};
  ASSERT_TRUE(post(kBirch, {post_of(hash_of(proposal), real)}));
  ASSERT_TRUE(
      post(kCedar, {post_of(hash_of(proposal), real), post_of(hash_of(proposal), forged), {1, 2}}));
  EXPECT_EQ(endorsements_of(ledger.view(), agenda_of(ledger.view()).at(0)), std::vector{real});
  ledger.enact(proposal);
  EXPECT_TRUE(agenda_of(ledger.view()).empty());
}

TEST_F(Agenda, OneProposalAdmitsTwoThousandFirms) {
  const Proposal proposal = proposed(firms("Yamato Precision Parts no. ", 2000));
  ASSERT_TRUE(post(kAlder, parts_of(kAlder, proposal)));
  ledger.enact(agenda_of(ledger.view()).at(0).proposal);
  EXPECT_EQ(ledger.state()->registry().size(), 2005U);
}

TEST_F(Agenda, ListsOfOtherExportersDoNotVoidAnAdmissionAndOtherChangesDo) {
  const Admit first = firms("loom ", 3);
  const Proposal other = proposed(firms("kiln ", 2));
  const Proposal third = proposed(firms("forge ", 2));
  const Proposal overlapping = proposed(Admit{{first.members[1]}});
  const Proposal bank =
      proposed(Admit{{enrolment_of("oak", notes::Role::bank, spending_key(notes::random_seed()))}});
  const auto signature = [&] {
    return post_of(hash_of(other), endorse(ledger.view(), other, ledger.key(kAlder)).value());
  };
  const auto signers = [&] {
    return endorsements_of(ledger.view(), agenda_of(ledger.view()).at(0)).size();
  };
  ASSERT_TRUE(post(kAlder, parts_of(kAlder, other)));
  ASSERT_TRUE(post(kAlder, {signature()}));
  ledger.enact(first);
  EXPECT_EQ(check_open(ledger.view(), overlapping).error().code, "out_of_turn");
  EXPECT_EQ(check_open(ledger.view(), bank).error().code, "out_of_turn");
  EXPECT_EQ(signers(), 0U);
  ASSERT_TRUE(post(kAlder, {signature()}));
  EXPECT_EQ(signers(), 1U);
  EXPECT_EQ(agenda_of(ledger.view()).at(0).unchecked_endorsements.size(), 1U);

  const ledger::Fields before = ledger.fields();
  ledger.enact(other);
  EXPECT_TRUE(check_acts(ledger.id(), before, ledger.fields(), ledger.seals().back().scan.acts));
  EXPECT_TRUE(check_open(ledger.view(), third));
  ledger.enact(SetSuspended{"mill"});
  EXPECT_EQ(check_open(ledger.view(), third).error().code, "out_of_turn");
}

TEST(AdmissionInFormat2, IsVoidedByAnotherAndOutlastsTheSwitch) {
  TestLedger ledger(ledger::Format::v2);
  const auto admitting = [&](const char* name) {
    const auto firm = enrolment_of(name, notes::Role::exporter, spending_key(notes::random_seed()));
    return propose(ledger.view(), Admit{{firm}}).value();
  };
  const Proposal voided = admitting("kiln");
  ledger.enact(admitting("loom"));
  const Proposal kept = admitting("forge");
  ledger.switch_format();
  ledger.enact(admitting("lathe"));
  EXPECT_EQ(check_open(ledger.view(), voided).error().code, "out_of_turn");
  EXPECT_TRUE(motion_of(ledger.view(), kept));
}

TEST_F(Agenda, AMembersOwnLockVoidsEarlierProposalsAboutMembersAndNoOthers) {
  const Proposal suspension = proposed(SetSuspended{"mill"});
  const Proposal freeze = proposed(SetFrozen{true});
  ASSERT_TRUE(post(kAlder, parts_of(kAlder, suspension)));
  ASSERT_TRUE(post(kAlder, parts_of(kAlder, freeze)));
  const auto lock = pool::build_lock(ledger.state(), ledger.key(kPress), ledger.anchor()).value();
  ASSERT_TRUE(ledger.submit(pool::prove(ledger.prover(), *ledger.state(), lock).value()));
  ledger.seal();

  const std::vector<OpenProposal> agenda = agenda_of(ledger.view());
  ASSERT_EQ(agenda.size(), 1U);
  EXPECT_EQ(agenda[0].hash, hash_of(freeze));
  EXPECT_EQ(endorse(ledger.view(), suspension, ledger.key(kBirch)).error().code, "out_of_turn");
  EXPECT_TRUE(endorse(ledger.view(), proposed(SetSuspended{"mill"}), ledger.key(kBirch)));

  // Banks that run release 0.3 may still enact it, and no wallet stops at that.
  const ledger::Fields before = ledger.fields();
  ASSERT_EQ(ledger.force(motion_of(ledger.view(), suspension).value()), ledger::Verdict::committed);
  EXPECT_TRUE(check_acts(ledger.id(), before, ledger.fields(), ledger.seals().back().scan.acts));
}

TEST_F(Agenda, NamesABankWhosePostOnlyALaterReleaseReadsAndKeepsThatPost) {
  std::vector<Bytes> later = parts_of(kBirch, proposed(SetFrozen{true}));
  ++later.at(0).front();
  ASSERT_TRUE(post(kAlder, parts_of(kAlder, proposed(Deploy{"a/1"}))));
  EXPECT_TRUE(banks_with_later_posts(ledger.view()).empty());
  ASSERT_TRUE(post(kBirch, later));
  ASSERT_TRUE(post(kBirch, parts_of(kBirch, proposed(Deploy{"b/1"}))));
  EXPECT_EQ(banks_with_later_posts(ledger.view()), std::set<std::string>{"birch"});
  EXPECT_EQ(agenda_of(ledger.view()).size(), 2U);
}

TEST_F(Agenda, ASignatureLapsesWhenItsBankLocksItself) {
  const Proposal proposal = proposed(SetFrozen{true});
  ASSERT_TRUE(post(kAlder, parts_of(kAlder, proposal)));
  const ledger::Endorsement sound = endorse(ledger.view(), proposal, ledger.key(kAlder)).value();
  const ledger::Endorsement stolen = endorse(ledger.view(), proposal, ledger.key(kCedar)).value();
  ASSERT_TRUE(
      post(kBirch, {post_of(hash_of(proposal), sound), post_of(hash_of(proposal), stolen)}));
  ASSERT_TRUE(post(kCedar, {post_of(hash_of(proposal), stolen)}));
  ASSERT_EQ(endorsements_of(ledger.view(), agenda_of(ledger.view()).at(0)).size(), 2U);

  const auto lock = pool::build_lock(ledger.state(), ledger.key(kCedar), ledger.anchor()).value();
  ASSERT_EQ(ledger.submit(pool::prove(ledger.prover(), *ledger.state(), lock).value())->verdict,
            ledger::Verdict::committed);
  ledger.seal();
  EXPECT_EQ(endorsements_of(ledger.view(), agenda_of(ledger.view()).at(0)), std::vector{sound});
}

TEST_F(Agenda, ABankWithANewKeyCanPostItsLapsedProposalAgain) {
  const Proposal lapsing = proposed(Deploy{"a/1"});
  ASSERT_TRUE(post(kCedar, parts_of(kCedar, proposed(SetFrozen{}))));
  ASSERT_TRUE(post(kCedar, parts_of(kCedar, lapsing)));
  ledger.enact(SetFrozen{});

  const notes::SpendingKey key = spending_key(notes::random_seed());
  NewKey change = new_key_of("cedar", notes::Role::bank, key, viewing_key(ledger.key(kCedar)));
  const pool::Unproved consent = consent_to(ledger.view(), change, ledger.key(kCedar)).value();
  change.consent = pool::prove(ledger.prover(), *ledger.state(), consent).value();
  ledger.enact(change);
  ASSERT_TRUE(agenda_of(ledger.view()).empty());

  const MissingPost next =
      missing_posts(ledger.view(), kCedar, parts_of(kCedar, lapsing)).value().at(0);
  const auto built = build_post(ledger.state(), key, ledger.anchor(), next.slot, next.content);
  ASSERT_TRUE(ledger.submit(pool::prove(ledger.prover(), *ledger.state(), built.value()).value()));
  ledger.seal();
  EXPECT_EQ(agenda_of(ledger.view()).size(), 1U);
}

TEST_F(Agenda, AnAdmissionThatNoActCouldHoldIsRefusedWhenItIsProposed) {
  Admit admit;
  for (int i = 0; i < 1000; ++i) {
    admit.members.push_back(enrolment_of(std::string(55, 'b') + std::to_string(2222 + i * 1111),
                                         notes::Role::bank, spending_key(notes::random_seed())));
  }
  const Result<Proposal> refused = propose(ledger.view(), admit);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, "too_large") << refused.error().message;
}

TEST_F(Agenda, ABankHasOnlyItsSlotsAndGetsThemBack) {
  EXPECT_FALSE(proved(kMill, 0, {}));
  EXPECT_FALSE(proved(kAlder, kSlots, {}));
  for (size_t i = 0; i < kSlots; ++i)
    ASSERT_TRUE(post(kAlder, parts_of(kAlder, proposed(SetFrozen{}))));
  const std::vector<Bytes> more = parts_of(kAlder, proposed(Deploy{"a/1"}));
  EXPECT_EQ(post(kAlder, more).error().code, "too_many_pending");
  ledger.enact(SetFrozen{});
  EXPECT_TRUE(post(kAlder, more));
}

TEST_F(Agenda, WhatAThiefPostedForGoodLapsesAndFreesTheBanksSlots) {
  for (size_t i = 0; i < kSlots; ++i)
    ASSERT_TRUE(post(kCedar, parts_of(kCedar, proposed(Deploy{"junk/1"}))));
  ASSERT_EQ(agenda_of(ledger.view()).size(), kSlots);
  ledger.enact(Lock{"cedar"});
  EXPECT_TRUE(agenda_of(ledger.view()).empty());

  const notes::SpendingKey stolen = ledger.key(kCedar);
  NewKey change = new_key_of("cedar", notes::Role::bank, spending_key(notes::random_seed()),
                             viewing_key(stolen));
  const pool::Unproved consent = consent_to(ledger.view(), change, stolen).value();
  change.consent = pool::prove(ledger.prover(), *ledger.state(), consent).value();
  const Proposal proposal = proposed(change);
  const auto by = [&](notes::MemberId bank) {
    return endorse(ledger.view(), proposal, ledger.key(bank)).value();
  };
  ASSERT_EQ(
      ledger.submit(act_of(ledger.view(), proposal, {by(kAlder), by(kBirch)}).value())->verdict,
      ledger::Verdict::committed);
  ledger.seal();
  EXPECT_TRUE(agenda_of(ledger.view()).empty());
  EXPECT_TRUE(missing_posts(ledger.view(), kCedar, parts_of(kCedar, proposed(SetFrozen{}))));
}

// Unlike a file, a post has been through no reader of JSON.
TEST_F(Agenda, AnyChangeToAProposalsBytesIsReviewedOrRefused) {
  const notes::SpendingKey fresh = spending_key(notes::random_seed());
  const NewKey change =
      new_key_of("cedar", notes::Role::bank, fresh, viewing_key(ledger.key(kCedar)));
  size_t refused = 0;
  for (const Measure& measure : std::vector<Measure>{
           Admit{{enrolment_of("oak", notes::Role::bank, fresh)}}, SetSuspended{"mill", true},
           Raise{{100}}, Deploy{"a/1"}, EndPeriod{5}, Lock{"cedar"}, Retire{"cedar"}, change}) {
    const Bytes whole = encode_proposal(proposed(measure));
    for (size_t at = 0; at < whole.size(); ++at) {
      for (const uint8_t bits : {0x01, 0x80}) {
        Bytes changed = whole;
        changed[at] ^= bits;
        const Result<Proposal> proposal = decode_proposal(changed);
        if (!proposal) continue;
        EXPECT_FALSE(describe(proposal->measure).empty());
        refused += !review(ledger.view(), *proposal, viewing_key(ledger.key(kAlder)));
      }
    }
  }
  EXPECT_GT(refused, 0U);
}

TEST_F(Agenda, AProposalCannotForgeLinesOnATerminal) {
  Proposal proposal = proposed(Lock{"mill"});
  proposal.measure = Lock{"mill\nIts hash is 00"};
  ASSERT_TRUE(post(kCedar, parts_of(kCedar, proposal)));
  EXPECT_TRUE(agenda_of(ledger.view()).empty());
}

}  // namespace
}  // namespace pledger::consortium
