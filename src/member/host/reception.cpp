#include "host/reception.h"

#include <absl/strings/numbers.h>

#include "service/api/watched_channel.h"

namespace pledger::host {
namespace {

tl::unexpected<Error> too_many_calls() {
  return fail("busy", "too many calls to this wallet: try again in a moment");
}

bool needs_clerk(const service::Route& route) {
  return !std::holds_alternative<service::Anyone>(route.need);
}

// The browsers that have signed in under one name count together, and others by their address.
std::string source_of(const Account& account, const net::HttpRequest& head) {
  return service::Authenticator::alias_in(head, account.seed).value_or(head.client_host);
}

Result<service::Slots::Slot> take_strangers_slot(Account& account, const std::string& source) {
  const std::scoped_lock lock(account.mutex);
  return account.open_strangers_calls.take(source);
}

}  // namespace

Result<> Reception::screen(Account& account, const net::HttpRequest& head) {
  const service::Route& route = *router_.route_of(head);
  std::unique_lock lock(account.mutex);
  bool may_be_clerk = needs_clerk(route);
  if (account.authenticator != nullptr) {
    const Result<bool> is_clerk = account.authenticator->screen(route, head);
    PLEDGER_TRY(is_clerk);
    may_be_clerk = *is_clerk;
  } else if (needs_clerk(route) && !net::find_header(head.headers, "Authorization") &&
             !net::find_header(head.headers, "Cookie")) {
    return fail("not_signed_in", "sign in, or send a valid token as `Authorization: Bearer TOKEN`");
  } else {
    PLEDGER_TRY(check_may_wake(account, head));
  }
  relay::Allowance& allowance =
      may_be_clerk ? account.calls : account.strangers_calls.of(source_of(account, head), now());
  if (!allowance.has_room(now())) {
    ++account.meter.calls_limited;
    return too_many_calls();
  }
  allowance.use(now());
  ++account.meter.calls;
  return {};
}

Result<> Reception::check_may_wake(const Account& account, const net::HttpRequest& head) {
  const std::scoped_lock lock(mutex_);
  if (!vain_wakes_.of(source_of(account, head), now()).has_room(now())) return too_many_calls();
  const size_t limit = router_.body_limit_of(head);
  size_t bytes = 0;
  const std::string length(net::find_header(head.headers, "Content-Length").value_or(""));
  if (!absl::SimpleAtoi(length, &bytes) || bytes > limit) bytes = limit;
  if (bytes <= service::kMaxJsonBytes) return {};
  premises_.host->visit(account.seat, [](const auto&) {});
  if (!unscreened_mib_.has_room(now()))
    return fail("catching_up", "the wallet is opening; try again in a moment");
  unscreened_mib_.use(now(), static_cast<double>(bytes) / 0x1p20);
  return {};
}

void Reception::on_woken_in_vain(const std::string& client) {
  const std::scoped_lock lock(mutex_);
  vain_wakes_.of(client, now()).use(now());
}

void Reception::handle(const Account::Ptr& account, net::HttpRequest request,
                       std::unique_ptr<service::Channel> channel) {
  const service::Route& route = *router_.route_of(request);
  const std::string source = source_of(*account, request);
  auto slot =
      needs_clerk(route) ? account->open_calls.take() : take_strangers_slot(*account, source);
  if (!slot) return service::Call({}, std::move(channel)).send_error(slot.error());
  auto room = account->open_mib.take(static_cast<long>(request.body.size() >> 20));
  if (!room) return service::Call({}, std::move(channel)).send_error(room.error());
  auto pass = [this, account, slots = std::pair(std::move(*slot), std::move(*room)),
               request = std::move(request),
               channel = std::move(channel)](const Result<Tenant*>& tenant) mutable {
    if (!tenant) return service::Call({}, std::move(channel)).send_error(tenant.error());
    pass_on(account, **tenant, std::move(slots), std::move(request), std::move(channel));
  };
  Tenant::visit(premises_, *account, std::move(pass));
}

void Reception::pass_on(const Account::Ptr& account, Tenant& tenant, HeldSlots slots,
                        net::HttpRequest request, std::unique_ptr<service::Channel> channel) {
  const service::Route& route = *router_.route_of(request);
  service::Authenticator& authenticator = tenant.service().context().authenticator;
  const bool is_clerk = needs_clerk(route) && authenticator.identify(request);
  // Only the answer shows whether a token of the identity provider's is a clerk's.
  const bool needs_check = authenticator.needs_check(route, request);
  const bool woke_by_stranger = tenant.take_first_call() && !is_clerk;
  const auto may_have_changed =
      std::make_shared<std::atomic<bool>>((is_clerk || needs_check) && route.method != "GET");
  // The change is counted at the call's end, so that a backup which began sooner misses it.
  const std::shared_ptr<void> until_answered(
      nullptr, [slots = std::move(slots), account, may_have_changed](void*) {
        if (*may_have_changed) account->note_change();
      });
  auto look = [=, this, kept = until_answered, source = source_of(*account, request),
               has_secret = route.method == "POST"](const net::HttpReply& reply) {
    if (needs_check && reply.status == 401) *may_have_changed = false;
    const bool has_proved = needs_check ? reply.status < 300 : has_secret && reply.status == 200;
    if (woke_by_stranger && !has_proved) on_woken_in_vain(source);
  };
  tenant.service().handle(std::move(request),
                          std::make_unique<service::WatchedChannel>(
                              std::move(channel), std::move(look), tenant.hold()));
}

}  // namespace pledger::host
