#include "cluster/sample.h"

#include <fmt/format.h>

namespace pledger::cluster {

consortium::TestConsortium sample_consortium(uint32_t banks, uint32_t exporters) {
  constexpr notes::Amount kLimit{100'000'000};
  constexpr int64_t kSpareLimits = 100;  // That each bank can still grant.
  consortium::TestConsortium sample;
  for (uint32_t bank = 1; bank <= banks; ++bank) {
    sample.members.push_back({fmt::format("bank-{:02}", bank),
                              notes::Role::bank,
                              {kLimit.cents * (kSpareLimits + (exporters + banks - 1) / banks)}});
  }
  for (uint32_t exporter = 0; banks > 0 && exporter < exporters; ++exporter) {
    const std::string name = fmt::format("exporter-{:04}", exporter + 1);
    sample.limits.push_back({name, sample.members[exporter % banks].name, kLimit, {}});
    sample.members.push_back({name, notes::Role::exporter});
  }
  return sample;
}

}  // namespace pledger::cluster
