// Finding the references that a payer may have written in free text.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace pledger::hub {

// The words, and short runs of words, that could be an invoice's reference. A short number is one
// only if it is the whole text, or follows a word such as "invoice", since "part 1" names none.
std::vector<std::string> possible_refs(const std::vector<std::string>& lines);

// One that a line has beside `ref`, and which differs from it only in its numbers.
std::optional<std::string> ref_like(const std::string& ref, const std::vector<std::string>& lines);

}  // namespace pledger::hub
