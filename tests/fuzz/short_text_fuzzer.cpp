// Dates, offsets, totals, and lists of rows and of answers, as clerks and files write them.
#include "base/check.h"
#include "contracts/pool/files/sheet.h"
#include "contracts/pool/rules/date.h"
#include "sheets/dates.h"
#include "sheets/options.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const std::string_view text = as_text({data, size});
  if (const auto date = pool::parse_date(text)) PLEDGER_CHECK(to_string(*date) == text);
  if (const auto offset = pool::parse_utc_offset(text)) {
    PLEDGER_CHECK(std::abs(offset->minutes) <= pool::UtcOffset::kMostMinutes);
    PLEDGER_CHECK(pool::parse_utc_offset(to_string(*offset)).value() == *offset);
  }
  for (const bool is_serial : {false, true}) {
    for (const std::string& day : sheets::readings_of_date(text, is_serial)) {
      const bool is_in_calendar = day >= "1970" && day <= to_string(pool::kLastDate);
      PLEDGER_CHECK(pool::parse_date(day).has_value() == is_in_calendar);
    }
  }
  for (const auto& [first, last] : sheets::parse_rows(text).value_or(sheets::RowRanges{}))
    PLEDGER_CHECK(first <= last);
  std::ignore = sheets::parse_answers(text);
  std::ignore = sheets::parse_total(text);
  return 0;
}
