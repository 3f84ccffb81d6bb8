#include "consortium/founder_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <map>

#include "consortium/ceremony.h"

namespace pledger::consortium {
namespace {

constexpr size_t kMostDifferencesShown = 20;
constexpr const char* kByteOrderMark = "\xEF\xBB\xBF";

using Founder = std::pair<std::string, std::string>;  // The role and the name.
using Fingerprints = std::map<Founder, std::string>;

Fingerprints fingerprints_of(const Founding& founding) {
  Fingerprints all;
  for (const Enrolment& one : founding.members) {
    all[{one.bank ? "bank" : "exporter", one.name}] = fingerprint_of(one);
  }
  for (const ledger::ValidatorInfo& one : founding.charter.validators) {
    all[{"validator", one.name}] = fingerprint_of(one);
  }
  return all;
}

// Takes it and the spaces after it from `rest`.
std::string take_word(absl::string_view& rest) {
  const absl::string_view word = rest.substr(0, rest.find_first_of(" \t"));
  rest = absl::StripLeadingAsciiWhitespace(rest.substr(word.size()));
  return absl::AsciiStrToLower(word);
}

Result<Fingerprints> read_list(absl::string_view list) {
  Fingerprints all;
  size_t number = 0;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(list, kByteOrderMark), '\n')) {
    ++number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') continue;
    const std::string fingerprint = take_word(line);
    const std::string role = take_word(line);
    if ((role != "bank" && role != "exporter" && role != "validator") || line.empty()) {
      return fail("bad_founding",
                  fmt::format("line {} of the list is not a fingerprint, then bank, exporter or "
                              "validator, and then a name, in UTF-8",
                              number));
    }
    if (all.try_emplace({role, std::string(line)}, fingerprint).first->second != fingerprint) {
      return fail("bad_founding", fmt::format("line {} of the list gives {} a second fingerprint",
                                              number, std::string(line)));
    }
  }
  return all;
}

}  // namespace

std::vector<std::string> list_of(const Founding& founding) {
  std::vector<std::string> lines;
  const auto add = [&](const Founder& founder, const std::string& fingerprint) {
    lines.push_back(fmt::format("{}  {:<9}  {}", fingerprint, founder.first, founder.second));
  };
  for (const auto& [founder, fingerprint] : fingerprints_of(founding)) {
    if (founder.first != "validator") add(founder, fingerprint);
  }
  for (const ledger::ValidatorInfo& one : founding.charter.validators) {
    add({"validator", one.name}, fingerprint_of(one));
  }
  return lines;
}

Result<> check_against_list(const Founding& founding, std::string_view list) {
  PLEDGER_TRY(check(founding));  // Its names are then distinct, and safe to print.
  Result<Fingerprints> unmet = read_list({list.data(), list.size()});
  PLEDGER_TRY(unmet);
  std::vector<std::string> differences;
  const auto note = [&](const Founder& founder, const char* what) {
    differences.push_back(fmt::format("the {} {} {}", founder.first, founder.second, what));
  };
  for (const auto& [founder, fingerprint] : fingerprints_of(founding)) {
    const auto listed = unmet->extract(founder);
    if (!listed) {
      note(founder, "is not on the list");
    } else if (listed.mapped() != fingerprint) {
      note(founder, "has another fingerprint");
    }
  }
  for (const auto& [founder, fingerprint] : *unmet) note(founder, "is not in the draft");
  if (differences.empty()) return {};
  const size_t count = differences.size();
  differences.resize(std::min(count, kMostDifferencesShown));
  return fail("bad_founding",
              fmt::format("the draft differs from the list in {} {}: {}", count,
                          count == 1 ? "way" : "ways", fmt::join(differences, "; ")));
}

}  // namespace pledger::consortium
