// Answers that books which lag would get wrong. The test ledger acts as the party's other copy.
#include "crypto/random.h"
#include "service/testing/story.h"

namespace pledger::service::old_books_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using ::testing::HasSubstr;
using enum pool::Operation;

class OldBooks : public ::testing::Test, public TestService {
 protected:
  explicit OldBooks(notes::MemberId member) : TestService(member) {}

  // The wallet can still call the validators, but reads no new seal.
  void cut_off_feed(bool is_cut_off) {
    for (auto& relay : network.relays) {
      relay.stuck_at = is_cut_off ? std::optional(ledger.seals().size() - 1) : std::nullopt;
    }
  }
  Response get(const std::string& target) { return call("almighty", "GET " + target); }
  json payments() { return get("/v1/payments").json().at("payments"); }
};

// The mill has paid the bank 1.00.
class OrderToWire : public OldBooks {
 protected:
  OrderToWire() : OldBooks(kAlder) {
    EXPECT_TRUE(Provenance{.has_place = true}.save(*storage));
    cut_power_and_restart();
    wait_until_ready();
    ledger.commit(kMill, {pay, "INV", {100}, kAlder});
    loop.run_for(5s);
    id = payments().at(0).at("id");
  }

  Response accept_it(const std::string& wait = "30") {
    return call("almighty", "POST /v1/payments/accept?wait=" + wait, {{"ids", json::array({id})}});
  }
  std::string accept_by_file() {
    const std::string sheet = "reference,operation,amount,counterparty\n" + id + ",accept,1,mill\n";
    return "/v1/imports/" +
           std::string(send(request_by("almighty", "POST /v1/imports", sheet)).json().at("id"));
  }
  Response acceptance() { return get("/v1/requests?operation=accept&ref=" + id); }
  json wirer_in_history() {
    return get("/v1/history?operation=accept").json().at("for_you").front().at("wire").at("by");
  }
  // The acceptance that was just entered commits after the other copy's request, unread.
  void overtake_with(const pool::LedgerRequest& change) {
    loop.run_for(900ms);
    for (auto& validator : network.validators) validator.extra_delay = 600ms;
    loop.run_for(300ms);
    for (auto& validator : network.validators) validator.extra_delay = {};
    // Under one anchor the copies would draw the same hint, and only one could commit.
    ledger.commit(kMill, {pool::Operation::draw, "NEXT ANCHOR", {1}});
    cut_off_feed(true);
    const pool::Plan without_notes{.anchor = ledger.anchor(), .decisions = {{change}}};
    ASSERT_EQ(ledger.submit(ledger.prove(kAlder, without_notes).value())->verdict,
              ledger::Verdict::committed);
    loop.run_for(3s);
  }

  std::string id;
};

TEST_F(OrderToWire, IsGivenNowhereByACopyThatHasNotReadTheCancellation) {
  const std::string file = accept_by_file();
  loop.run_for(5s);
  ASSERT_EQ(acceptance().json()["wire"]["by"], "you");
  ASSERT_EQ(wirer_in_history(), "you");
  ASSERT_EQ(get(file).json()["accepted_by_others"], 0);

  cut_off_feed(true);
  ledger.commit(kAlder, {cancel, id, {100}, kMill});
  EXPECT_EQ(acceptance().code(), "catching_up");
  EXPECT_EQ(accept_it().code(), "catching_up");
  const json again{{"operation", "accept"}, {"ref", id}};
  EXPECT_EQ(call("almighty", "POST /v1/requests", again).code(), "catching_up");
  EXPECT_THAT(call("almighty", "POST /v1/requests/many", {{"requests", json::array({again})}}).text,
              HasSubstr("catching_up"));
  EXPECT_EQ(wirer_in_history(), "unknown");
  EXPECT_EQ(get(file).code(), "catching_up");
  EXPECT_EQ(get(file + "/result").status, 503);
  EXPECT_EQ(get("/v1/imports").json()["imports"][0]["accepted_by_others"], 1);

  cut_off_feed(false);
  EXPECT_EQ(acceptance().json()["wire"]["by"], "nobody");
  EXPECT_EQ(get(file).json()["accepted_by_others"], 1);
}

TEST_F(OrderToWire, IsNotCountedInAFileWhileItsCancellationAwaitsApproval) {
  const std::string file = accept_by_file();
  loop.run_for(5s);
  ASSERT_EQ(get(file).json()["accepted_by_others"], 0);
  ASSERT_EQ(call("administrator", "PUT /v1/policy", {{"approval_above", "5"}}).code(), "");
  ASSERT_EQ(call("enterer", "POST /v1/requests", {{"operation", "cancel"}, {"ref", id}}).status,
            202);
  EXPECT_EQ(get(file).json()["accepted_by_others"], 1);
}

