#include "status/region_loss.h"

#include <fmt/format.h>

namespace pledger::status {

std::vector<uint32_t> fatal_region(const Survey& survey) {
  if (!survey.can_commit()) return {};
  // Those that have failed already are not in the margin, and so do not count again.
  const auto counts = [&](uint32_t id) {
    return id < survey.validators.size() && survey.validators[id] &&
           survey.validators[id]->counts_in_margin();
  };
  std::vector<uint32_t> worst;
  size_t most = survey.may_fail();
  for (const Result<Standing>& one : survey.validators) {
    const size_t lost = one ? std::ranges::count_if(one->region, counts) : 0;
    if (lost <= most) continue;
    most = lost;
    worst = one->region;
  }
  return worst;
}

std::string warning_of_fatal_region(const Survey& survey) {
  const std::vector<uint32_t> region = fatal_region(survey);
  if (region.empty()) return "";
  if (region.size() == survey.set->voters().size())
    return "All validators are in one region, so the ledger would not survive its loss.\n";
  return fmt::format("The ledger would not survive the loss of the region that has {} {}.\n",
                     region.size() == 1 ? "validator" : "validators", fmt::join(region, ", "));
}

}  // namespace pledger::status
