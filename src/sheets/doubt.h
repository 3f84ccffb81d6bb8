// Whether a guess at a file's encoding decides what is entered. A short file has too little text
// for its code page to be told for sure. A misread reference is another reference, and a misread
// "cancelled" says nothing.
#pragma once

#include <optional>

#include "sheets/lines.h"

namespace pledger::sheets {

// A reference that another code page would read differently, unless that code page would misread
// the operations too. For `lines` whose operations were all understood.
std::optional<std::string> ref_in_doubt(const std::vector<Line>& lines, const std::string& guess);

// Fails with `encoding_unclear` if, in another code page, words would refuse one of these lines.
Result<> check_no_words_are_hidden(ByteView file, char separator, size_t heading_row,
                                   const std::vector<Line>& lines, const ReadOptions& options);

}  // namespace pledger::sheets
