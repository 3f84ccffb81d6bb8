// Proposing the columns of a layout whose headings do not settle them. A guess is only ever put to
// a clerk.
#pragma once

#include "sheets/doubts.h"

namespace pledger::sheets {

// Completes the layout if it can, and raises a doubt for whatever it chose. Returns whether it did.
Result<bool> guess_columns(const Records& records, std::span<const Profile> profiles,
                           Layout& layout, Doubts& doubts);

}  // namespace pledger::sheets
