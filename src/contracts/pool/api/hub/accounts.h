// Where each borrower gets its money, and from where it pays back. Whoever could change that alone
// could steal, so one clerk proposes a change and another approves it. A proposal lapses with its
// clerk.
#pragma once

#include <map>

#include "iso20022/account.h"
#include "service/clerks/audit_trail.h"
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
  Accounts(wallet::Store& store, service::AuditTrail& trail) : store_(store), trail_(trail) {}
  Result<> load();

  const std::map<std::string, Borrower>& all() const { return all_; }
  const Account* payee_of(const std::string& borrower) const;
  // The borrowers that have the account which a statement gives in this way.
  std::vector<std::string> holders_of(const std::string& id, const std::string& bic,
                                      const std::string& routing) const;

  // The number of the borrower's proposal, if its IBANs and numbers alone do not say which one is
  // meant. That is so once one of them has been proposed with other particulars.
  std::optional<uint32_t> revision_of(const std::string& borrower) const;

  // Ends the proposals of removed clerks. Call it before any proposal is shown or decided.
  void forget_lapsed();
  // It replaces an earlier proposal. One that would change nothing only ends that.
  void propose(const AccountChange& change, const std::string& clerk);
  // These take all the changes or none, and pass over one that has had its effect. Errors are
  // `not_awaiting_approval` and `own_request`.
  Result<> approve(std::span<const AccountChange> changes, const std::string& approver);
  Result<> reject(std::span<const AccountChange> changes);

  // A restore may have lost a change, so every borrower's accounts await approval again.
  void doubt_all();

 private:
  // All that was ever proposed for a borrower.
  struct Past {
    std::string borrower;
    uint32_t proposals = 0;
    uint64_t last_proposed_ms = 0;  // As the audit trail dates it.
    std::vector<Account> accounts{};
  };

  void remember_accounts(const std::string& borrower, std::span<const Account> accounts);
  const Borrower::Proposal* proposal_of(const AccountChange& change) const;
  void save(Borrower borrower);
  void index(Borrower borrower);

  wallet::Store& store_;
  service::AuditTrail& trail_;
  std::optional<uint64_t> entries_heeded_;  // Of the trail.
  std::map<std::string, Borrower> all_;
  std::map<std::string, Past> pasts_;
  std::set<std::pair<std::string, std::string>> holders_;  // An account's id, and a borrower.
};

}  // namespace pledger::hub
