#include "contracts/pool/api/hub/accounts.h"

namespace pledger::hub {
namespace {

constexpr std::string_view kAccountsTable = "hub_accounts.1";        // By the borrower's name.
constexpr std::string_view kPastsTable = "hub_account_proposals.1";  // Likewise.
constexpr size_t kMostRemembered = 100;  // After so many accounts, every proposal has a revision.

tl::unexpected<Error> not_proposed(const AccountChange& change) {
  return fail("not_awaiting_approval", "these are not the accounts that await approval for " +
                                           change.borrower + ": see the list of accounts");
}

}  // namespace

Result<> Accounts::load() {
  const auto pasts = store_.list_as<Past>(kPastsTable);
  PLEDGER_TRY(pasts);
  for (const Past& past : *pasts) pasts_[past.borrower] = past;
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

std::optional<uint32_t> Accounts::revision_of(const std::string& borrower) const {
  const auto past = pasts_.find(borrower);
  const auto found = all_.find(borrower);
  if (past == pasts_.end() || found == all_.end() || !found->second.proposal) return std::nullopt;
  const auto has_lookalike = [&](const Account& account) {
    return std::ranges::count(past->second.accounts, account.id(), &Account::id) > 1;
  };
  const bool is_unclear = past->second.accounts.size() >= kMostRemembered ||
                          std::ranges::any_of(found->second.proposal->accounts, has_lookalike);
  return is_unclear ? std::optional(past->second.proposals) : std::nullopt;
}

// Release 0.7 dated no proposal, so one of those lapses if its clerk's name was ever removed.
void Accounts::forget_lapsed() {
  if (std::exchange(entries_heeded_, trail_.count()) == trail_.count()) return;
  std::vector<Borrower> lapsed;
  for (const auto& [name, borrower] : all_) {
    const auto past = pasts_.find(name);
    const uint64_t proposed_ms = past != pasts_.end() ? past->second.last_proposed_ms : 0;
    if (borrower.proposal && trail_.was_removed_since(borrower.proposal->clerk, proposed_ms))
      lapsed.push_back(borrower);
  }
  for (Borrower& borrower : lapsed) {
    remember_accounts(borrower.name, borrower.proposal->accounts);
    borrower.proposal.reset();
    save(std::move(borrower));
  }
}

void Accounts::remember_accounts(const std::string& borrower, std::span<const Account> accounts) {
  Past& past = pasts_.try_emplace(borrower, Past{borrower}).first->second;
  for (const Account& account : accounts) {
    if (past.accounts.size() < kMostRemembered && std::ranges::count(past.accounts, account) == 0)
      past.accounts.push_back(account);
  }
  store_.put(kPastsTable, encode(borrower), encode(past));
}

// Its first proposer stays, or a repeat by the second clerk would let the first approve.
void Accounts::propose(const AccountChange& change, const std::string& clerk) {
  if (proposal_of(change) != nullptr) return;
  const auto found = all_.find(change.borrower);
  Borrower borrower = found != all_.end() ? found->second : Borrower{change.borrower};
  remember_accounts(borrower.name, borrower.accounts);
  if (borrower.proposal) remember_accounts(borrower.name, borrower.proposal->accounts);
  Past& past = pasts_.at(borrower.name);
  ++past.proposals;
  past.last_proposed_ms = trail_.date_entry_by(clerk);
  remember_accounts(borrower.name, change.accounts);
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
