// The words that the reader can account for. It asks about all others, so a word that is missing
// here costs a clerk one question.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace pledger::sheets {

// Its folded words, but for dates, dollars and the words that any list of requests may have. Other
// currencies' signs and powers of ten count as words.
std::vector<std::string> unknown_words_in(std::string_view text);
// The same without the names in a title such as "Alder Ltd" or "Prepared by Ann".
std::vector<std::string> unknown_words_in_title(std::string_view title);
// The known words that tell one title from another, as those of "Open Bills" and "In USD" do.
std::vector<std::string> telling_words_in(std::string_view title);

// Its numbers, but for dates, times and years.
std::vector<std::string> figures_in(std::string_view text);
std::string without_addresses(std::string_view text);

// Folded, with one mark for any number and one for any month, so that it is the same next month.
std::string pattern_of(std::string_view text);

// These are for folded text.
bool is_dollars(const std::string& cell);
bool is_a_date(const std::string& cell);
bool is_an_address(const std::string& cell);
// Reports fill an unused cell with a dash.
bool is_a_filler(const std::string& cell);

// Whether the whole cell is a name with a legal form.
bool is_a_firm(std::string_view cell);

// Whether the whole cell is another currency's sign, or its code in capitals.
bool is_other_currency(std::string_view cell);

// What a heading says of a column that is not read.
enum class Headed : uint8_t {
  unknown,
  names,
  remarks,
  kinds,  // Such as a type, a status or a currency, whose every value matters.
  units,  // Its numbers are quantities, but for the powers of ten.
  marks,  // Such as "Reversed on", where it matters whether a row has any value.
};
Headed what_heading_says(const std::string& key);

// Names and remarks are free text, which nobody could confirm. These say that one is worth a
// question all the same. They know few wordings, and nothing is refused by them alone.
bool may_name_a_multiple(std::string_view text);  // Such as thousands, or cents.
bool says_a_multiple_of_dollars(
    const std::string& folded);               // Quick, and sure enough for free text.
bool may_name_a_unit(std::string_view text);  // Also if it may name a currency.
bool may_give_a_unit(std::string_view text);  // Also if it speaks of amounts in unknown words.
bool may_be_a_total(const std::string& folded);
bool may_unmake_a_row(const std::string& folded);  // Also if it may cancel the row.

}  // namespace pledger::sheets
