// A wallet after the banks have recovered the ledger.
#include <ranges>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;
using ::testing::ElementsAre;

void cut_off(TestService& party, bool is_cut_off = true) {
  for (auto& relay : party.network.relays) relay = {.refuses = is_cut_off};
}

void recover(TestService& party, ledger::SealNumber kept) {
  cut_off(party);
  party.loop.run_for(5s);
  party.network.recover(kept);
  cut_off(party, false);
}

std::vector<std::string> losses_of(TestService& party) {
  std::vector<std::string> lines;
  const json recovery = party.call("viewer", "GET /v1/recovery").json();
  for (const json& loss : recovery.at("lost")) {
    lines.push_back(loss.value("kind", "") + " " + loss.value("operation", "") + " " +
                    loss.value("ref", ""));
  }
  return lines;
}

void confirm_losses(TestService& party) {
  const json last = party.call("viewer", "GET /v1/recovery").json()["last"];
  EXPECT_EQ(party.call("administrator", "POST /v1/recovery/confirm", {{"last", last}}).status, 200);
  party.loop.run_for(20s);
}

class Recovered : public Story {
 protected:
  ledger::SealNumber seal_after(const json& order) {
    EXPECT_EQ(enter(order).status, 200);
    loop.run_for(1s);
    return ledger.anchor().seal;
  }
  ledger::Record last_record() { return ledger::records_of(ledger.seals().back()).value().back(); }
  notes::Seed admit_bank(const std::string& name) {
    notes::Seed seed = notes::random_seed();
    const notes::SpendingKey key = notes::spending_key(seed);
    ledger.enact(consortium::Admit{{consortium::enrolment_of(name, notes::Role::bank, key)}});
    return seed;
  }
  // Only a wallet that knows each of its notes, and their paths, can do this.
  void expect_can_spend_all() {
    EXPECT_EQ(get("/v1/balances")["drawn"], drawn());
    EXPECT_EQ(enter(draw("THE REST", to_string(on_ledger().room))).json()["status"], "committed");
    loop.run_for(1s);
    const json all{{"operation", "repay"}, {"ref", "ALL"}, {"amount", to_string(on_ledger().cash)}};
    EXPECT_EQ(enter(all).json()["status"], "committed");
    EXPECT_EQ(get("/v1/history")["entries"][0]["balances"]["drawn"], drawn());
  }
};

TEST_F(Recovered, AWalletThatLostNothingGoesOnByItself) {
  const ledger::SealNumber kept = seal_after(draw("KEPT", "10"));
  cut_off(*this);
  ASSERT_EQ(enter(draw("WAITED", "20")).status, 202);
  recover(*this, kept);
  EXPECT_EQ(status_of_draw("WAITED"), "committed");
  EXPECT_EQ(get("/v1/recovery")["epoch"], 1);
  EXPECT_THAT(losses_of(*this), ElementsAre());
  expect_can_spend_all();
}

TEST_F(Recovered, AQuickAnswerThatWasLostIsListedAndAskedAgainOnlyOnceConfirmed) {
  const ledger::SealNumber kept = seal_after(draw("KEPT", "10"));
  for (auto& relay : network.relays) relay.stuck_at = kept;
  ASSERT_EQ(enter(draw("LOST", "20")).json()["status"], "committed");
  recover(*this, kept);

  EXPECT_EQ(drawn(), "310.00");
  EXPECT_THAT(losses_of(*this), ElementsAre("answer draw LOST"));
  EXPECT_EQ(status_of_draw("LOST"), "pending");
  EXPECT_EQ(enter(draw("NEW", "1")).code(), "recovered");
  EXPECT_EQ(call("", "GET /readyz").text, "recovered\n");
  EXPECT_EQ(call("administrator", "POST /v1/recovery/confirm", {{"last", 7}}).code(), "conflict");
  confirm_losses(*this);
  EXPECT_EQ(drawn(), "330.00");
  expect_can_spend_all();
}

