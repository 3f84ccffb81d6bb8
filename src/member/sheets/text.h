// Turning a spreadsheet's bytes into text, and showing that text in messages.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::sheets {

struct Text {
  std::string utf8;
  std::string encoding;  // What the bytes were read as.
};

// An empty `encoding` is UTF-8.
Result<Text> decode_text(ByteView bytes, const std::string& encoding);

// Whether a reference looks like other characters whose bytes happened to be valid UTF-8.
bool may_not_be_utf8(std::string_view utf8);

// The form in which words are compared: any case, width and surrounding space are the same.
std::string fold(std::string_view utf8);

bool is_blank(std::string_view utf8);
bool has_digit(std::string_view utf8);

// Its runs of letters.
std::vector<std::string> words_in(const std::string& utf8);

// The form in which headings are compared: "Ref. No" and "ref_no" are the same.
std::string heading_key(std::string_view utf8);

// A cell as a message shows it: in quotes, shortened, and with control characters escaped.
std::string in_quotes(std::string_view utf8);

}  // namespace pledger::sheets
