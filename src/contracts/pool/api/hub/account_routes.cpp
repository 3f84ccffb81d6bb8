#include "contracts/pool/api/hub/views.h"
#include "service/api/member_names.h"

namespace pledger::hub {
namespace {

using service::Role;

constexpr std::array<std::pair<const char*, std::string Account::*>, 7> kAccountFields{
    {{"holder", &Account::holder},
     {"iban", &Account::iban},
     {"number", &Account::number},
     {"bic", &Account::bic},
     {"routing", &Account::routing},
     {"town", &Account::town},
     {"country", &Account::country}}};

json borrower_json(const Borrower& borrower, std::optional<uint32_t> revision) {
  json view{{"member", borrower.name},
            {"accounts", accounts_json(borrower.accounts)},
            {"proposed_by", text_or_null(borrower.proposed_by)},
            {"approved_by", text_or_null(borrower.approved_by)},
            {"proposal", nullptr}};
  if (const auto& proposal = borrower.proposal)
    view["proposal"] = {{"accounts", accounts_json(proposal->accounts)}, {"by", proposal->clerk}};
  if (revision) view["proposal"]["revision"] = *revision;
  return view;
}

Result<std::string> name_of_member(const Hub& hub, service::MemberNames& names,
                                   const std::string& typed) {
  const wallet::Follower& follower = hub.context.wallet.follower();
  const auto member = names.find(typed);
  PLEDGER_TRY(member);
  if (*member == follower.self()->id)
    return fail("bad_counterparty", "the bank's own accounts are among its hub's settings");
  return follower.head()->registry().members().at(*member).name;
}

Result<std::vector<AccountChange>> read_changes(Hub& hub, const Call& call) {
  PLEDGER_TRY(hub.check_is_a_banks());
  hub.accounts.forget_lapsed();
  Input body = body_of(call);
  std::vector<Input> stated = body.objects("changes", kMostAtOnce);
  PLEDGER_TRY(body.check());
  if (stated.empty()) return fail("bad_request", "`changes` lists from 1 to 1,000 borrowers");
  service::MemberNames names(hub.context.wallet.follower().head()->registry());
  std::vector<AccountChange> changes;
  std::set<std::string> named;
  for (Input& one : stated) {
    const std::string typed = one.text("member");
    auto accounts = read_accounts(one);
    const auto name = name_of_member(hub, names, typed);
    if (!accounts && name) accounts.error().message.insert(0, *name + ": ");
    PLEDGER_TRY(accounts);
    PLEDGER_TRY(name);
    if (!named.insert(*name).second)
      return fail("bad_request", "`changes` has " + *name + " twice");
    changes.push_back({*name, std::move(*accounts)});
  }
  return changes;
}

json borrowers_after(const Hub& hub, std::span<const AccountChange> changes) {
  json views = json::array();
  for (const AccountChange& change : changes) {
    const auto found = hub.accounts.all().find(change.borrower);
    views.push_back(
        borrower_json(found != hub.accounts.all().end() ? found->second : Borrower{change.borrower},
                      hub.accounts.revision_of(change.borrower)));
  }
  return {{"borrowers", std::move(views)}};
}

Result<> list_accounts(Hub& hub, const Call::Ptr& call) {
  Input query = query_of(*call);
  const std::optional<std::string> typed = query.optional_text("member");
  const std::optional<std::string> status = query.optional_text("status");
  PLEDGER_TRY(query.check());
  if (status && status != "proposed") return fail("bad_request", "`status` can only be proposed");
  service::MemberNames names(hub.context.wallet.follower().head()->registry());
  const Result<std::string> only = typed ? name_of_member(hub, names, *typed) : "";
  PLEDGER_TRY(only);
  hub.accounts.forget_lapsed();
  std::vector<std::pair<Borrower, std::optional<uint32_t>>> found;
  for (const auto& [name, borrower] : hub.accounts.all()) {
    if ((!typed || name == *only) && (!status || borrower.proposal))
      found.emplace_back(borrower, hub.accounts.revision_of(name));
  }
  const size_t count = found.size();
  hub.context.reply_with_list(
      call, "borrowers", count,
      [found = std::move(found)](size_t index) { return std::apply(borrower_json, found[index]); },
      json::object());
  return {};
}

Result<> propose_accounts(Hub& hub, const Call::Ptr& call) {
  return read_changes(hub, *call).map([&](const std::vector<AccountChange>& changes) {
    for (const AccountChange& change : changes) hub.accounts.propose(change, call->clerk.name);
    hub.context.reply_when_durable(call, borrowers_after(hub, changes));
  });
}

Result<> approve_accounts(Hub& hub, const Call::Ptr& call) {
  const auto changes = read_changes(hub, *call);
  PLEDGER_TRY(changes);
  std::vector<std::string> actions;
  for (const AccountChange& change : *changes) {
    const auto found = hub.accounts.all().find(change.borrower);
    if (found == hub.accounts.all().end() || !found->second.proposal ||
        found->second.accounts == change.accounts) {
      continue;
    }
    actions.push_back(
        fmt::format("{} as {} proposed", change.borrower, found->second.proposal->clerk));
  }
  PLEDGER_TRY(hub.accounts.approve(*changes, call->clerk.name));
  json after = borrowers_after(hub, *changes);
  actions.empty() ? hub.context.reply_when_recorded(call, std::move(after))
                  : hub.context.reply_to_change_of_access(
                        call, fmt::format("approved the accounts of {}", fmt::join(actions, ", ")),
                        std::move(after));
  return {};
}

Result<> reject_accounts(Hub& hub, const Call::Ptr& call) {
  const auto changes = read_changes(hub, *call);
  PLEDGER_TRY(changes);
  PLEDGER_TRY(hub.accounts.reject(*changes));
  hub.context.reply_when_durable(call, borrowers_after(hub, *changes));
  return {};
}

}  // namespace

Result<std::vector<Account>> read_accounts(Input& input) {
  const bool is_given = input.has("accounts");
  std::vector<Input> stated = input.objects("accounts", kMostAccounts, /*least=*/0);
  PLEDGER_TRY(input.check());
  if (!is_given) return fail("bad_request", "`accounts` is missing");
  std::vector<Account> accounts;
  for (Input& one : stated) {
    Account typed;
    for (const auto& [name, field] : kAccountFields)
      typed.*field = one.optional_text(name).value_or("");
    PLEDGER_TRY(one.check());
    PLEDGER_TRY(check_account(typed).map([&](Account&& checked) { accounts.push_back(checked); }));
  }
  return accounts;
}

json account_json(const Account& account) {
  json view = json::object();
  for (const auto& [name, field] : kAccountFields) {
    if (!(account.*field).empty()) view[name] = account.*field;
  }
  return view;
}

json accounts_json(std::span<const Account> accounts) {
  json views = json::array();
  for (const Account& account : accounts) views.push_back(account_json(account));
  return views;
}

service::Routes account_routes() {
  using service::repeatable;
  return {service::with_query({"GET", "/v1/accounts", Role::view, with_hub<list_accounts>}),
          repeatable({"POST", "/v1/accounts/propose", Role::enter, with_hub<propose_accounts>}),
          repeatable({"POST", "/v1/accounts/approve", Role::approve, with_hub<approve_accounts>}),
          repeatable({"POST", "/v1/accounts/reject", Role::approve, with_hub<reject_accounts>})};
}

}  // namespace pledger::hub
