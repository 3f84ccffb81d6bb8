// Who is in a draft, in a form that people can read, and can hold against what each told them. A
// drafter could otherwise put a key of its own under another's name.
#pragma once

#include "consortium/founding.h"

namespace pledger::consortium {

// A line for each member and validator: its fingerprint, its role and its name. The validators are
// in the charter's order, which the lists of their addresses must follow.
std::vector<std::string> list_of(const Founding& founding);

// Fails with `bad_founding`, naming the differences, unless `list` has just those lines, in any
// order. It may have blank lines and comments that begin with #, and fingerprints and roles may be
// in either case.
Result<> check_against_list(const Founding& founding, std::string_view list);

}  // namespace pledger::consortium
