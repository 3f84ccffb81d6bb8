// For tests: a bank that has a payment hub, and its borrower. The line charges no interest.
#pragma once

#include "iso20022/test_files.h"
#include "service/testing/story.h"

namespace pledger::service {

using iso20022::TestEntry;

inline json mills_accounts(const char* iban = iso20022::kMillsIban) {
  const json account{{"holder", "Mill Ltd"}, {"iban", iban}};
  return {{"changes", {{{"member", "mill"}, {"accounts", {account}}}}}};
}

// A running wallet of the bank, with the tokens that its store knows.
struct BankWallet {
  struct Image {
    std::shared_ptr<wallet::MemoryStorage> storage;
    std::map<std::string, std::string> tokens;
  };

  std::string token_of(const std::string& clerk) const {
    return tokens.contains(clerk) ? tokens.at(clerk) : clerk;
  }
  Response call(const std::string& clerk, std::string_view line, const json& body = {}) {
    return service.call(token_of(clerk), line, body);
  }
  json get(const std::string& target) { return call("enterer", "GET /v1/" + target).json(); }

  Image image() const { return {service.storage->after_power_cut(), tokens}; }
  // Nobody tells the wallet.
  void start_on(const Image& image) {
    service.storage = image.storage;
    tokens = image.tokens;
    service.cut_power_and_restart();
  }
  // As the runbook has it. The approver gets its token last, so no consent is needed.
  void restore(const Image& image) {
    service.put_back(image.storage->after_power_cut());
    service.wait_until_ready();
    ASSERT_EQ(service.send(service.confirmation_of_restore()).code(), "");
    for (const char* clerk : {"enterer", "hub", "administrator", "approver"}) {
      const Response reply =
          service.call("admin", std::string("POST /v1/clerks/") + clerk + "/token");
      ASSERT_EQ(reply.code(), "") << reply.text;
      tokens[clerk] = reply.json().at("token");
    }
  }

  // The administrator's call, with an approver's consent if it needs one.
  Response with_consent(std::string_view line, const json& body = {}) {
    Response first = call("administrator", line, body);
    if (first.code() != "needs_consent") return first;
    const json asked = call("approver", "GET /v1/consents").json();
    for (const json& one : asked.value("changes", json::array())) {
      call("approver", "POST /v1/consents",
           {{"administrator", one["administrator"]}, {"change", one["change"]}});
    }
    return call("administrator", line, body);
  }
  Response switch_on(json more = json::object()) {
    more["accounts"] = {{{"holder", "Alder Bank"}, {"iban", iso20022::kBanksIban}}};
    return with_consent("PUT /v1/hub", more);
  }
  Response approve_accounts() {
    return call("approver", "POST /v1/accounts/approve", mills_accounts());
  }
  void set_up() {
    call("administrator", "POST /v1/clerks", {{"name", "hub"}, {"roles", {"settle"}}});
    tokens["hub"] = call("administrator", "POST /v1/clerks/hub/token").json().at("token");
    ASSERT_EQ(call("enterer", "POST /v1/accounts/propose", mills_accounts()).status, 200);
    ASSERT_EQ(approve_accounts().status, 200);
  }
  Response take(const std::string& ref) {
    return call("hub", "POST /v1/wire-files", {{"ref", ref}});
  }
  Response resolve(const json& order, const char* finding) {
    const json named{{"id", order.at("id")}, {"revision", order.at("revision")}};
    return with_consent("POST /v1/wires/resolve", {{"as", finding}, {"orders", {named}}});
  }

  TestService& service;
  std::map<std::string, std::string> tokens{};
};

inline void recover_ledger(TestService& party, ledger::SealNumber kept) {
  for (auto& relay : party.network.relays) relay = {.refuses = true};
  party.loop.run_for(5s);
  party.network.recover(kept);
  for (auto& relay : party.network.relays) relay = {};
}

inline void confirm_recovery(TestService& party, const std::string& viewer = "viewer",
                             const std::string& administrator = "administrator") {
  const Response losses = party.call(viewer, "GET /v1/recovery");
  if (losses.status == 200)
    party.call(administrator, "POST /v1/recovery/confirm", {{"last", losses.json()["last"]}});
}

// Virtual time begins at 08:00 UTC on 2027-01-15.
struct HubDesk {
  HubDesk() {
    bank.set_up();
    alder.call("enterer", "POST /v1/requests?wait=30", draw("CASH", "2000"));
  }

  std::string ask(const std::string& ref, const std::string& amount = "100") {
    const json pair{{"ref", ref}, {"amount", amount}, {"counterparty", "alder"}};
    const json answer = mill.call("enterer", "POST /v1/draw-and-pay?wait=30", pair).json();
    alder.loop.run_for(2s);
    return answer.at("pay").at("payment").at("id");
  }
  json accept(const std::string& id) {
    return bank.call("enterer", "POST /v1/requests?wait=30", {{"operation", "accept"}, {"ref", id}})
        .json();
  }
  // Gives the payment's id.
  std::string lend(const std::string& ref, const std::string& amount = "100") {
    std::string id = ask(ref, amount);
    EXPECT_EQ(accept(id).at("status"), "committed");
    return id;
  }
  json order(const std::string& id) { return bank.get("wires/" + id); }
  json read(const std::string& file) {
    const Response reply =
        alder.send(TestService::request_by(bank.token_of("hub"), "POST /v1/bank-files", file));
    EXPECT_EQ(reply.status, 200) << reply.text;
    alder.loop.run_for(10s);
    return reply.json();
  }

  TestService alder{consortium::kAlder};
  TestService mill{consortium::kMill, alder};
  BankWallet bank{alder};
};

class HubStory : public ::testing::Test, public HubDesk {
 protected:
  void SetUp() override { ASSERT_EQ(bank.switch_on().status, 200); }

  static TestEntry debit_of(const json& order, const std::string& ref) {
    return {.amount = order.at("amount"),
            .ref = ref,
            .way = "DBIT",
            .refs = iso20022::xml("EndToEndId", order.at("id"))};
  }
  // Their reasons, the oldest first.
  std::vector<std::string> waiting() {
    const json page = bank.get("bank-entries?status=waiting");
    std::vector<std::string> reasons;
    for (const json& entry : page.at("entries"))
      reasons.insert(reasons.begin(), entry["reason"]["code"]);
    return reasons;
  }
};

}  // namespace pledger::service
