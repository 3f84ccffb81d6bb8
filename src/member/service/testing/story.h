// What the API's tests share.
#pragma once

#include <gmock/gmock.h>

#include "service/testing/test_service.h"

namespace pledger::service {

using namespace std::chrono_literals;
using nlohmann::json;
using Validator = wallet::FakeNetwork::Health;

inline json draw(const std::string& ref, const std::string& amount) {
  return {{"operation", "draw"}, {"ref", ref}, {"amount", amount}};
}

// The party starts with 700.00 unused and 300.00 drawn.
class Story : public ::testing::Test, public TestService {
 protected:
  Response enter(const json& order, const std::string& clerk = "enterer") {
    return call(clerk, "POST /v1/requests?wait=30", order);
  }
  json get(const std::string& target) { return call("viewer", "GET " + target).json(); }
  json status_of_draw(const std::string& ref) {
    return get("/v1/requests?wait=30&operation=draw&ref=" + ref)["status"];
  }
  Response upload(const std::string& rows, const std::string& clerk = "enterer") {
    return send(request_by(clerk, "POST /v1/imports", "reference,operation,amount\n" + rows));
  }
  void require_approval_above(const json& amount) {
    ASSERT_EQ(call("administrator", "PUT /v1/policy", {{"approval_above", amount}}).status, 200);
  }
  Response decide(const std::string& clerk, const std::string& decision, const json& request) {
    return call(clerk, "POST /v1/approvals/" + decision, {{"requests", json::array({request})}});
  }
  // What the ledger itself holds once all has settled.
  std::string drawn() {
    loop.run_for(20s);
    return to_string(on_ledger().drawn);
  }
};

}  // namespace pledger::service
