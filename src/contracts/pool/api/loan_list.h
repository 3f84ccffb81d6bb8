// A list of loans, as JSON or as CSV. It may have a million, so it builds no JSON objects.
#pragma once

#include "contracts/pool/wallet/loans/loan.h"
#include "service/api/download.h"

namespace pledger::service {

// A loan as a report shows it.
struct ShownLoan {
  const pool::Loan& loan;
  pool::LoanStanding standing;
  notes::Amount written_off;

  // Nothing if there was no such loan yet.
  static std::optional<ShownLoan> of(const pool::Loan& loan, const pool::Viewpoint& viewpoint);
};

// `member` is the other side's name.
nlohmann::json loan_json(const ShownLoan& shown, const std::string& member);

// As a Download.
class LoanList {
 public:
  LoanList(Call::Ptr call, bool is_csv);

  void add(const ShownLoan& shown, const std::string& member);
  size_t size() const { return size_; }
  // The JSON also gets the members of `rest`.
  void finish(const nlohmann::json& rest);

 private:
  Download download_;
  bool is_csv_;
  size_t size_ = 0;
  std::pair<std::string, std::string> named_;  // The last member's name, and its cell.
};

}  // namespace pledger::service
