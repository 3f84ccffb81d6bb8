#include "service/testing/story.h"

namespace pledger::service {
namespace {

// The page lists what a clerk wires from the history, whose entries have the times of their seals.
TEST(Wiring, ANamesakeIsNotToldToWireWhatCommitsAfterItsClerkWasRemoved) {
  using consortium::kAlder;
  TestService bank(kAlder);
  const auto hire = [&] {
    bank.call("administrator", "POST /v1/clerks", {{"name", "ann"}, {"roles", {"enter"}}});
    return bank.call("administrator", "POST /v1/clerks/ann/token").json().at("token");
  };
  for (const char* ref : {"OLD", "OWN"}) {
    bank.ledger.commit(consortium::kMill, {pool::Operation::pay, ref, {5}, kAlder});
  }
  bank.loop.run_for(2s);
  std::map<std::string, json> ids;
  const json payments = bank.call("viewer", "GET /v1/payments").json().at("payments");
  for (const json& payment : payments) ids[payment["ref"]] = json::array({payment["id"]});

  const std::string leaver = hire();
  ASSERT_EQ(bank.call(leaver, "POST /v1/payments/accept", {{"ids", ids["OLD"]}}).status, 202);
  ASSERT_EQ(bank.call("viewer", "GET /v1/history?operation=accept").json().at("entries").size(),
            0U);
  ASSERT_EQ(bank.call("administrator", "DELETE /v1/clerks/ann").code(), "");
  const std::string namesake = hire();
  bank.call(namesake, "POST /v1/payments/accept?wait=30", {{"ids", ids["OWN"]}});
  bank.loop.run_for(5s);

  const json history = bank.call(namesake, "GET /v1/history?operation=accept").json();
  std::map<std::string, std::string> wirers;
  for (const json& entry : history.at("entries")) {
    wirers[entry["payment"]["ref"]] = history["for_you"].at(entry["sequence"].dump())["wire"]["by"];
  }
  EXPECT_EQ(wirers, (std::map<std::string, std::string>{{"OLD", "another"}, {"OWN", "you"}}));
}

}  // namespace
}  // namespace pledger::service
