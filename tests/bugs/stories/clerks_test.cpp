// Open bugs of who clerks are, of what they enter, and of the payment hub.
#include <cjose/cjose.h>
#include <fmt/format.h>

#include "contracts/pool/api/hub/test_credits.h"
#include "contracts/pool/api/hub/test_orders.h"
#include "service/api/noted_answers.h"
#include "testing/known_bug.h"

namespace pledger::service::open_bugs_of_clerks {
namespace {

using ::testing::HasSubstr;
using testing::KnownBug;
using ::testing::Not;

class OpenBugOfClerks : public Story {
 protected:
  static constexpr const char* kIssuer = "https://login.example";
  static constexpr const char* kAudience = "https://wallet.example";

  // One document serves as the provider's description and as its list of keys.
  void use_a_provider() {
    const std::unique_ptr<char, cjose_dealloc_fn_t> key(
        cjose_jwk_to_json(key_.get(), false, nullptr), cjose_get_dealloc());
    const std::string text = json{{"issuer", kIssuer},
                                  {"authorization_endpoint", kIssuer},
                                  {"token_endpoint", kIssuer},
                                  {"jwks_uri", kIssuer},
                                  {"keys", {json::parse(key.get())}}}
                                 .dump();
    const auto fetch = [text](const sign_on::Fetch&) -> Result<net::HttpResponse> {
      return net::HttpResponse{200, {}, {text.begin(), text.end()}};
    };
    ASSERT_TRUE(
        context().sign_on.use_link({fetch, [this](Task work) { loop.post(std::move(work)); }}));
    call("administrator", "POST /v1/clerks",
         {{"name", "admin"}, {"roles", {"administer"}}, {"password", "a long enough password"}});
    const json settings{{"issuer", kIssuer},
                        {"client_id", "pledger"},
                        {"audience", kAudience},
                        {"groups", {{"clerks", {"enter"}}}}};
    ASSERT_EQ(call("administrator", "PUT /v1/sign-on", settings).code(), "");
  }
  std::string token_of(const std::string& name) {
    const uint64_t now_s = loop.unix_time_ms() / 1000;
    const std::string claims = json{
        {"iss", kIssuer},      {"aud", kAudience},   {"sub", "id of " + name},
        {"iat", now_s},        {"exp", now_s + 600}, {"preferred_username", name},
        {"groups", {"clerks"}}}.dump();
    const std::shared_ptr<cjose_header_t> header(cjose_header_new(nullptr), cjose_header_release);
    cjose_header_set(header.get(), "alg", "ES256", nullptr);
    const std::shared_ptr<cjose_jws_t> signature(
        cjose_jws_sign(key_.get(), header.get(), as_bytes(claims).data(), claims.size(), nullptr),
        cjose_jws_release);
    const char* token = nullptr;
    cjose_jws_export(signature.get(), &token, nullptr);
    return token;
  }

