#pragma once

#include <string>

namespace pledger::notes {

// Whether two references differ, but only in spacing or punctuation. Those whose digits are grouped
// in two different ways, as 1-11 and 11-1 are, are not alike.
bool are_spelt_alike(const std::string& one, const std::string& other);

}  // namespace pledger::notes
