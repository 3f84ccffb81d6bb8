// What ICU knows of the world's words. All of these take one folded word.
#pragma once

#include <string>

namespace pledger::sheets {

// In the few languages that most files are in. It is quick to load.
bool is_a_month_or_day(const std::string& word);
bool is_a_month_anywhere(const std::string& word);

// Whether it begins like any language's word for a thousand or more, as "tuhansina" does.
bool may_be_a_multiple(const std::string& word);

// In English or in the language of its own country. Any language's word for a currency counts too.
bool is_in_a_currencys_name(const std::string& word);
// The last word of its English name, as "euros" and "yen" are.
bool is_a_foreign_currency(const std::string& word);
// This one takes capitals, and is false for USD.
bool is_a_foreign_code(const std::string& word);

}  // namespace pledger::sheets
