// A ref is a clerk's own name for a request, such as an invoice number.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace pledger::notes {

inline constexpr size_t kMaxRefBytes = 64;

// The one spelling of all that differ only in case, width or surrounding spaces: upper case, in
// Unicode's NFKC. Fails with `bad_ref` on text that is empty, too long, not UTF-8, or has control
// characters; the message does not repeat the text.
Result<std::string> normalise_ref(std::string_view text);

}  // namespace pledger::notes
