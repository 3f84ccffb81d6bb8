// The routes and the page against what is said of them. tests/api holds the answers against it.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include "base/files.h"
#include "base/overloaded.h"
#include "service/api/error_statuses.h"
#include "service/api/page_files.h"
#include "service/api/routes.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

std::vector<std::string> description() {
  return absl::StrSplit(std::string(as_text(read_file(PLEDGER_OPENAPI).value())), '\n');
}

std::string_view name_of(const Need& need) {
  return std::visit(Overloaded{[](Anyone) { return std::string_view("anyone"); },
                               [](AnyClerk) { return std::string_view("any-clerk"); },
                               [](Role role) { return to_string(role); }},
                    need);
}

TEST(Description, HasEveryRouteWithItsRoleAndNoOther) {
  std::set<std::string> described;
  std::string path;
  std::string method;
  for (const std::string& line : description()) {
    RE2::FullMatch(line, "  (/.*):", &path);
    RE2::FullMatch(line, "    (get|post|put|patch|delete):", &method);
    if (std::string role; RE2::FullMatch(line, " *x-role: (.*)", &role)) {
      described.insert(fmt::format("{} {} {}", absl::AsciiStrToUpper(method), path, role));
    }
  }
  std::set<std::string> served;
  const TestService service;
  for (const Route& route : service.routes()) {
    served.insert(fmt::format("{} {} {}", route.method, route.path, name_of(route.need)));
  }
  for (const Route& route : page_routes()) served.erase("GET " + route.path + " anyone");
  EXPECT_THAT(described, ::testing::ContainerEq(served));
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
