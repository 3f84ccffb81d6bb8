#include <absl/strings/str_split.h>

#include "service/testing/story.h"

namespace pledger::service {
namespace {

class ManyRequests : public Story {
 protected:
  std::shared_ptr<Response> post(const json& orders) {
    return begin(
        request_by("enterer", "POST /v1/requests/many?wait=30", json{{"requests", orders}}.dump()));
  }
  static std::map<size_t, json> lines_of(const Response& response) {
    std::map<size_t, json> lines;
    for (const auto text : absl::StrSplit(response.text, '\n', absl::SkipEmpty())) {
      const json line = json::parse(text);
      EXPECT_TRUE(lines.emplace(line["index"].get<size_t>(), line).second);
    }
    return lines;
  }
  std::map<size_t, json> finish(const std::shared_ptr<Response>& response) {
    EXPECT_TRUE(loop.run_until([&] { return response->is_whole; }, 60s));
    return lines_of(*response);
  }
};

TEST_F(ManyRequests, EachGetsTheAnswerOfACallOfItsOwn) {
  auto lines =
      finish(post({draw("A-1", "400"), draw("A-1", "400"), draw("A-1", "5"), draw("A 1", "400"),
                   draw("B", "301"), draw("C", "1.001"), 7, draw("D", "300")}));
  ASSERT_EQ(lines.size(), 8U);
  EXPECT_EQ(lines[0]["body"]["repeat"], false);
  EXPECT_EQ(lines[1]["body"], enter(draw("A-1", "400")).json());
  EXPECT_EQ(lines[2]["body"]["error"]["code"], "conflict");
  EXPECT_EQ(lines[3]["body"]["error"]["code"], "lookalike");
  EXPECT_EQ(lines[4]["body"]["status"], "refused");
  EXPECT_EQ(lines[5]["status"], 400);
  EXPECT_EQ(lines[6]["status"], 400);
  EXPECT_EQ(lines[7]["body"]["status"], "committed");
  EXPECT_EQ(drawn(), "1000.00");
}

TEST_F(ManyRequests, NoAnswerWaitsForAnother) {
  enter(draw("old", "1"));
  set_validators(Validator::silent);
  const auto response = post({draw("new", "1"), draw("old", "1")});
  loop.run_for(1s);
  EXPECT_THAT(lines_of(*response), ::testing::ElementsAre(::testing::Key(1U)));
  EXPECT_EQ(finish(response)[0]["status"], 202);
}

TEST_F(ManyRequests, AThousandKeepTheirOrderAndOneMoreIsRefusedWhole) {
  json orders;
  for (int number = 0; number <= 1000; ++number)
    orders.push_back(draw(std::to_string(number), "1"));
  EXPECT_EQ(call("enterer", "POST /v1/requests/many", {{"requests", orders}}).status, 400);
  orders.erase(1000);
  const auto lines = finish(post(orders));
  EXPECT_EQ(lines.size(), 1000U);
  for (const auto& [index, line] : lines) {
    EXPECT_EQ(line["body"]["status"], index < 700 ? "committed" : "refused");
  }
}

TEST_F(ManyRequests, ARetryThatNamesItsReceiptAsksAfreshOnce) {
  json order = draw("big", "800");
  order["after_receipt"] = json(enter(order).json()["receipt"]["position"]);
  order["try_again"] = true;
  EXPECT_EQ(finish(post(json::array({order})))[0]["body"]["repeat"], false);
  EXPECT_EQ(finish(post(json::array({order})))[0]["body"]["repeat"], true);
}

}  // namespace
}  // namespace pledger::service
