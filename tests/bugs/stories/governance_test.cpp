// Open bugs of the banks' votes, and of auctions.
#include "contracts/auction/rules/lot.h"
#include "service/testing/second_copy.h"
#include "service/testing/story.h"
#include "testing/known_bug.h"
#include "testing/seeded_random.h"

namespace pledger::service::open_bugs_of_governance {
namespace {

using testing::KnownBug;

// Two of the three banks make a majority.
class OpenBugOfVotes : public ::testing::Test {
 protected:
  static Response govern(TestService& bank, const std::string& path, const json& body = {}) {
    bank.wait_until_ready();
    bank.loop.run_for(2s);
    return bank.call("almighty", "POST /v1/governance/" + path, body);
  }
  json propose(const json& measure) {
    return govern(alder, "proposals", measure).json().at("proposal");
  }
  // Gives the path at which banks sign it.
  std::string post(const json& measure) {
    const json posted = govern(birch, "agenda", {{"proposal", propose(measure)}}).json();
    return "agenda/" + posted.at("hash").get<std::string>() + "/signature";
  }

  const testing::SeededRandom seeded{1};
  TestService alder{consortium::kAlder};
  TestService birch{consortium::kBirch, alder};
};

TEST_F(OpenBugOfVotes, ARaiseThatAFreezeHasVoidedIsNotSigned) {
  json raise = propose({{"action", "raise"}, {"amount", "900"}, {"banks", {"alder"}}});
  const json share{{"proposal", raise}, {"share", "900"}};
  raise["openings"] = json::array({govern(alder, "openings", share).json().at("opening")});
  ASSERT_EQ(govern(birch, "reviews", {{"proposal", raise}}).code(), "");
  alder.ledger.enact(consortium::SetFrozen{true});
  alder.ledger.enact(consortium::SetFrozen{false});
  json signatures;
  for (TestService* bank : {&alder, &birch}) {
    const Response answer = govern(*bank, "signatures", {{"proposal", raise}});
    if (answer.status == 200) signatures.push_back(answer.json().at("signature"));
  }
  const Response act = govern(alder, "acts", {{"proposal", raise}, {"signatures", signatures}});
  const KnownBug mark("VOTE-2");
  EXPECT_TRUE(signatures.empty() || act.status == 201) << act.text;
}

TEST_F(OpenBugOfVotes, AFieldThatAProposalDoesNotKnowIsAnError) {
  const Response answer =
      govern(alder, "proposals", {{"action", "end-period"}, {"at", "2099-04-01T00:00:00Z"}});
  const KnownBug mark("VOTE-3");
  EXPECT_EQ(answer.status, 400);
}

TEST_F(OpenBugOfVotes, TwoCopiesThatSignAtOnceKeepBothSignatures) {
  TestService copy(consortium::kAlder, alder);
  start_as_a_copy(copy);
  ASSERT_TRUE(Staff::install(*copy.storage, {"signer", {Role::approve}, "", hash_token("signer")}));
  copy.cut_power_and_restart();
  copy.wait_until_ready();
  const std::string first = post({{"action", "deploy"}, {"contract", "first/1"}});
  const std::string second = post({{"action", "deploy"}, {"contract", "second/1"}});
  alder.loop.run_for(2s);
  // A proof takes a second, so the first signature is confirmed while the second is being proved.
  const auto one = alder.begin(TestService::request_by("approver", "POST /v1/governance/" + first));
  alder.loop.run_for(200ms);
  alder.ledger.commit(consortium::kPress, {pool::Operation::draw, "FOR A NEW ROOT", {1}});
  alder.loop.run_for(500ms);
  const auto other = copy.begin(TestService::request_by("signer", "POST /v1/governance/" + second));
  alder.loop.run_for(30s);
  for (const auto& answer : {one, other})
    ASSERT_EQ(answer->json()["signed"], json::array({"alder"})) << answer->text;
  const json open = birch.call("viewer", "GET /v1/governance/agenda").json().at("proposals");
  ASSERT_EQ(open.size(), 2);
  const KnownBug mark("VOTE-4");
  for (const json& proposal : open) EXPECT_EQ(proposal["signed"], json::array({"alder"}));
}

TEST_F(OpenBugOfVotes, AnAdmissionVoidsNoVoteToLockAnotherMember) {
  const std::string lock = post({{"action", "lock"}, {"member", "mill"}});
  ASSERT_EQ(govern(alder, lock).status, 200);
  const notes::SpendingKey key = notes::spending_key(notes::random_seed());
  alder.ledger.enact(
      consortium::Admit{{consortium::enrolment_of("loom", notes::Role::exporter, key)}});
  alder.loop.run_for(30s);
  const Response second = govern(birch, lock);
  const KnownBug mark("VOTE-5");
  EXPECT_EQ(second.status, 201) << second.text;
}

TEST(OpenBugOfAuctions, ABidIsTakenWhileTheLedgerIsOutOfReach) {
  TestService mill;
  TestService alder(consortium::kAlder, mill);
  mill.ledger.enact(consortium::Deploy{auction::kRelation});
  const json sale{{"invoice", "INV-9"}, {"face_value", "80"}, {"max_bids", 3}};
  const std::string lot = mill.call("enterer", "POST /v1/auctions", sale).json().at("id");
  mill.loop.run_for(2s);
  ASSERT_EQ(alder.call("viewer", "GET /v1/auctions/" + lot).status, 200);
  alder.set_validators(Validator::refusing);
  alder.loop.run_for(10s);
  const Response bid =
      alder.call("enterer", "POST /v1/auctions/" + lot + "/bids?wait=2", {{"rate", "4.25"}});
  const KnownBug mark("BID-1");
  EXPECT_EQ(bid.status, 202) << bid.text;
}

}  // namespace
}  // namespace pledger::service::open_bugs_of_governance
