#include "service/approvals/approvals.h"

#include <fmt/format.h>

#include <set>

#include "wallet/upgrade/old_approvals.h"

namespace pledger::service {
namespace {

// With a threshold, no clerk alone can enter a large request. There is none by default, since a new
// wallet has one clerk. Set it once there is an approver. See journal/clerks-service.md.
constexpr const char* kThresholdTable = "approval_threshold.1";
constexpr const char* kWithdrawnFilesTable = "withdrawn_files.1";  // Who withdrew each.

const Bytes kOnlyRow = {0};

}  // namespace

Result<> Approvals::load() {
  PLEDGER_TRY(wallet::upgrade_approvals(loop_, wallet_, lifetime_));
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
  apply_rules(order);
  return order;
}

void Approvals::apply_rules(wallet::Order& order) const {
  const std::optional<uint64_t> dated = dater_(order.operation, order.clerk);
  if (!order.entered_ms) order.entered_ms = dated;
  order.needs_approval |= is_needed_for(order.request());
}

bool Approvals::is_needed_for(const wallet::Request& request) const {
  const size_t contract = wallet_.catalogue().index_of_contract(request.operation);
  return needs_approval(wallet_.contracts()[contract]->stake(request), threshold_);
}

Result<> Approvals::enter(const wallet::Request& request, const std::string& clerk, bool try_again,
                          Duration patience, Callback<const wallet::Answer&> done, bool is_pair) {
  wallet::Order order = order_for(request, clerk, try_again);
  order.is_pair = is_pair;
  return wallet_.enter(std::move(order), {.final = std::move(done), .patience = patience});
}

Result<> Approvals::enter_parts_of(notes::Amount whole, std::span<const wallet::Request> parts,
                                   const std::string& clerk) {
  std::vector<wallet::Order> orders;
  for (const wallet::Request& part : parts) {
    orders.push_back(order_for(part, clerk, false));
    orders.back().needs_approval |= needs_approval(whole, threshold_);
  }
  if (orders.size() > 1) PLEDGER_TRY(wallet_.check_room_for(orders));
  for (wallet::Order& order : orders)
    PLEDGER_TRY(wallet_.enter(std::move(order), {.patience = Duration{}}));
  return {};
}

Result<> Approvals::check_room_for(std::span<const wallet::Request> requests,
                                   const std::string& clerk,
                                   const std::vector<bool>& try_again) const {
  std::vector<wallet::Order> orders;
  orders.reserve(requests.size());
  for (const wallet::Request& request : requests) {
    orders.push_back(order_for(request, clerk, try_again.at(orders.size())));
  }
  return wallet_.check_room_for(std::move(orders));
}

Result<> Approvals::enter_many(std::vector<wallet::Order> orders, wallet::FileId file) {
  for (wallet::Order& order : orders) apply_rules(order);
  const auto withdrawer = wallet_.store().get_as<std::string>(kWithdrawnFilesTable, encode(file));
  PLEDGER_TRY(withdrawer);
  return *withdrawer ? enter_withdrawn(std::move(orders), file, **withdrawer)
                     : wallet_.enter_file(std::move(orders), {}, {}, file);
}

void Approvals::withdraw_rest_of(wallet::FileId file, const std::string& administrator) {
  wallet_.store().put(kWithdrawnFilesTable, encode(file), encode(administrator));
}

// Each row is held and declined in one task. One that repeats another request leaves that alone.
Result<> Approvals::enter_withdrawn(std::vector<wallet::Order> orders, wallet::FileId file,
                                    const std::string& administrator) {
  if (!wallet_.ready()) return fail("catching_up", "the wallet has yet to catch up");
  for (wallet::Order& order : orders) order.needs_approval = true;
  const wallet::RecordsByTicket& held = wallet_.held();
  const auto last = held.empty() ? std::nullopt : std::optional(held.rbegin()->first);
  PLEDGER_TRY(wallet_.enter_file(std::move(orders), {}, {}, file));
  std::vector<wallet::Request> rows;
  for (auto row = last ? held.upper_bound(*last) : held.begin(); row != held.end(); ++row) {
    rows.push_back(row->second->request());
  }
  return wallet_.decline(rows, wallet::Outcome::withdrawn, administrator);
}

Result<> Approvals::approve(std::span<const Restated> requests, const Clerk& approver) {
  const auto held = find_held(requests, approver);
  PLEDGER_TRY(held);
  if (held->may_be_own) {
    return fail("own_request", "you entered this request, so another clerk must approve it");
  }
  PLEDGER_TRY(check_covers_exactly(requests, held->others));
  return wallet_.approve(held->others, approver.name);
}

Result<> Approvals::check_covers_exactly(std::span<const Restated> restated,
                                         std::span<const wallet::Request> held) const {
  const auto is_instead = [](const wallet::Request& request, std::string_view operation) {
    return fail("not_awaiting_approval",
                fmt::format("what awaits approval under {} is a `{}`; see the list of approvals",
                            request.ref, operation));
  };
  const wallet::Catalogue& catalogue = wallet_.catalogue();
  std::set<wallet::RecordView> named;
  for (size_t index = 0; index < held.size(); ++index) {
    const wallet::Request& request = held[index];
    const wallet::RecordView record = wallet_.find_unsealed(request.operation, request.ref);
    named.insert(record);
    if (!restated[index].is_pair) continue;
    if (const wallet::RecordView first = record->first.lock()) {
      named.insert(first);
    } else if (!record->saved.round_of_first) {
      return is_instead(request, catalogue.name_of(request.operation));
    }
  }
  for (const wallet::RecordView& half : named) {
    const wallet::RecordView other = half->second ? half->second : half->first.lock();
    if (!other || named.contains(other)) continue;
    const wallet::Request& second = (half->second ? other : half)->request();
    return is_instead(second, catalogue.name_of_pair(second.operation));
  }
  return {};
}

Result<> Approvals::reject(std::span<const Restated> requests, const Clerk& clerk) {
  const auto held = find_held(requests, clerk);
  PLEDGER_TRY(held);
  if (!held->others.empty() && !clerk.may(Role::approve)) {
    return fail("forbidden", "only an approver may reject another clerk's request");
  }
  // All are known to be held, so the second step fails only if the first does.
  PLEDGER_TRY(wallet_.decline(held->own, wallet::Outcome::withdrawn, clerk.name));
  return wallet_.decline(held->others, wallet::Outcome::rejected, clerk.name);
}

Result<> Approvals::withdraw(std::span<const Restated> requests, const Clerk& clerk) {
  const auto held = find_held(requests, clerk);
  PLEDGER_TRY(held);
  if (!held->others.empty()) {
    return fail("forbidden",
                "another clerk entered " + held->others.front().ref + ", so none is withdrawn");
  }
  return wallet_.decline(held->own, wallet::Outcome::withdrawn, clerk.name);
}

Result<Approvals::Held> Approvals::find_held(std::span<const Restated> restated,
                                             const Clerk& clerk) const {
  Held held;
  for (const auto& [request, is_pair] : restated) {
    const auto found = find(name_of(request));
    PLEDGER_TRY(found);
    if (!*found || !(*found)->is_held) {
      return fail("not_awaiting_approval",
                  "no such request awaits approval: it was decided or changed meanwhile");
    }
    if (!same_content((*found)->request, request)) {
      return fail("not_awaiting_approval",
                  "what awaits approval under this reference has another amount or counterparty, "
                  "or other details; see the list of approvals");
    }
    const RequestState& state = **found;
    const bool has_name = state.clerk == clerk.name;
    const bool is_own = has_name && !trail_.was_removed_since(state.clerk, state.entered_ms);
    held.may_be_own |= has_name || staff_.is_one_person(state.clerk, clerk.name);
    (is_own ? held.own : held.others).push_back(state.request);
  }
  return held;
}

}  // namespace pledger::service
