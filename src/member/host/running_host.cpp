#include "host/running_host.h"

#include "base/attempt.h"
#include "host/monitor.h"
#include "plugins/plugins.h"
#include "service/api/page_files.h"

namespace pledger::host {
namespace {

const Error kNoWalletHere{"not_found", "no wallet has this address"};

std::optional<net::HttpReply> page_for(const net::HttpRequest& head) {
  return head.method == "GET" ? service::page_at(head.path()) : std::nullopt;
}

}  // namespace

RunningHost::~RunningHost() {
  back_office_.reset();
  backups_.stop();
  premises_.stop();
  premises_.host.reset();
}

Result<> RunningHost::start() {
  PLEDGER_TRY(premises_.open());
  PLEDGER_TRY(invitations_.load());
  PLEDGER_TRY(roster_.load());
  PLEDGER_TRY(premises_.start());
  backups_.start();
  return {};
}

service::Plugins RunningHost::plugins_for(const Account::Ptr& account) {
  service::Plugins plugins = make_plugins_with([this] { return premises_.chronicle(); });
  plugins.add(make_joining_plugin(invitations_, account));
  return plugins;
}

std::optional<net::HttpReply> RunningHost::screen(const net::HttpRequest& head) {
  auto refusal = attempt_to_get([&] { return refusal_of(head); });
  return refusal ? std::move(*refusal) : service::guarded(service::error_reply(refusal.error()));
}

std::optional<net::HttpReply> RunningHost::refusal_of(const net::HttpRequest& head) {
  const auto refusal = [](const Result<>& admitted) -> std::optional<net::HttpReply> {
    if (admitted) return std::nullopt;
    return service::guarded(service::error_reply(admitted.error()));
  };
  const service::Router& router = front_.members_router();
  const std::optional<std::string> label = front_.label_in(head);
  if (!label) return refusal(fail(kNoWalletHere));
  if (back_office_->takes(*label, head)) return back_office_->screen(*label, head);
  if (page_for(head)) return std::nullopt;
  if (router.route_of(head) == nullptr) return service::guarded(router.reply_to_unknown(head));
  if (const Result<> knows = backups_.check_knows_endings(); !knows) return refusal(knows);
  const Account::Ptr account = roster_.find(*label);
  if (!account && roster_.is_unreadable(*label)) return refusal(fail(kStoreDoesNotOpen));
  return refusal(account ? reception_.screen(*account, head) : fail(kNoWalletHere));
}

void RunningHost::expect(const net::HttpRequest& head) {
  if (const Account::Ptr account = roster_.find(front_.label_in(head).value_or("")))
    premises_.host->hurry(account->seat);
}

// A call that is dropped gets `no_answer`.
void RunningHost::handle(net::HttpRequest request, std::unique_ptr<service::Channel> channel) {
  (void)attempt([&] { route(std::move(request), std::move(channel)); });
}

void RunningHost::route(net::HttpRequest request, std::unique_ptr<service::Channel> channel) {
  const std::string label = front_.label_in(request).value();
  if (back_office_->takes(label, request))
    return back_office_->handle(label, std::move(request), std::move(channel));
  if (auto page = page_for(request)) return channel->send(service::guarded(std::move(*page)));
  const Account::Ptr account = roster_.find(label);
  if (!account) return service::Call({}, std::move(channel)).send_error(kNoWalletHere);
  reception_.handle(account, std::move(request), std::move(channel));
}

net::HttpReply RunningHost::answer_monitor(std::string_view target) {
  return host::answer_monitor(premises_, roster_, backups_, target);
}

}  // namespace pledger::host
