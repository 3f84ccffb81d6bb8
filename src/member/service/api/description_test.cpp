// The routes and the page against what is said of them. tests/api holds the answers against it.
#include "service/testing/description.h"

#include "service/api/error_statuses.h"
#include "service/api/page_files.h"
#include "service/api/routes.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

TEST(Description, HasEveryRouteWithItsRoleAndNoOther) {
  std::set<std::string> served;
  const TestService service;
  for (const Route& route : service.routes()) served.insert(summary_of(route));
  for (const Route& route : page_routes()) served.erase("GET " + route.path + " anyone");
  EXPECT_THAT(described_routes({"", "consortium", "hub", "sign-on"}),
              ::testing::ContainerEq(served));
}

TEST(Description, HasEveryErrorCodeWithItsStatus) {
  const std::vector<std::string> lines = description();
  for (const auto& [code, status] : error_statuses()) {
    EXPECT_THAT(lines, Contains(fmt::format("        - {} # {}", code, status)));
  }
}

TEST(Page, HasNoJargonAndNoWayToTurnTextIntoMarkup) {
  ASSERT_TRUE(page_files().contains("index.html"));
  for (const auto& [name, content] : page_files()) {
    std::string found;
    EXPECT_FALSE(RE2::PartialMatch(
        content, R"((?i)(\b(?:note|root|nullifier)s?\b|innerHTML|outerHTML|insertAdjacentHTML))",
        &found))
        << name << " has " << found;
  }
}

TEST(Page, IsServedUnderAPolicyThatLoadsNothingFromElsewhere) {
  const Response page = TestService().call("", "GET /");
  EXPECT_THAT(page.text, HasSubstr("/web/app.js"));
  EXPECT_THAT(std::string(net::find_header(page.headers, "Content-Security-Policy").value()),
              HasSubstr("default-src 'none'; script-src 'self';"));
}

}  // namespace
}  // namespace pledger::service
