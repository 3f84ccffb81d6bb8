// Where each borrower gets its money, and from where it pays back. Whoever could change that alone
// could steal, so one clerk proposes a change and another approves it.
#pragma once

#include <map>

#include "iso20022/account.h"
#include "wallet/store/store.h"

namespace pledger::hub {

using iso20022::Account;

inline constexpr size_t kMostAccounts = 10;  // Of one borrower, or of the bank.

// Stands for the proposer of accounts that a restored store holds. No clerk can have this name.
inline constexpr const char* kRestored = "(restore)";

struct Borrower {
  struct Proposal {
    std::vector<Account> accounts;
    std::string clerk;
  };

  std::string name;                 // It outlasts a recovery and a new key, as its number may not.
  std::vector<Account> accounts{};  // Wires go to the first.
  std::string proposed_by{};
  std::string approved_by{};
  std::optional<Proposal> proposal{};
};

// All the accounts that a borrower is to have. Whoever decides on a change restates it.
struct AccountChange {
  std::string borrower;
  std::vector<Account> accounts;
};

class Accounts {
 public:
  explicit Accounts(wallet::Store& store) : store_(store) {}
  Result<> load();

  const std::map<std::string, Borrower>& all() const { return all_; }
  const Account* payee_of(const std::string& borrower) const;
  // The borrowers that have the account which a statement gives in this way.
  std::vector<std::string> holders_of(const std::string& id, const std::string& bic,
                                      const std::string& routing) const;

  // It replaces an earlier proposal. One that would change nothing only ends that.
  void propose(const AccountChange& change, const std::string& clerk);
  // These take all the changes or none, and pass over one that has had its effect. Errors are
  // `not_awaiting_approval` and `own_request`.
  Result<> approve(std::span<const AccountChange> changes, const std::string& approver);
  Result<> reject(std::span<const AccountChange> changes);

  // A restore may have lost a change, so every borrower's accounts await approval again.
  void doubt_all();

 private:
  const Borrower::Proposal* proposal_of(const AccountChange& change) const;
  void save(Borrower borrower);
  void index(Borrower borrower);

  wallet::Store& store_;
  std::map<std::string, Borrower> all_;
  std::set<std::pair<std::string, std::string>> holders_;  // An account's id, and a borrower.
};

}  // namespace pledger::hub