TEST_F(OrderToWire, IsNeverGivenForAnAcceptanceThatCommitsAfterACut) {
  const std::string file = accept_by_file();
  overtake_with({cut, "C", {100'000}, kMill});
  cut_off_feed(false);
  for (int look = 0; look < 50; ++look) {
    loop.run_for(100ms);
    const json counts = get(file).json();
    ASSERT_EQ(counts["accepted_by_others"], counts["committed"]);
  }
  EXPECT_EQ(acceptance().json()["status"], "committed");
  EXPECT_EQ(acceptance().json()["wire"]["by"], "nobody");
  EXPECT_EQ(payments().at(0)["status"], "returned");
}

TEST_F(OrderToWire, IsNotGivenAfterAStopThoughTheWalletCrashedBeforeItReadEither) {
  accept_it("0");
  overtake_with({stop, "S", {}, kMill});
  cut_power_and_restart();
  cut_off_feed(false);
  wait_until_ready();
  const json told = acceptance().json();
  EXPECT_EQ(told.at("status"), "committed");
  EXPECT_EQ(told.at("wire").at("by"), "nobody");
  loop.run_for(10s);
  EXPECT_EQ(payments().at(0)["status"], "returned");
}

// That copy may run an earlier release, which told its clerk to wire.
TEST_F(OrderToWire, IsNotTakenBackIfAnotherCopyAcceptedAfterTheStop) {
  ledger.commit(kAlder, {stop, "S", {}, kMill});
  ledger.commit(kAlder, {accept, id, {}, kMill});
  loop.run_for(20s);
  EXPECT_EQ(payments().at(0)["status"], "accepted");
  EXPECT_EQ(acceptance().json()["wire"]["by"], "unknown");
}

class Denial : public OrderToWire {};

TEST_F(Denial, OfAPaymentOrLoanWaitsForTheSealsThatMayHoldIt) {
  cut_off_feed(true);
  ledger.commit(kAlder, {accept, id, {}, kMill});
  const std::string next = to_string(pool::Place{ledgers_end()});
  ledger.commit(kMill, {pay, "NEXT", {100}, kAlder});
  const json orders{{{"operation", "accept"}, {"ref", next}},
                    {{"operation", "pay"},
                     {"ref", "W"},
                     {"counterparty", "mill"},
                     {"details", {{"wired", "0.50"}, {"invoice", "INV"}}}},
                    {{"operation", "cancel"}, {"ref", id}}};
  for (const json& order : orders) {
    EXPECT_EQ(call("enterer", "POST /v1/requests", order).code(), "catching_up") << order;
  }
  const std::string sheet = "reference,operation,amount,counterparty\n" + next + ",accept,1,mill\n";
  EXPECT_EQ(send(request_by("enterer", "POST /v1/imports", sheet)).code(), "catching_up");
  EXPECT_EQ(get("/v1/payments/" + next).code(), "catching_up");
  EXPECT_EQ(get("/v1/loans/" + id).code(), "catching_up");

  loop.after(1s, [this] { cut_off_feed(false); });
  EXPECT_THAT(call("enterer", "POST /v1/requests/many", {{"requests", orders}}).text,
              AllOf(HasSubstr("\"index\":2,\"status\":202"), Not(HasSubstr("error"))));
  const json unknown{{"operation", "accept"}, {"ref", "P999-0"}};
  EXPECT_EQ(call("enterer", "POST /v1/requests", unknown).code(), "not_found");
}

// MAIL-2
TEST_F(Denial, OfAMemberWaitsForTheActThatAdmitsIt) {
  cut_off_feed(true);
  ledger.enact(consortium::Admit{
      .members = {{"newcomer",
                   {crypto::random<notes::Address>(), crypto::random<crypto::ExchangeKey>()}}}});
  json order{{"operation", "grant"}, {"ref", "G"}, {"amount", "1"}, {"counterparty", "newcomer"}};
  EXPECT_EQ(call("enterer", "POST /v1/requests", order).code(), "catching_up");
  loop.after(1s, [this] { cut_off_feed(false); });
  EXPECT_EQ(call("enterer", "POST /v1/requests?wait=30", order).json()["status"], "committed");
  order.update({{"ref", "H"}, {"counterparty", "nobody"}});
  EXPECT_EQ(call("enterer", "POST /v1/requests", order).code(), "bad_counterparty");
}

TEST_F(Denial, OfAMemberInAFileWaitsForTheActThatAdmitsIt) {
  cut_off_feed(true);
  ledger.enact(consortium::Admit{
      .members = {{"newcomer",
                   {crypto::random<notes::Address>(), crypto::random<crypto::ExchangeKey>()}}}});
  const auto grant_to = [this](const std::string& name, const std::string& query) {
    return send(request_by("enterer", "POST /v1/imports" + query,
                           "ref,type,amount,to\nG-1,draw,1,\nG-2,grant,1," + name));
  };
  EXPECT_EQ(grant_to("newcomer", "").code(), "catching_up");
  EXPECT_EQ(grant_to("newcomer", "?bad_rows=leave_out").code(), "catching_up");
  cut_off_feed(false);
  loop.run_for(5s);
  EXPECT_EQ(grant_to("newcomer", "").status, 202);
  EXPECT_EQ(grant_to("nobody", "").code(), "bad_rows");
}

TEST_F(Denial, ThatMustWaitHoldsNoOtherRequestOfItsCallBack) {
  set_validators(Validator::silent);
  const json orders{{{"operation", "accept"}, {"ref", "P999-0"}}, service::draw("D", "1")};
  EXPECT_THAT(
      call("enterer", "POST /v1/requests/many", {{"requests", orders}}).text,
      AllOf(HasSubstr("\"index\":0,\"status\":503"), HasSubstr("\"index\":1,\"status\":202")));
}

// The mill has drawn and paid 1.00.
class Borrower : public OldBooks {
 protected:
  Borrower() : OldBooks(kMill) {
    const json paid = draw_and_pay().json().at("pay");
    id = paid.at("payment").at("id");
    order.update({{"try_again", true}, {"after_receipt", paid.at("receipt").at("position")}});
    loop.run_for(5s);
  }

  Response draw_and_pay() { return call("enterer", "POST /v1/draw-and-pay?wait=30", order); }
  void restart_in_an_outage() {
    for (auto& relay : network.relays) relay.refuses = true;
    cut_power_and_restart();
    loop.run_for(4s);
  }

  json order{{"ref", "INV"}, {"amount", "1"}, {"counterparty", "alder"}};
  std::string id;
};

TEST_F(Borrower, TriesAgainAtAWalletThatHasNotReadTheReturn) {
  cut_off_feed(true);
  ledger.commit(kAlder, {return_payment, id, {100}, kMill});
  loop.after(1s, [this] { cut_off_feed(false); });
  EXPECT_EQ(draw_and_pay().json()["pay"]["repeat"], false);
  EXPECT_EQ(payments().size(), 2U);
}

TEST_F(Borrower, TriesAFilesRowAgainAtAWalletThatHasNotReadItsReturn) {
  const Response upload =
      send(request_by("enterer", "POST /v1/imports",
                      "reference,operation,amount,counterparty\nROW,draw-and-pay,2,alder\n"));
  loop.run_for(5s);
  const std::string row = payments().at(0).at("id");
  cut_off_feed(true);
  ledger.commit(kAlder, {return_payment, row, {200}, kMill});
  loop.after(1s, [this] { cut_off_feed(false); });
  const std::string file = "/v1/imports/" + std::string(upload.json().at("id"));
  EXPECT_EQ(call("enterer", "POST " + file + "/retry?rows=returned").code(), "");
}

TEST_F(Borrower, IsNotToldAfterARestartThatAReturnedPaymentAwaits) {
  const std::string payment = "/v1/requests?operation=pay&ref=INV";
  ledger.commit(kAlder, {return_payment, id, {100}, kMill});
  while (!get(payment).json().contains("undone")) loop.run_for(10ms);
  restart_in_an_outage();
  EXPECT_EQ(get(payment).code(), "catching_up");
  EXPECT_EQ(draw_and_pay().code(), "catching_up");
}

// The store may be an image from before the failure that the caller saw.
TEST_F(Borrower, CannotTryAgainAtARestartedWalletWithoutNamingTheFailure) {
  restart_in_an_outage();
  json again = service::draw("REFUSED", "1");
  again["try_again"] = true;
  EXPECT_EQ(call("enterer", "POST /v1/requests", again).code(), "catching_up");
}

TEST_F(Borrower, SeesNothingThatCommittedAsPendingAfterARestart) {
  const Response upload =
      send(request_by("enterer", "POST /v1/imports", "reference,operation,amount\nROW,draw,1\n"));
  const std::string file = "/v1/imports/" + std::string(upload.json().at("id"));
  while (get(file).json().at("committed") == 0) loop.run_for(10ms);
  restart_in_an_outage();
  for (const std::string& target :
       {file, file + "/result", std::string("/v1/imports"), std::string("/v1/requests/pending")}) {
    EXPECT_EQ(get(target).status, 503) << target;
  }
}

TEST_F(Borrower, IsNotToldPendingOfWhatACopyUnknownToItHasCommitted) {
  for (auto& relay : network.relays) relay.refuses = true;
  ledger.commit(kMill, {pool::Operation::draw, "ELSEWHERE", {100}});
  restart_in_an_outage();
  const Response answer = call("enterer", "POST /v1/requests", service::draw("ELSEWHERE", "1"));
  EXPECT_EQ(answer.code(), "catching_up");
}

}  // namespace
}  // namespace pledger::service::old_books_test
