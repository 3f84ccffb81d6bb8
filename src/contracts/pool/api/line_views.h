// How the API shows a line.
#pragma once

#include <nlohmann/json.hpp>

#include "contracts/pool/wallet/credit_line.h"

namespace pledger::service {

// What the API shows of a line, and adds up over a bank's lines.
class LineAmounts {
 public:
  LineAmounts() = default;
  LineAmounts(const pool::CreditLine& line, uint64_t unix_time_ms);

  void operator+=(const LineAmounts& other);
  nlohmann::json view(bool is_lent) const;

 private:
  static constexpr std::array kNames{"limit",    "opening_limit", "paid_out",  "set_off",
                                     "awaiting", "cut",           "available", "written_off",
                                     "exposure", "reversing",     "credit"};

  std::array<notes::Amount, kNames.size()> amounts_{};
};

nlohmann::json line_json(const pool::CreditLine& line, bool is_lent, uint64_t unix_time_ms);

// As it was before anything happened on it.
inline pool::CreditLine as_opened(const pool::CreditLine& line) {
  return {.limit = line.opening, .opening = line.opening};
}

}  // namespace pledger::service
