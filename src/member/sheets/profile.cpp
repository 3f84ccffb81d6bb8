#include "sheets/profile.h"

#include <algorithm>

namespace pledger::sheets {

std::vector<std::string> headings_of_profile(std::vector<std::string> keys) {
  std::erase(keys, "");
  std::ranges::sort(keys);
  return keys;
}

std::optional<Profile> find_profile(std::span<const Profile> profiles,
                                    const std::vector<std::string>& keys,
                                    const std::string& operation) {
  constexpr size_t kKnownForEachNew = 5;
  const std::vector<std::string> headings = headings_of_profile(keys);
  std::vector<const Profile*> nearest;
  for (const Profile& profile : profiles) {
    const size_t known = profile.headings.size();
    if (!std::ranges::includes(headings, profile.headings) ||
        (headings.size() - known) * kKnownForEachNew > known) {
      continue;
    }
    if (!nearest.empty() && known > nearest[0]->headings.size()) nearest.clear();
    if (nearest.empty() || known == nearest[0]->headings.size()) nearest.push_back(&profile);
  }
  if (nearest.empty()) return std::nullopt;
  if (operation.empty() && std::ranges::count_if(nearest, &Profile::keeps_operation) == 1) {
    return **std::ranges::find_if(nearest, &Profile::keeps_operation);
  }
  const auto same = std::ranges::find(nearest, operation, &Profile::operation);
  if (same != nearest.end()) return **same;
  // Which rows are requests depends on the operation, and where their cells are does not.
  return Profile{.headings = nearest[0]->headings,
                 .is_inherited = nearest[0]->is_inherited,
                 .mapping = nearest[0]->mapping};
}

}  // namespace pledger::sheets
