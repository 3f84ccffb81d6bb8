// Works out which loans a credit pays. It never guesses: unless the payer's account, the invoices
// and the amounts all leave one reading, it says why a clerk must decide.
#pragma once

#include "contracts/pool/api/hub/paybacks.h"
#include "contracts/pool/wallet/loans/loan.h"
#include "service/api/member_names.h"

namespace pledger::hub {

// For one file's credits, in their order.
class Credits {
 public:
  // The credit's paybacks, or the reason for a clerk.
  using Reading = std::variant<std::vector<wallet::Request>, Error>;

  explicit Credits(Hub& hub);

  // The credit is booked, and in the pool's currency. It sets the entry's `borrower`. An error is
  // the wallet's, and says nothing of the credit.
  Result<Reading> read(BankEntry& entry);
  // The file lists this entry, so no other of its entries is the same wire.
  void note_listed(const std::string& entry) { listed_.insert(entry); }
  void note_coming(const wallet::Request& payback, bool is_entered);

 private:
  struct Named {
    pool::Loan loan;
    std::optional<notes::Amount> paid{};
    std::optional<std::string> rival{};  // An unknown invoice that the text names beside it.
  };
  struct Payback {
    std::string ref;
    std::optional<pool::Date> value_date;
    notes::Amount amount;
    bool is_entered = true;
  };

  // In these, an error's code may also be a reason for a clerk.
  Result<std::vector<wallet::Request>> paybacks_for(BankEntry& entry);
  Result<std::optional<pool::Loan>> loan_named(notes::MemberId borrower,
                                               const std::string& name) const;
  Result<std::vector<Named>> loans_named(notes::MemberId borrower,
                                         const iso20022::Movement& credit) const;
  Result<std::vector<Part>> split(std::span<const Named> named, notes::Amount amount,
                                  pool::Date day) const;
  std::vector<Payback> under_way_for(const pool::Loan& loan) const;
  Result<> check_is_no_repeat(const pool::Loan& loan, notes::Amount amount, pool::Date day) const;

  Hub& hub_;
  service::ComingLoans coming_;
  std::set<std::string> listed_;
  std::map<pool::Place, std::vector<Payback>> under_way_;  // Some may be in a seal by now.
};

}  // namespace pledger::hub
