// Works out which loans a credit pays. Only what is fully explained is booked unasked. It must come
// from a borrower's account and name that borrower's invoices. Then its stated amounts add up, or
// it is just what those loans owe, or it names one loan and no other number. Otherwise this says
// why a clerk must decide.
#pragma once

#include "contracts/pool/api/hub/other_paybacks.h"
#include "contracts/pool/wallet/loans/loan.h"
#include "service/api/member_names.h"

namespace pledger::hub {

// For one file's credits, in the order of their value dates.
class Credits {
 public:
  // The credit's paybacks, or the reason for a clerk.
  using Reading = std::variant<std::vector<wallet::Request>, Error>;

  explicit Credits(Hub& hub);

  // Does a slice of what must come before `read`, and gives whether there was any.
  Result<bool> prepare_for(const iso20022::ListedMovement& credit);
  // The credit is booked, and in the pool's currency. It sets the entry's `borrower`. An error is
  // the wallet's, and says nothing of the credit.
  Result<Reading> read(BankEntry& entry, const iso20022::ListedMovement& credit);
  void note_coming(const wallet::Request& payback, bool is_entered);

 private:
  struct Named {
    pool::Loan loan;
    std::optional<notes::Amount> paid{};
  };
  struct Naming {
    std::vector<Named> loans;
    std::optional<std::string> stray{};  // As in NamesInText.
  };
  struct Sums {
    notes::Amount arrived;
    notes::Amount sent;  // The same, unless the file states more.
  };
  struct Payback {
    std::string ref;
    notes::Amount amount;
    bool is_entered = true;
  };

  // In these, an error's code may also be a reason for a clerk.
  Result<std::vector<wallet::Request>> paybacks_for(BankEntry& entry,
                                                    const iso20022::ListedMovement& credit);
  std::vector<std::pair<std::string, notes::MemberId>> payers_of(
      const iso20022::ListedMovement& credit) const;
  Result<std::optional<pool::Loan>> loan_named(notes::MemberId borrower,
                                               const std::string& name) const;
  Result<Naming> loans_named(notes::MemberId borrower,
                             const iso20022::ListedMovement& credit) const;
  Result<std::vector<Part>> split(const Naming& naming, Sums sums, pool::Date day) const;
  std::vector<Payback> under_way_for(const pool::Loan& loan) const;
  Result<> check_is_not_the_payout(const pool::Loan& loan, Sums sums, notes::Amount owed,
                                   pool::Date day) const;

  Hub& hub_;
  service::ComingLoans coming_;
  std::optional<OtherPaybacks> others_;
  std::map<pool::Place, std::vector<Payback>> under_way_;  // Some may be in a seal by now.
};

}  // namespace pledger::hub
