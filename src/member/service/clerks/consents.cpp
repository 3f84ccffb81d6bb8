#include "service/clerks/consents.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace pledger::service {
namespace {

// Administering counts, since an approver with a second such account could consent to itself.
constexpr std::array kPowers = {Role::enter, Role::approve, Role::administer, Role::settle};

bool has_power(const Clerk& clerk) {
  return std::ranges::any_of(kPowers, [&](Role role) { return clerk.may(role); });
}

bool has_new_credentials(const Clerk& before, const Clerk& after) {
  return after.password_hash != before.password_hash ||
         (after.token && after.token != before.token);
}

// Every change that gives a clerk something starts with these words.
std::string giving_to(const std::string& name) { return fmt::format("give {} ", name); }

// A clerk who can only view gets credentials with no consent, so the first power must name them.
std::string kept_credentials(const Clerk& before, const Clerk& after) {
  std::vector<std::string_view> kept;
  if (!after.password_hash.empty() && after.password_hash == before.password_hash) {
    kept.emplace_back("password");
  }
  if (after.token && after.token == before.token) kept.emplace_back("token");
  if (has_power(before) || kept.empty()) return "";
  return fmt::format(", keeping the {} that an administrator may hold", fmt::join(kept, " and "));
}

std::vector<std::string> gains(const Clerk& before, const Clerk& after, bool is_own_account) {
  std::vector<std::string> gains;
  for (const Role role : kPowers) {
    if (after.may(role) && !before.may(role)) {
      gains.push_back(fmt::format("the role {}", to_string(role)));
    }
  }
  if (is_own_account || !has_power(after)) return gains;
  if (after.password_hash != before.password_hash) gains.emplace_back("a new password");
  if (after.token && after.token != before.token) gains.emplace_back("a new token");
  return gains;
}

// A row is this, and since release 0.7 also the two warrants.
struct SavedAsked {
  std::string administrator;
  std::string change;
  int64_t at_ms = 0;
  bool has_consent = false;
  std::string declined_by;
};

struct SavedWithWarrants {
  SavedAsked asked;
  std::optional<Warrant> asker{};
  std::optional<Warrant> consent{};
};

const Error kNotAsked{"not_awaiting_approval", "nobody is asking for this"};

}  // namespace

Result<> Consents::require(const std::string& administrator, const std::string& change) {
  if (!has_approver_besides(administrator, administrator)) return {};
  note_change();
  const auto found = find(administrator, change);
  if (found == asked_.end()) {
    if (asked_.size() >= kMaxAsked) {
      std::erase_if(asked_, [](const Asked& one) { return !one.declined_by.empty(); });
    }
    if (asked_.size() >= kMaxAsked) {
      return fail("too_many_pending",
                  fmt::format("{} changes await a consent or its use: make those that have one, or "
                              "have an approver decline some",
                              kMaxAsked));
    }
    asked_.push_back(
        {administrator, change, loop_.now(), warrant_of(administrator, Role::administer)});
  } else if (found->consent) {
    asked_.erase(found);
    return {};
  } else if (const std::string approver = found->declined_by; !approver.empty()) {
    asked_.erase(found);
    return fail(
        "needs_consent",
        fmt::format("{} declined to let you {}: doing it again asks afresh", approver, change));
  }
  return fail("needs_consent",
              fmt::format("an approver must consent before you {}: it is now among their "
                          "approvals, so do it again once they have",
                          change));
}

