// Members' names as people type them: in any case or width, and with spaces around them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "notes/registry.h"

namespace pledger::service {

class MemberNames {
 public:
  // `registry` must outlive it.
  explicit MemberNames(const notes::Registry& registry) : registry_(&registry) {}

  // Fails with `bad_counterparty` unless exactly one member is meant.
  Result<notes::MemberId> find(std::string_view typed);

 private:
  const notes::Registry* registry_;
  // Filled when a name is first not found as typed. A name that two members share has no id.
  absl::flat_hash_map<std::string, std::optional<notes::MemberId>> by_folded_name_;
};

}  // namespace pledger::service
