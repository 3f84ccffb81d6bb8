// A call may wait many times before it takes effect. Its clerk is removed, demoted or replaced
// after each task of the wallet's loop in turn, and whatever had not happened by then never does.
#include <fmt/format.h>

#include "contracts/pool/api/hub/test_hub.h"

namespace pledger::service {
namespace {

enum class Sanction : uint8_t { removed, demoted, replaced, given_a_new_token };

class WaitingCalls : public HubStory {
 protected:
  // Given a word that no earlier call had, it sets the stage and makes the call's target and body.
  using Maker = std::function<std::pair<std::string, std::string>(const std::string& word)>;

  void SetUp() override {
    HubStory::SetUp();
    // With no approver, no change needs a consent.
    for (const char* name : {"approver", "both", "almighty"}) ASSERT_TRUE(staff().remove(name));
  }

  Staff& staff() { return alder.context().staff; }

  // Each effect names its clerk, except for a statement's entry, which has the word too.
  bool has_left_a_trace(const std::string& word) {
    Context& context = alder.context();
    const auto is_its_own = [&](const auto& record) { return record->state().clerk == word; };
    if (std::ranges::any_of(context.wallet.unsealed(), is_its_own)) return true;
    const auto trail = context.audit_trail.list(UINT64_MAX, 3).value();
    if (std::ranges::count(trail, word, &AuditTrail::Entry::clerk) > 0) return true;
    for (const char* table :
         {"hub_accounts.1", "hub_files.1", "hub_empty_files.1", "hub_entries.1", "imports.2"}) {
      const auto rows = context.wallet.store().list(table).value();
      for (const wallet::Row& row : rows) {
        if (as_text(row.value).find(word) != std::string_view::npos) return true;
      }
    }
    return false;
  }

  void impose(Sanction sanction, const Clerk& clerk) {
    Clerk after = clerk;
    if (sanction == Sanction::demoted) after.roles = {Role::view};
    if (sanction == Sanction::given_a_new_token) after.token = hash_token("another");
    if (sanction == Sanction::removed || sanction == Sanction::replaced) {
      ASSERT_TRUE(staff().remove(clerk.name));
      alder.context().audit_trail.add({.type = EventType::clerk_removed},
                                      std::string(AuditTrail::kRemoved) + clerk.name);
    }
    // A namesake has even the same token, so only the removal tells the two apart.
    ASSERT_TRUE(sanction == Sanction::removed || staff().update(after));
  }

  // Gives whether the call had taken effect before the sanction.
  bool try_once(const Route& route, const Maker& make, Sanction sanction, size_t tasks) {
    const std::string word = fmt::format("w{}w", ++calls_);
    const auto [target, body] = make(word);
    const Clerk clerk{word, {std::get<Role>(route.need)}, "", hash_token(word)};
    EXPECT_TRUE(staff().add(clerk));
    const auto response =
        alder.begin(TestService::request_by(word, route.method + " " + target, body));
    bool has_effect = false;
    const auto look = [&] { return has_effect = has_effect || has_left_a_trace(word); };
    alder.loop.run_until([&] { return look() || tasks-- == 0 || response->is_over; }, 30s);
    const bool was_in_time = has_effect;
    EXPECT_TRUE(was_in_time || !response->is_over) << "it does nothing: " << response->text;
    if (!was_in_time) impose(sanction, clerk);
    EXPECT_TRUE(alder.loop.run_until([&] { return look(), response->is_over; }, 60s));
    if (!was_in_time) {
      EXPECT_FALSE(has_effect) << response->text;
      EXPECT_EQ(response->status, sanction == Sanction::demoted ? 403 : 401) << response->text;
    }
    (void)staff().remove(word);
    return was_in_time;
  }

  void check_target(const std::string& line, const Maker& make) {
    const Routes& routes = alder.routes();
    const auto route = std::ranges::find(
        routes, line, [](const Route& one) { return one.method + " " + one.path; });
    ASSERT_NE(route, routes.end());
    for (const Sanction sanction :
         {Sanction::removed, Sanction::demoted, Sanction::replaced, Sanction::given_a_new_token}) {
      size_t tasks = 0;
      while (!HasFailure() && !try_once(*route, make, sanction, tasks)) ++tasks;
      ASSERT_FALSE(HasFailure()) << line << ": sanction " << int(sanction) << " after " << tasks;
      EXPECT_GT(tasks, 0) << line << " never waited";
    }
  }
  void check(const std::string& line, const std::function<json(const std::string&)>& body_for) {
    check_target(line, Maker([&](const std::string& word) {
                   const json body = body_for(word);
                   return std::pair(line.substr(line.find(' ') + 1),
                                    body.is_string() ? body.get<std::string>() : body.dump());
                 }));
  }

  static json accounts_of(const std::string& holder) {
    json change = mills_accounts();
    change["changes"][0]["accounts"][0]["holder"] = holder;
    return change;
  }
  static std::string credit(const std::string& word) {
    return iso20022::statement(TestEntry{.amount = "0.01", .ref = word, .text = "thanks"}, word);
  }
  std::string waiting_entry() {
    read(credit(fmt::format("e{}", calls_)));
    return bank.get("bank-entries?status=waiting")["entries"].at(0).at("id");
  }

