#include "service/approvals/approvals.h"

#include "service/approvals/upgrade.h"

namespace pledger::service {
namespace {

constexpr const char* kThresholdTable = "approval_threshold.1";

const Bytes kOnlyRow = {0};

}  // namespace

Result<> Approvals::load() {
  PLEDGER_TRY(upgrade_approvals(loop_, wallet_, lifetime_));
  const auto threshold = wallet_.store().get_as<notes::Amount>(kThresholdTable, kOnlyRow);
  PLEDGER_TRY(threshold);
  threshold_ = *threshold;
  return {};
}

void Approvals::set_threshold(std::optional<notes::Amount> threshold) {
  threshold_ = threshold;
  if (threshold) {
    wallet_.store().put(kThresholdTable, kOnlyRow, encode(*threshold));
  } else {
    wallet_.store().erase(kThresholdTable, kOnlyRow);
  }
}

Result<> Approvals::remove_threshold(wallet::Storage& storage) {
  return storage.apply_and_sync({.tables = {{kThresholdTable, {{kOnlyRow, std::nullopt}}}}});
}

wallet::Order Approvals::order_for(const wallet::Request& request, const std::string& clerk,
                                   bool try_again) const {
  wallet::Order order = wallet::order_of(request, clerk);
  order.try_again = try_again;
  const size_t contract = wallet_.catalogue().index_of_contract(request.operation);
  order.needs_approval = needs_approval(wallet_.contracts()[contract]->stake(request), threshold_);
  return order;
}

Result<> Approvals::enter(const wallet::Request& request, const std::string& clerk, bool try_again,
                          Duration patience, Callback<const wallet::Answer&> done) {
  return wallet_.enter(order_for(request, clerk, try_again),
                       {.final = std::move(done), .patience = patience});
}

Result<> Approvals::enter_many(std::span<const wallet::Request> requests, const std::string& clerk,
                               wallet::FileId file, bool try_again) {
  std::vector<wallet::Order> orders;
  for (const wallet::Request& request : requests) {
    orders.push_back(order_for(request, clerk, try_again));
  }
  return wallet_.enter_file(std::move(orders), {}, {}, file);
}

Result<> Approvals::approve(std::span<const wallet::Request> requests, const Clerk& approver) {
  for (const wallet::Request& request : requests) {
    const auto clerk = clerk_of(request);
    PLEDGER_TRY(clerk);
    if (*clerk == approver.name) {
      return fail("own_request", "you entered this request, so another clerk must approve it");
    }
  }
  return wallet_.approve(requests, approver.name);
}

Result<> Approvals::reject(std::span<const wallet::Request> requests, const Clerk& clerk) {
  std::vector<wallet::Request> own;
  std::vector<wallet::Request> others;
  for (const wallet::Request& request : requests) {
    const auto entered_by = clerk_of(request);
    PLEDGER_TRY(entered_by);
    (*entered_by == clerk.name ? own : others).push_back(request);
  }
  if (!others.empty() && !clerk.may(Role::approve)) {
    return fail("forbidden", "only an approver may reject another clerk's request");
  }
  PLEDGER_TRY(wallet_.decline(own, wallet::Outcome::withdrawn, clerk.name));
  return wallet_.decline(others, wallet::Outcome::rejected, clerk.name);
}

Result<> Approvals::withdraw(std::span<const wallet::Request> requests, const Clerk& clerk) {
  for (const wallet::Request& request : requests) {
    const auto entered_by = clerk_of(request);
    PLEDGER_TRY(entered_by);
    if (*entered_by != clerk.name) {
      return fail("forbidden", "another clerk entered " + request.ref + ", so none is withdrawn");
    }
  }
  return wallet_.decline(requests, wallet::Outcome::withdrawn, clerk.name);
}

Result<std::string> Approvals::clerk_of(const wallet::Request& request) const {
  const auto found = find(name_of(request));
  PLEDGER_TRY(found);
  if (*found && (*found)->is_held && same_content((*found)->request, request)) {
    return (*found)->clerk;
  }
  return fail("not_awaiting_approval",
              "no such request awaits approval: it was decided or changed meanwhile");
}

}  // namespace pledger::service
