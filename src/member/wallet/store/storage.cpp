#include "wallet/store/storage.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace pledger::wallet {

Error damaged_store() {
  return {"storage",
          "the wallet's store is damaged. Restore a backup, unless this is a member of a group"};
}

Error unreadable_store() {
  return {damaged_store().code,
          "the wallet's store could not be read. Check its disk and restart the wallet. If this "
          "lasts, the store is damaged: restore a backup, unless this is a member of a group"};
}

bool HistoryQuery::accepts(uint32_t labels, std::string_view text) const {
  const auto is_in_text = [&](const Spellings& spellings) { return has_one_of(spellings, text); };
  return (labels & with_labels) == with_labels && std::ranges::all_of(containing, is_in_text);
}

bool HistoryQuery::has_one_of(const Spellings& spellings, std::string_view text) {
  const auto same_letter = [](char one, char other) {
    return absl::ascii_toupper(one) == absl::ascii_toupper(other);
  };
  return std::ranges::any_of(spellings, [&](const std::string& spelling) {
    return spelling.empty() || !std::ranges::search(text, spelling, same_letter).empty();
  });
}

}  // namespace pledger::wallet
