#include "consortium/versions.h"

#include <algorithm>

#include "base/overloaded.h"

namespace pledger::consortium {
namespace {

// Among the ledger's own fields. It has an item for each subject and each of its past versions.
constexpr const char* kVersionsField = "versions";

// Counts those changes to the members that only admitted exporters.
constexpr const char* kAdmissions = "admissions";

using Subjects = std::vector<std::string>;

// The members are one subject, since each act about one of them writes the root of the whole tree.
Subjects subjects_of(const Measure& measure) {
  const Overloaded subjects{
      [](const SetFrozen&) { return Subjects{"terms"}; },
      [](const Raise&) { return Subjects{"capacity"}; },
      [](const Deploy& deploy) { return Subjects{"contract " + deploy.relation}; },
      [](const EndPeriod&) { return Subjects{"period"}; },
      [](const ledger::ValidatorChange&) { return Subjects{"validators"}; },
      [](const NewFormat&) { return Subjects{"format"}; },
      [](const NewSum&) { return Subjects{"members", "terms", "period"}; },
      [](const Admit&) { return Subjects{"members"}; },
      [](const SetSuspended&) { return Subjects{"members"}; },
      [](const Lock&) { return Subjects{"members"}; },
      [](const NewKey&) { return Subjects{"members"}; },
      [](const Retire&) { return Subjects{"members"}; }};
  return std::visit(subjects, measure);
}

uint64_t version_of_subject(const ledger::Fields& fields, const std::string& subject) {
  uint64_t version = 0;
  while (fields.contains(ledger::kSystem, kVersionsField, encode(subject, version))) ++version;
  return version;
}

}  // namespace

uint64_t version_of(const ledger::Fields& fields, const Measure& measure) {
  uint64_t sum = 0;
  for (const std::string& subject : subjects_of(measure))
    sum += version_of_subject(fields, subject);
  return outlasts_admissions(fields, measure) ? sum - version_of_subject(fields, kAdmissions) : sum;
}

bool outlasts_admissions(const ledger::Fields& fields, const Measure& measure) {
  return ledger::format_of(fields) >= ledger::Format::v3 && admits_only_exporters(measure);
}

bool changes_members(const Measure& measure) {
  return std::ranges::count(subjects_of(measure), "members") > 0;
}

ledger::Script raise_versions(const ledger::Fields& fields, const Measure& measure) {
  ledger::Script script{ledger::kSystem};
  Subjects subjects = subjects_of(measure);
  if (outlasts_admissions(fields, measure)) subjects.emplace_back(kAdmissions);
  for (const std::string& subject : subjects) {
    const Bytes item = encode(subject, version_of_subject(fields, subject));
    script.transcript.emplace_back(ledger::Contains{kVersionsField, item, false});
    script.transcript.emplace_back(ledger::Insert{kVersionsField, item});
  }
  return script;
}

}  // namespace pledger::consortium