  size_t calls_ = 0;
};

TEST_F(WaitingCalls, OfClerks) {
  check("POST /v1/clerks", [](const std::string& word) { return json{{"name", word + "2"}}; });
  check_target("PATCH /v1/clerks/{name}", Maker([](const std::string&) {
                 return std::pair<std::string, std::string>("/v1/clerks/nobody",
                                                            R"({"roles":["view"]})");
               }));
}

TEST_F(WaitingCalls, OfRequests) {
  const auto resumption = [](const std::string& word) {
    return json{{"operation", "resume"}, {"ref", word}, {"counterparty", "mill"}};
  };
  check("POST /v1/requests", resumption);
}

TEST_F(WaitingCalls, OfFiles) {
  check("POST /v1/imports", [](const std::string& word) {
    return json("reference,operation,amount\n" + word + ",repay,9999999\n");
  });
  std::string failed;
  check_target("POST /v1/imports/{id}/retry", Maker([&](const std::string&) {
                 alder.loop.run_for(5s);
                 if (failed.empty()) failed = bank.get("imports")["imports"].at(0).at("id");
                 return std::pair<std::string, std::string>("/v1/imports/" + failed + "/retry", "");
               }));
}

TEST_F(WaitingCalls, OfAccounts) {
  check("POST /v1/accounts/propose", accounts_of);
  check("POST /v1/accounts/approve", [&](const std::string&) {
    const json change = accounts_of(fmt::format("Mill {}", calls_));
    bank.call("enterer", "POST /v1/accounts/propose", change);
    return change;
  });
}

TEST_F(WaitingCalls, OfTheHubsSettings) {
  check("PUT /v1/hub", [&](const std::string&) {
    return json{{"accounts",
                 {{{"holder", fmt::format("Alder {}", calls_)}, {"iban", iso20022::kBanksIban}}}}};
  });
  check("DELETE /v1/hub", [&](const std::string&) {
    bank.switch_on();
    return json();
  });
}

TEST_F(WaitingCalls, OfOrders) {
  const std::string id = lend("INV-7");
  check("POST /v1/wire-files", [](const std::string& word) { return json{{"ref", word}}; });
  check("POST /v1/wires/resolve", [&](const std::string&) {
    const json now = order(id);
    return json{{"as", now["status"] == "confirmed" ? "not_wired" : "wired"},
                {"orders", {{{"id", now["id"]}, {"revision", now["revision"]}}}}};
  });
}

TEST_F(WaitingCalls, OfABanksEntries) {
  lend("INV-7");
  check("POST /v1/bank-files", [](const std::string& word) { return json(credit(word)); });
  check("POST /v1/bank-entries/dismiss",
        [&](const std::string&) { return json{{"ids", {waiting_entry()}}}; });
  check_target("POST /v1/bank-entries/{id}/book", [&](const std::string&) {
    const json part{{"member", "mill"}, {"amount", "0.01"}};
    return std::pair("/v1/bank-entries/" + waiting_entry() + "/book",
                     json{{"parts", {part}}}.dump());
  });
}

TEST_F(WaitingCalls, OfGovernance) {
  // The lock stands for every route that signs for the party, since all wait in `with_fresh_seal`.
  const auto response =
      alder.begin(TestService::request_by("administrator", "POST /v1/governance/lock"));
  ASSERT_FALSE(response->is_over);
  ASSERT_TRUE(staff().add({"other", {Role::administer}, "", hash_token("other")}));
  impose(Sanction::replaced, Clerk(*staff().find("administrator")));
  alder.loop.run_for(20s);
  EXPECT_EQ(response->code(), "not_signed_in");
}

// The file is saved by then, and must still not leave.
TEST_F(WaitingCalls, AFileIsNotGivenToAClerkWhoLostTheRoleWhileItsMarkWasOut) {
  lend("INV-7");
  const auto response = alder.begin(
      TestService::request_by(bank.token_of("hub"), "POST /v1/wire-files", R"({"ref":"MONDAY"})"));
  ASSERT_TRUE(alder.loop.run_until([&] { return has_left_a_trace("MONDAY"); }, 30s));
  impose(Sanction::demoted, Clerk(*staff().find("hub")));
  alder.loop.run_for(30s);
  EXPECT_EQ(response->code(), "catching_up");
  const auto again = [&] { return bank.call("hub", "POST /v1/wire-files", {{"ref", "MONDAY"}}); };
  EXPECT_EQ(again().code(), "forbidden");
  Clerk restored = *staff().find("hub");
  restored.roles = {Role::settle};
  ASSERT_TRUE(staff().update(restored));
  EXPECT_EQ(again().json()["orders"].size(), 1);
}

TEST_F(WaitingCalls, AnAcceptorWhoGetsANewTokenIsToldToAskAgain) {
  ASSERT_LT(bank.call("administrator", "DELETE /v1/hub").status, 300);
  const json accept{{"operation", "accept"}, {"ref", ask("INV-7")}};
  ASSERT_TRUE(staff().add({"ruth", {Role::enter}, "", hash_token("ruth")}));
  const auto response =
      alder.begin(TestService::request_by("ruth", "POST /v1/requests?wait=60", accept.dump()));
  ASSERT_TRUE(alder.loop.run_until([&] { return has_left_a_trace("ruth"); }, 30s));
  impose(Sanction::given_a_new_token, Clerk(*staff().find("ruth")));
  ASSERT_TRUE(alder.loop.run_until([&] { return response->is_over; }, 30s));
  EXPECT_EQ(response->json()["wire"]["by"], "unknown") << response->text;
  EXPECT_EQ(alder.call("another", "POST /v1/requests", accept).json()["wire"]["by"], "you");
}

}  // namespace
}  // namespace pledger::service
