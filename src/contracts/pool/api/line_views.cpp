#include "contracts/pool/api/line_views.h"

#include "contracts/pool/rules/details_json.h"

namespace pledger::service {

// A line is below zero by what its lender has borrowed on the other line, or has paid back too
// much. That is shown apart, as `set_off`, so that it does not lower the total of what others owe.
LineAmounts::LineAmounts(const pool::CreditLine& line, uint64_t unix_time_ms) {
  const notes::Amount set_off = std::max(notes::Amount{}, -line.paid_out);
  const bool has_expired = line.terms && line.terms->has_expired(unix_time_ms);
  amounts_ = {line.limit,
              line.opening,
              line.paid_out + set_off,
              set_off,
              line.awaiting,
              line.cut,
              has_expired ? notes::Amount{} : line.available(),
              line.written_off,
              line.exposure(),
              line.reversing,
              line.credit.value};
}

void LineAmounts::operator+=(const LineAmounts& other) {
  std::ranges::transform(amounts_, other.amounts_, amounts_.begin(), std::plus());
}

nlohmann::json LineAmounts::view(bool is_lent) const {
  nlohmann::json view;
  for (size_t index = 0; index < kNames.size(); ++index) {
    view[kNames.at(index)] = to_string(amounts_.at(index));
  }
  for (const char* rare : {"reversing", "credit"}) {
    if (view[rare] == "0.00") view.erase(rare);
  }
  if (!is_lent) {
    view.erase("written_off");
    view.erase("exposure");
  }
  return view;
}

nlohmann::json line_json(const pool::CreditLine& line, bool is_lent, uint64_t unix_time_ms) {
  nlohmann::json view = LineAmounts(line, unix_time_ms).view(is_lent);
  view["stopped"] = line.is_stopped;
  if (line.terms) {
    view["terms"] = terms_json(*line.terms);
    view["expired"] = line.terms->has_expired(unix_time_ms);
  }
  return view;
}

}  // namespace pledger::service
