// For tests of wire orders.
#pragma once

#include "contracts/pool/api/hub/test_hub.h"

namespace pledger::service {

// Has a service that was made beside the bank's run as a second copy, which no restore replaces.
inline void start_with_staff_as_a_copy(TestService& copy) {
  copy.storage = std::make_shared<wallet::MemoryStorage>();
  for (const auto& [name, role] : {std::pair("enterer", Role::enter),
                                   {"administrator", Role::administer},
                                   {"approver", Role::approve}})
    ASSERT_TRUE(Staff::install(*copy.storage, {name, {Role::view, role}, "", hash_token(name)}));
  const Provenance provenance{.has_place = true, .succession = {.copy = wallet::CopyId{7}}};
  ASSERT_TRUE(provenance.save(*copy.storage));
  copy.cut_power_and_restart();
  copy.wait_until_ready();
}

// Gives the status of the call, or zero if nothing awaits approval.
inline unsigned decide_on_all(BankWallet& wallet, const std::string& decision) {
  json all = json::array();
  const json page = wallet.call("approver", "GET /v1/approvals").json();
  for (const json& held : page.value("requests", json::array())) {
    json& restated = all.emplace_back();
    for (const char* name : {"operation", "ref", "amount", "counterparty"})
      restated[name] = held[name];
  }
  if (all.empty()) return 0;
  return wallet.call("approver", "POST /v1/approvals/" + decision, {{"requests", all}}).status;
}

inline Response upload_cancellation(BankWallet& wallet, const std::string& id,
                                    const std::string& amount) {
  const std::string sheet =
      "reference,operation,amount,counterparty\n" + id + ",cancel-acceptance," + amount + ",mill\n";
  return wallet.service.send(
      TestService::request_by(wallet.token_of("enterer"), "POST /v1/imports", sheet));
}

class WireOrders : public HubStory {
 protected:
  json wirer_of(const std::string& id) {
    return bank.get("requests?operation=accept&ref=" + id).at("wire").at("by");
  }
  static Response cancel_at(BankWallet& wallet, const std::string& id) {
    return wallet.call("enterer", "POST /v1/requests?wait=30",
                       {{"operation", "cancel"}, {"ref", id}});
  }
  Response cancel(const std::string& id) { return cancel_at(bank, id); }
  json count_taken(const std::string& ref) { return bank.take(ref).json().value("count", json()); }
  json status_of_order(const std::string& id) { return order(id).at("status"); }

  // A report on one transfer, from a hub that puts transfers in files of its own. `said` is XML.
  json report_on(const std::string& id, const std::string& said) {
    using iso20022::xml;
    return read(iso20022::status_report(
        "HUB-" + std::to_string(++reports_), "",
        xml("TxInfAndSts", xml("OrgnlEndToEndId", order(id).at("id")) + said)));
  }
  static std::string said(const std::string& code, const std::string& reason = "",
                          const std::string& words = "") {
    using iso20022::xml;
    return xml("TxSts", code) + xml("StsRsnInf", xml("Rsn/Cd", reason) + xml("AddtlInf", words));
  }

 private:
  int reports_ = 0;
};

}  // namespace pledger::service
