// What docs/openapi.yaml says of the routes. The test's target defines PLEDGER_OPENAPI as its path.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <set>

#include "base/files.h"
#include "base/overloaded.h"
#include "service/api/route.h"

namespace pledger::service {

inline std::vector<std::string> description() {
  return absl::StrSplit(std::string(as_text(read_file(PLEDGER_OPENAPI).value())), '\n');
}

// Such as "GET /v1/balances view".
inline std::string summary_of(const Route& route) {
  return fmt::format("{} {} {}", route.method, route.path,
                     std::visit(Overloaded{[](Anyone) { return std::string_view("anyone"); },
                                           [](AnyClerk) { return std::string_view("any-clerk"); },
                                           [](Role role) { return to_string(role); }},
                                route.need));
}

// The summaries of the operations that have a role and one of these tags, where "" is no tag.
inline std::set<std::string> described_routes(const std::set<std::string>& tags) {
  std::set<std::string> described;
  std::string path;
  std::string method;
  std::string tag;
  for (const std::string& line : description()) {
    RE2::FullMatch(line, "  (/.*):", &path);
    if (RE2::FullMatch(line, "    (get|post|put|patch|delete):", &method)) tag.clear();
    RE2::FullMatch(line, R"( *tags: \[(.*)\])", &tag);
    if (std::string role; tags.contains(tag) && RE2::FullMatch(line, " *x-role: (.*)", &role))
      described.insert(fmt::format("{} {} {}", absl::AsciiStrToUpper(method), path, role));
  }
  return described;
}

}  // namespace pledger::service
