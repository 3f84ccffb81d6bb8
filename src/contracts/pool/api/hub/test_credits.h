// For tests: what a bank's clerks do about credits.
#pragma once

#include "contracts/pool/api/hub/test_hub.h"

namespace pledger::service {

struct CreditDesk : HubDesk {
  CreditDesk() { EXPECT_EQ(bank.switch_on().status, 200); }

  // It was paid out on the first of the month.
  std::string lend_earlier(const std::string& ref, const std::string& amount = "100") {
    std::string id = ask(ref, amount);
    const json accept{
        {"operation", "accept"}, {"ref", id}, {"details", {{"value_date", "2027-01-01"}}}};
    EXPECT_EQ(bank.call("enterer", "POST /v1/requests?wait=30", accept).json()["status"],
              "committed");
    return id;
  }
  Response type_in(const std::string& ref, const json& details, json more = json::object()) {
    more.update(
        {{"operation", "pay"}, {"ref", ref}, {"counterparty", "mill"}, {"details", details}});
    Response reply = bank.call("enterer", "POST /v1/requests?wait=30", more);
    alder.loop.run_for(2s);
    return reply;
  }
  // The newest first.
  json entries() { return bank.get("bank-entries?limit=1000").at("entries"); }
  // Of those that wait, the oldest first.
  std::vector<std::string> reasons() {
    std::vector<std::string> all;
    for (const json& entry : entries()) {
      if (entry["status"] == "waiting") all.insert(all.begin(), entry["reason"]["code"]);
    }
    return all;
  }
};

}  // namespace pledger::service