TEST_F(Recovered, ACrashDoesNotHideALostAnswerOrInventOne) {
  const ledger::SealNumber read = seal_after(draw("READ", "10"));
  for (auto& relay : network.relays) relay.stuck_at = read;
  const json repayment{{"operation", "repay"}, {"ref", "KEPT"}, {"amount", "5"}};
  const ledger::SealNumber kept = seal_after(repayment);
  begin(request_by("enterer", "POST /v1/requests", draw("LOST", "20").dump()));
  loop.run_for(3s);
  cut_off(*this);
  cut_power_and_restart();
  recover(*this, kept);
  EXPECT_EQ(drawn(), "305.00");
  EXPECT_THAT(losses_of(*this), ElementsAre("doubt draw LOST"));
}

TEST(RecoveredAtAnyMoment, AWalletThatReadLostSealsTurnsBackAndKeepsAllElse) {
  struct Mill : Recovered {
    void TestBody() override {}
    void play(Duration crash_after) {
      const ledger::SealNumber kept = seal_after(draw("KEPT", "10"));
      const json history = get("/v1/history")["entries"];
      ledger.commit(kAlder, {pool::Operation::grant, "G", {5000}, kMill});
      const json pair{{"ref", "PAIR"}, {"amount", "20"}, {"counterparty", "alder"}};
      ASSERT_EQ(call("enterer", "POST /v1/draw-and-pay?wait=30", pair).status, 200);
      seal_after(draw("TOO MUCH", "9000"));
      recover(*this, kept);
      loop.run_for(crash_after);
      cut_power_and_restart();

      EXPECT_EQ(drawn(), "310.00");
      EXPECT_THAT(losses_of(*this), ElementsAre("transfer grant G", "answer draw PAIR",
                                                "answer pay PAIR", "answer draw TOO MUCH"));
      EXPECT_EQ(get("/v1/history")["entries"], history);
      EXPECT_EQ(get("/v1/payments")["payments"], json::array());
      EXPECT_EQ(get("/v1/session")["restored"], false);
      confirm_losses(*this);
      EXPECT_EQ(drawn(), "330.00");
      EXPECT_EQ(status_of_draw("TOO%20MUCH"), "refused");
      EXPECT_EQ(get("/v1/payments")["payments"].size(), 1U);
      expect_can_spend_all();
    }
  };
  for (const int crash_after_ms : {0, 100, 200, 300, 500, 700, 1000, 1050, 1100, 1300, 10'000}) {
    SCOPED_TRACE(crash_after_ms);
    Mill().play(crash_after_ms * 1ms);
  }
}

TEST_F(Recovered, AWalletThatIsAheadOfTheNewLedgerAndSawNoOutageLearnsOfIt) {
  const ledger::SealNumber kept = seal_after(draw("KEPT", "10"));
  for (const char* ref : {"A", "B", "C"}) seal_after(draw(ref, "1"));
  network.recover(kept);
  loop.run_for(10s);
  EXPECT_EQ(losses_of(*this).size(), 3U);
}

TEST_F(Recovered, ARequestToAMemberWhoseAdmissionWasLostIsDropped) {
  const ledger::SealNumber kept = seal_after(draw("KEPT", "10"));
  admit_bank("elm");
  loop.run_for(1s);
  seal_after({{"operation", "pay"}, {"ref", "P"}, {"amount", "1"}, {"counterparty", "elm"}});
  recover(*this, kept);
  loop.run_for(20s);
  EXPECT_THAT(losses_of(*this), ElementsAre("answer pay P", "dropped pay P"));
  confirm_losses(*this);
  expect_can_spend_all();
}

// The survivors' log ended otherwise than the majority's, from which the wallet had its answers.
// Each letter is a transaction: the mill's draw `A`, a grant `G` to it, or another's `x`. A `|`
// ends a seal. The majority had "A|B|G|", where `B` is another draw.
enum class Sight : uint8_t { quick_answers, seals };
using Rivalry = std::tuple<std::string, Sight, /*crash_after=*/int>;

// `field` is either of those that a program may go on from.
Response after(const json& entry, const char* field, TestService& party, const std::string& clerk) {
  const json& cursor = entry.at(field);
  return party.call(clerk, "GET /v1/history?after=" +
                               (cursor.is_string() ? cursor.get<std::string>() : cursor.dump()));
}

// What a program would miss if it had read up to one of these entries, and goes on from there.
std::set<std::string> refs_skipped_after_each_of(const json& entries, TestService& party,
                                                 const std::string& clerk = "viewer") {
  std::set<std::string> skipped;
  const json all = party.call(clerk, "GET /v1/history").json().at("entries");
  std::set<json> read;
  for (const json& cursor : std::views::reverse(entries)) {
    read.insert(cursor["ref"]);
    for (const char* field : {"sequence", "event_id"}) {
      const Response rest = after(cursor, field, party, clerk);
      if (rest.code() == "bad_request") continue;
      std::set<json> seen = read;
      for (const json page = rest.json(); const json& entry : page.at("entries"))
        seen.insert(entry["ref"]);
      for (const json& entry : all) {
        if (!seen.contains(entry["ref"])) skipped.insert(entry["ref"].dump());
      }
    }
  }
  return skipped;
}

class RivalEnding : public Recovered, public ::testing::WithParamInterface<Rivalry> {};

TEST_P(RivalEnding, EachAnswerIsInTheLedgerOrListedAndTakesEffectOnce) {
  const auto [ending, sight, crash_after_ms] = GetParam();
  const ledger::SealNumber common = seal_after(draw("KEPT", "10"));
  const ledger::Position first = ledger.seals().back().header.end;
  if (sight == Sight::quick_answers) {
    for (auto& relay : network.relays) relay.stuck_at = common;
  }
  seal_after(draw("A", "1"));
  const ledger::Record draw_a = last_record();
  if (sight == Sight::seals) {
    seal_after(draw("B", "2"));
    ledger.commit(kAlder, {pool::Operation::grant, "G", {5000}, kMill});
    loop.run_for(1s);
  }

  const json shown = sight == Sight::seals ? get("/v1/history")["entries"] : json::array();
  cut_off(*this);
  loop.run_for(5s);
  ledger.go_back_to(common);
  std::map<char, ledger::Position> places;
  for (ledger::Position next = first; const char step : ending) {
    if (step == '|') {
      ledger.seal(/*even_if_empty=*/true);
      continue;
    }
    const notes::MemberId member = step == 'G' ? kAlder : kPress;
    const pool::LedgerRequest request =
        step == 'G' ? pool::LedgerRequest{pool::Operation::grant, "G", {5000}, kMill}
                    : pool::LedgerRequest{pool::Operation::draw, std::to_string(next), {1}};
    const ledger::Record record =
        step == 'A' ? draw_a : ledger.prove(member, ledger.plan(member, {{request}})).value();
    ASSERT_EQ(ledger.submit(record)->verdict, ledger::Verdict::committed);
    places[step] = next++;
  }
  network.recover(ledger.anchor().seal);
  cut_off(*this, false);
  if (crash_after_ms > 0) {
    loop.run_for(crash_after_ms * 1ms);
    cut_power_and_restart();
  }
  loop.run_for(20s);

  std::vector<std::string> lost;
  std::vector<std::string> moved;
  for (ledger::Position was_at = first;
       const char step : std::string(sight == Sight::seals ? "ABG" : "A")) {
    if (!places.contains(step)) lost.push_back({step});
    if (places.contains(step) && places[step] != was_at) moved.push_back({step});
    ++was_at;
  }
  const json recovery = get("/v1/recovery");
  const auto refs_in = [&](const char* list) {
    std::vector<std::string> refs;
    for (const json& loss : recovery.value(list, json::array())) refs.push_back(loss["ref"]);
    return refs;
  };
  EXPECT_EQ(refs_in("lost"), lost);
  // A crash forgets the receipt of a quick answer.
  if (sight == Sight::seals || crash_after_ms == 0) {
    EXPECT_THAT(refs_in("moved"), ::testing::UnorderedElementsAreArray(moved));
  }
  EXPECT_EQ(get("/v1/session")["restored"], false);
  EXPECT_THAT(refs_skipped_after_each_of(shown, *this), ElementsAre());

  confirm_losses(*this);
  EXPECT_EQ(drawn(), sight == Sight::seals ? "313.00" : "311.00");
  const json answer = enter(draw("A", "1")).json();
  EXPECT_EQ(answer["entered_by"], "enterer");
  if (places.contains('A')) {
    EXPECT_EQ(answer["receipt"]["position"], places['A']);
  }
  expect_can_spend_all();

  // What this store shows now is a cursor at one that never read the lost seals, too.
  TestService from_seed(kMill, *this);
  from_seed.put_back(from_seed.storage->after_power_cut());
  from_seed.wait_until_ready();
  for (const json now = get("/v1/history"); const json& entry : now.at("entries")) {
    json rest = after(entry, "sequence", *this, "viewer").json();
    json same = after(entry, "event_id", from_seed, kFirstAdministrator).json();
    ASSERT_TRUE(same.contains("entries")) << same << entry;
    EXPECT_EQ(same["entries"].size(), rest.at("entries").size());
  }
  EXPECT_THAT(refs_skipped_after_each_of(shown, from_seed, kFirstAdministrator), ElementsAre());
}

INSTANTIATE_TEST_SUITE_P(Recovered, RivalEnding,
                         ::testing::Combine(::testing::Values("x|", "A|", "xA|", "AxG|", "x|x|x|",
                                                              "x|G|x|x|A|", "G|A|"),
                                            ::testing::Values(Sight::quick_answers, Sight::seals),
                                            ::testing::Values(0, 300, 1100)));

TEST_F(Recovered, ARefusalThatIsKeptWhileItsNextTryIsLostIsNotListed) {
  const ledger::SealNumber common = seal_after(draw("KEPT", "10"));
  seal_after(draw("A", "9000"));
  const ledger::Record refusal = last_record();
  json again = draw("A", "1");
  again["try_again"] = true;
  seal_after(again);
  ledger.go_back_to(common);
  ASSERT_EQ(ledger.submit(refusal)->verdict, ledger::Verdict::committed);
  ledger.seal();
  network.recover(ledger.anchor().seal);
  loop.run_for(20s);
  EXPECT_THAT(losses_of(*this), ElementsAre("answer draw A"));
  EXPECT_EQ(get("/v1/history")["entries"][0]["entered_by"], "enterer");
  EXPECT_EQ(get("/v1/session")["restored"], false);
  confirm_losses(*this);
  EXPECT_EQ(drawn(), "311.00");
}

TEST_F(Recovered, AReceiptOfTheOldEpochIsNotBelievedAfterwards) {
  recover(*this, seal_after(draw("KEPT", "10")));
  loop.run_for(20s);
  for (auto& validator : network.validators) {
    validator.lie = [](protocol::Reply& reply) {
      if (reply.answer == protocol::Answer::judged) reply.receipt.position = 99;
    };
  }
  EXPECT_GE(enter(draw("NEW", "1")).json()["receipt"]["position"], 10'000'000'000);
}

TEST_F(Recovered, NoPaymentGoesToAnotherMemberWhoHasTheLostOnesNumber) {
  const ledger::SealNumber common = seal_after(draw("KEPT", "10"));
  admit_bank("elm");
  loop.run_for(1s);
  seal_after({{"operation", "pay"}, {"ref", "P"}, {"amount", "1"}, {"counterparty", "elm"}});
  ledger.go_back_to(common);
  ledger.add_seed(admit_bank("fir"));
  network.recover(ledger.anchor().seal);
  loop.run_for(20s);
  EXPECT_THAT(losses_of(*this), ElementsAre("answer pay P", "dropped pay P"));
  EXPECT_EQ(get("/v1/recovery")["lost"][0]["counterparty"], "elm");
}

// A bank whose clerk has been told to wire a payment of the mill's.
class RecoveredBank : public ::testing::Test, public TestService {
 protected:
  RecoveredBank() : TestService(kAlder) {
    before_payment = ledger.anchor().seal;
    payment = ledger.plan(kMill, {{{pool::Operation::pay, "INV-7", {500}, kAlder}}});
    pay();
    before_acceptance = ledger.anchor().seal;
    first_id = newest_payment();
    EXPECT_EQ(accept(first_id)["wire"]["by"], "you");
  }

  void pay() {
    payment.anchor = ledger.anchor();
    EXPECT_EQ(ledger.submit(ledger.prove(kMill, payment).value())->verdict,
              ledger::Verdict::committed);
    loop.run_for(1s);
  }
  json newest_payment() { return call("viewer", "GET /v1/payments").json()["payments"][0]["id"]; }
  json accept(const json& id) {
    return call("enterer", "POST /v1/requests?wait=30", {{"operation", "accept"}, {"ref", id}})
        .json();
  }

  pool::Plan payment;
  ledger::SealNumber before_payment = 0;
  ledger::SealNumber before_acceptance = 0;
  json first_id;
};

TEST_F(RecoveredBank, NobodyIsToldToWireAPaymentWhoseAcceptanceWasLost) {
  recover(*this, before_acceptance);
  loop.run_for(20s);
  EXPECT_EQ(call("viewer", "GET /v1/recovery").json()["lost"][0]["may_have_been_wired"], true);
  confirm_losses(*this);
  cut_power_and_restart();
  wait_until_ready();
  const json again = accept(first_id);
  EXPECT_EQ(again["status"], "committed");
  EXPECT_EQ(again["wire"]["by"], "unknown");
  EXPECT_THAT(again["wire"].value("message", ""), ::testing::HasSubstr("recovery"));
}

TEST_F(RecoveredBank, NorWhenTheSurvivorsHadThePaymentUnderAnotherId) {
  const ledger::Record paid =
      ledger::records_of(ledger.seals().at(before_acceptance - 1)).value().back();
  ledger.go_back_to(before_payment);
  for (const char* ref : {"X", "Y"}) ledger.commit(kPress, {pool::Operation::draw, ref, {1}});
  ASSERT_EQ(ledger.submit(paid)->verdict, ledger::Verdict::committed);
  ledger.seal();
  network.recover(ledger.anchor().seal);
  loop.run_for(20s);
  EXPECT_THAT(losses_of(*this), ElementsAre("answer accept " + first_id.get<std::string>()));
  EXPECT_EQ(call("viewer", "GET /v1/recovery").json()["moved"][0]["ref"], "INV-7");
  confirm_losses(*this);
  ASSERT_NE(newest_payment(), first_id);
  EXPECT_EQ(accept(newest_payment())["wire"]["by"], "unknown");
}

TEST_F(RecoveredBank, NorWhenThePaymentWasLostTooAndComesAgainUnderANewId) {
  recover(*this, before_payment);
  loop.run_for(20s);
  pay();
  confirm_losses(*this);
  const std::string old_one =
      "GET /v1/requests?operation=accept&ref=" + first_id.get<std::string>();
  EXPECT_EQ(call("enterer", old_one).json()["wire"]["by"], "nobody");
  EXPECT_EQ(call("enterer", old_one).json()["reason"]["code"], "withdrawn");
  ASSERT_NE(newest_payment(), first_id);
  const json again = accept(newest_payment());
  EXPECT_EQ(again["status"], "committed");
  EXPECT_EQ(again["wire"]["by"], "unknown");
}

}  // namespace
}  // namespace pledger::service
