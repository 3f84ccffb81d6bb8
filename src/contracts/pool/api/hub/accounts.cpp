#include "contracts/pool/api/hub/accounts.h"

namespace pledger::hub {
namespace {

constexpr std::string_view kAccountsTable = "hub_accounts.1";  // By the borrower's name.

tl::unexpected<Error> not_proposed(const AccountChange& change) {
  return fail("not_awaiting_approval", "these are not the accounts that await approval for " +
                                           change.borrower + ": see the list of accounts");
}

}  // namespace

Result<> Accounts::load() {
  return store_.list_as<Borrower>(kAccountsTable).map([this](std::vector<Borrower>&& saved) {
    for (Borrower& borrower : saved) index(std::move(borrower));
  });
}

const Account* Accounts::payee_of(const std::string& borrower) const {
  const auto found = all_.find(borrower);
  return found == all_.end() || found->second.accounts.empty() ? nullptr
                                                               : &found->second.accounts.front();
}

std::vector<std::string> Accounts::holders_of(const std::string& id, const std::string& bic,
                                              const std::string& routing) const {
  std::vector<std::string> names;
  for (auto next = holders_.lower_bound({id, ""}); next != holders_.end() && next->first == id;
       ++next) {
    const auto is_meant = [&](const Account& account) {
      return is_account(account, id, bic, routing);
    };
    if (std::ranges::any_of(all_.at(next->second).accounts, is_meant))
      names.push_back(next->second);
  }
  return names;
}

// Its first proposer stays, or a repeat by the second clerk would let the first approve.
void Accounts::propose(const AccountChange& change, const std::string& clerk) {
  if (proposal_of(change) != nullptr) return;
  const auto found = all_.find(change.borrower);
  Borrower borrower = found != all_.end() ? found->second : Borrower{change.borrower};
  borrower.proposal.reset();
  if (borrower.accounts != change.accounts) borrower.proposal = {change.accounts, clerk};
  save(std::move(borrower));
}

Result<> Accounts::approve(std::span<const AccountChange> changes, const std::string& approver) {
  for (const AccountChange& change : changes) {
    const Borrower::Proposal* proposal = proposal_of(change);
    const auto found = all_.find(change.borrower);
    const bool holds =
        found == all_.end() ? change.accounts.empty() : found->second.accounts == change.accounts;
    if (proposal == nullptr && !holds) return not_proposed(change);
    if (proposal != nullptr && proposal->clerk == approver) {
      return fail("own_request", "you proposed the accounts of " + change.borrower +
                                     ", so another clerk must approve them");
    }
  }
  for (const AccountChange& change : changes) {
    if (const Borrower::Proposal* proposal = proposal_of(change))
      save({change.borrower, change.accounts, proposal->clerk, approver});
  }
  return {};
}

Result<> Accounts::reject(std::span<const AccountChange> changes) {
  for (const AccountChange& change : changes) {
    const auto found = all_.find(change.borrower);
    if (found == all_.end() || proposal_of(change) != nullptr) continue;
    if (found->second.proposal || found->second.accounts == change.accounts)
      return not_proposed(change);
  }
  for (const AccountChange& change : changes) {
    if (proposal_of(change) == nullptr) continue;
    Borrower borrower = all_.at(change.borrower);
    borrower.proposal.reset();
    save(std::move(borrower));
  }
  return {};
}

void Accounts::doubt_all() {
  for (const auto& [name, borrower] : std::map(all_)) {
    if (!borrower.accounts.empty())
      save({.name = name, .proposal = Borrower::Proposal{borrower.accounts, kRestored}});
  }
}

const Borrower::Proposal* Accounts::proposal_of(const AccountChange& change) const {
  const auto found = all_.find(change.borrower);
  if (found == all_.end()) return nullptr;
  const std::optional<Borrower::Proposal>& proposal = found->second.proposal;
  return proposal && proposal->accounts == change.accounts ? &*proposal : nullptr;
}

void Accounts::save(Borrower borrower) {
  if (const auto before = all_.extract(borrower.name)) {
    for (const Account& account : before.mapped().accounts)
      holders_.erase({account.id(), borrower.name});
  }
  if (borrower.accounts.empty() && !borrower.proposal)
    return store_.erase(kAccountsTable, encode(borrower.name));
  store_.put(kAccountsTable, encode(borrower.name), encode(borrower));
  index(std::move(borrower));
}

void Accounts::index(Borrower borrower) {
  for (const Account& account : borrower.accounts) holders_.emplace(account.id(), borrower.name);
  Borrower& kept = all_[borrower.name];
  kept = std::move(borrower);
}

}  // namespace pledger::hub
