// Telling the numbers that date a text from those that name a document. Words here are folded.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace pledger::sheets {

// The text's words, folded, without the brackets and stops around them.
std::vector<std::string> terms_in(std::string_view text);

bool is_month(const std::string& word);
bool is_year(const std::string& word);
// Such as "2027-03-02" or "2/3/27".
bool is_date(const std::string& word);
// Any of those, a time, a period such as "q1", or a number that is small enough for a day.
bool is_of_time(const std::string& word);

// "INV-7" and "Total 4417" have one, but "Total March 2027" has none.
bool has_document_number(std::string_view text);

}  // namespace pledger::sheets