 private:
  std::shared_ptr<cjose_jwk_t> key_{cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr),
                                    cjose_jwk_release};
};

TEST_F(OpenBugOfClerks, ARefusedRejectionIsInTheSecurityLog) {
  call("administrator", "POST /v1/clerks", {{"name", "siem"}, {"roles", {"audit"}}});
  const std::string siem = call("administrator", "POST /v1/clerks/siem/token").json().at("token");
  require_approval_above("100");
  ASSERT_EQ(enter(draw("INV-7", "500")).json()["status"], "awaiting_approval");
  ASSERT_EQ(decide("enterer", "approve", draw("INV-7", "500")).status, 403);
  ASSERT_EQ(decide("viewer", "reject", draw("INV-7", "500")).status, 403);
  loop.run_for(EventIntake::kPeriod + 2s);
  std::set<std::string> denied;
  for (const json log = call(siem, "GET /v1/security-log").json();
       const json& event : log.at("events")) {
    if (event.at("type") == "access.denied") denied.insert(event.at("clerk"));
  }
  ASSERT_TRUE(denied.contains("enterer"));
  const KnownBug mark("CLERK-4");
  EXPECT_TRUE(denied.contains("viewer"));
}

TEST_F(OpenBugOfClerks, AProvidersClerkMayHaveAnApostropheInHerName) {
  use_a_provider();
  ASSERT_EQ(call(token_of("d.arcy@bank.example"), "GET /v1/session").status, 200);
  const Response answer = call(token_of("s.o'neil@bank.example"), "GET /v1/session");
  const KnownBug mark("CLERK-5");
  EXPECT_EQ(answer.status, 200) << answer.text;
}

TEST_F(OpenBugOfClerks, AColumnOfAmountsIsNotProposedForTheReferences) {
  std::string file = "name,party,grandTotal,items.item,items.amount\n";
  for (int number = 1; number <= 8; ++number) {
    const std::string invoice =
        fmt::format("SINV-{},Cedar Inc,{}.00", 1000 + number, 900 + 310 * number);
    file += fmt::format("{0},Rice,{1}\n{0},Freight,{2}\n", invoice, 800 + 303 * number,
                        100 + 7 * number);
  }
  const json answer = send(request_by("enterer", "POST /v1/import-previews", file)).json();
  std::string proposed;
  for (const json& question : answer.at("error").at("questions")) {
    if (question.at("proposal") == "yes") proposed += question.at("text");
  }
  const KnownBug mark("ROW-4");
  EXPECT_THAT(proposed, Not(HasSubstr(R"(reference from "items.amount")")));
}

struct OpenBugOfCredits : ::testing::Test, CreditDesk {};

TEST_F(OpenBugOfCredits, AClerkWhoBooksAWaitingCreditIsToldOfAPaybackThatWasTypedInMeanwhile) {
  const std::string loan = lend_earlier("INV-7");
  lend_earlier("INV-8");
  ASSERT_EQ(read(iso20022::statement(TestEntry{"10", "B1", "For order 4711"}))["waiting"], 1);
  ASSERT_EQ(type_in("W1", {{"wired", "10"}, {"invoice", "INV-7"}}).json()["status"], "committed");
  const json part{{"member", "mill"}, {"amount", "10"}, {"details", {{"invoice", "INV-7"}}}};
  bank.call("enterer", "POST /v1/bank-entries/" + std::string(entries()[0]["id"]) + "/book",
            {{"parts", {part}}, {"after_paybacks", 0}});
  alder.loop.run_for(5s);
  const json outstanding = bank.get("loans/" + loan).at("outstanding");
  const KnownBug mark("CREDIT-1");
  EXPECT_EQ(outstanding, "90.00");
}

TEST_F(OpenBugOfCredits, APayoutThatComesBackUnmarkedRepaysNoLoan) {
  const std::string loan = lend("INV-7");
  ASSERT_EQ(bank.take("F").status, 200);
  read(iso20022::statement(TestEntry{"100", "B1", "INV-7"}));
  const json outstanding = bank.get("loans/" + loan).at("outstanding");
  const KnownBug mark("CREDIT-2");
  EXPECT_EQ(outstanding, "100.00");
}

TEST_F(OpenBugOfCredits, AStatementMayCallItsEncodingUtf8) {
  const auto read_as = [&](const std::string& encoding) {
    const std::string file = R"(<?xml version="1.0" encoding=")" + encoding + R"("?>)" +
                             iso20022::statement(TestEntry{"10", "B1"});
    return alder.send(TestService::request_by(bank.token_of("hub"), "POST /v1/bank-files", file));
  };
  ASSERT_EQ(read_as("UTF-8").status, 200);
  const Response answer = read_as("utf8");
  const KnownBug mark("CREDIT-6");
  EXPECT_EQ(answer.status, 200) << answer.text;
}

using OpenBugOfOrders = WireOrders;

TEST_F(OpenBugOfOrders, ARejectionThatCallsTheWireADuplicateInOtherWordsIsNoPlainOne) {
  const std::string plain = lend("INV-7");
  const std::string other = lend("INV-8");
  ASSERT_EQ(count_taken("F"), 2);
  report_on(plain, said("RJCT", "FF01", "Duplicate payment"));
  ASSERT_EQ(status_of_order(plain), "unknown");
  report_on(other, said("RJCT", "FF01", "Pagamento repetido"));
  const json status = status_of_order(other);
  const KnownBug mark("ORDER-3");
  EXPECT_EQ(status, "unknown");
}

TEST_F(OpenBugOfOrders, AReferenceWhoseFileWasEmptyGivesNoNewFileAfterARestore) {
  const BankWallet::Image image = bank.image();
  ASSERT_EQ(count_taken("F"), 0);
  bank.restore(image);
  lend("INV-7");
  bank.call("enterer", "POST /v1/accounts/propose", mills_accounts());
  ASSERT_EQ(bank.approve_accounts().status, 200);
  const json count = count_taken("F");
  const KnownBug mark("ORDER-4");
  EXPECT_NE(count, 1);
}

}  // namespace
}  // namespace pledger::service::open_bugs_of_clerks