Result<> Consents::require(const std::string& administrator, const Clerk& before,
                           const Clerk& after) {
  std::vector<std::string> changes;
  const bool is_own_account = after.name == administrator;
  if (const auto gained = gains(before, after, is_own_account); !gained.empty()) {
    changes.push_back(fmt::format("{}{}{}", giving_to(after.name), fmt::join(gained, " and "),
                                  is_own_account ? "" : kept_credentials(before, after)));
  } else if (has_new_credentials(before, after)) {
    // An approver who consents to a clerk's role means the person who holds the account then.
    note_change();
    std::erase_if(asked_,
                  [&](const Asked& one) { return one.change.starts_with(giving_to(after.name)); });
  }
  // With nobody left to ask, the administrator could then do anything.
  const bool ends_last_approver =
      before.name != administrator && before.can_act_as(Role::approve) &&
      !after.can_act_as(Role::approve) && !has_approver_besides(administrator, before.name);
  if (ends_last_approver) changes.push_back(fmt::format("stop {} from approving", before.name));
  if (changes.empty()) return {};
  Result<> allowed = require(administrator, fmt::to_string(fmt::join(changes, " and ")));
  if (!allowed && ends_last_approver) {
    allowed.error().message += fmt::format(
        ". {} is the only approver. If they cannot or will not consent, ask the wallet's operator "
        "to run `pledger wallet end-approvals`, or your host to run `pledger host end-approvals`",
        before.name);
  }
  return allowed;
}

Result<> Consents::give(const std::string& approver, const std::string& administrator,
                        const std::string& change) {
  const auto found = find(administrator, change);
  if (found == asked_.end() || !found->declined_by.empty()) return fail(kNotAsked);
  if (approver == administrator) {
    return fail("own_request", "you asked for this change, so another clerk must consent");
  }
  if (!found->consent) found->at = loop_.now();
  found->consent = warrant_of(approver, Role::approve);
  note_change();
  return {};
}

Result<> Consents::decline(const std::string& approver, const std::string& administrator,
                           const std::string& change) {
  const auto found = find(administrator, change);
  if (found == asked_.end()) return fail(kNotAsked);
  found->consent.reset();
  found->declined_by = approver;
  note_change();
  return {};
}

const std::deque<Consents::Asked>& Consents::asked() {
  forget_lapsed();
  return asked_;
}

void Consents::forget_lapsed() {
  const auto has_lapsed = [&](const std::optional<Warrant>& warrant) {
    if (!warrant || warrant->holds(staff_)) return false;
    note_change();
    return true;
  };
  std::erase_if(asked_, [&](const Asked& one) {
    return loop_.now() - one.at > kLifetime || has_lapsed(one.asker);
  });
  for (Asked& one : asked_) {
    if (has_lapsed(one.consent)) one.consent.reset();
  }
}

std::optional<Warrant> Consents::warrant_of(const std::string& name, Role role) const {
  const Clerk* clerk = staff_.find(name);
  return clerk != nullptr ? std::optional(Warrant::of(*clerk, role)) : std::nullopt;
}

std::deque<Consents::Asked>::iterator Consents::find(const std::string& administrator,
                                                     const std::string& change) {
  forget_lapsed();
  return std::ranges::find_if(asked_, [&](const Asked& one) {
    return one.administrator == administrator && one.change == change;
  });
}

bool Consents::has_approver_besides(const std::string& one, const std::string& other) const {
  if (has_outside_approvers_()) return true;
  return std::ranges::any_of(staff_.all(), [&](const auto& named) {
    return named.first != one && named.first != other && named.second.can_act_as(Role::approve);
  });
}

HandoverPart::Rows Consents::rows(const Calendar& calendar) {
  Rows rows;
  for (const Asked& one : asked_) {
    const SavedAsked saved{one.administrator, one.change, calendar.to_unix_ms(one.at),
                           one.consent.has_value(), one.declined_by};
    rows.emplace(wallet::ordered_key(rows.size()),
                 encode(SavedWithWarrants{saved, one.asker, one.consent}));
  }
  return rows;
}

Result<> Consents::take_row(ByteView, ByteView value, const Calendar& calendar) {
  // An earlier release did not save who had consented, so the approvers are asked again.
  const auto with_no_warrants = [&](const Error&) {
    return decode<SavedAsked>(value).map(
        [](const SavedAsked& saved) { return SavedWithWarrants{saved}; });
  };
  return decode<SavedWithWarrants>(value)
      .or_else(with_no_warrants)
      .map([&](const SavedWithWarrants& row) {
        const SavedAsked& saved = row.asked;
        asked_.push_back({saved.administrator, saved.change, calendar.to_instant(saved.at_ms),
                          row.asker, row.consent, saved.declined_by});
      });
}

}  // namespace pledger::service
