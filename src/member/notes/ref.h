// A ref is a clerk's own name for a request, such as an invoice number.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace pledger::notes {

inline constexpr size_t kMaxRefBytes = 64;

// The one spelling of all that differ only in case, width or surrounding spaces: upper case, in
// Unicode's NFKC. Fails with `bad_ref` on text that is empty, too long, not UTF-8, or has control
// characters; the message does not repeat the text. The result is the ref's identity on the
// ledger, and is the same under every version of ICU.
Result<std::string> normalise_ref(std::string_view text);

// A normalised ref without the guard that keeps a spreadsheet from changing it, as in ="007" and
// '007, and with a hyphen for each dash that looks like one. The result is normalised too.
// Refs with the same plain form name the same request, but the ledger may hold one that is not
// plain, so this is a rule for entering requests and no part of their identity.
std::string plain_ref(std::string ref);

// What is left of a normalised ref's plain form without its spaces and punctuation.
std::string letters_and_digits(std::string ref);

}  // namespace pledger::notes
