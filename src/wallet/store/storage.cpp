#include "wallet/store/storage.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace pledger::wallet {

bool HistoryQuery::accepts(uint32_t labels, std::string_view text) const {
  if ((labels & with_labels) != with_labels) return false;
  const auto same_letter = [](char one, char other) {
    return absl::ascii_toupper(one) == absl::ascii_toupper(other);
  };
  return containing.empty() || !std::ranges::search(text, containing, same_letter).empty();
}

}  // namespace pledger::wallet
