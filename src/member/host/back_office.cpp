#include "host/back_office.h"

#include <spdlog/spdlog.h>

#include "base/attempt.h"
#include "host/firm_list.h"
#include "service/api/error_statuses.h"
#include "service/api/watched_channel.h"
#include "service/folder/folder.h"

namespace pledger::host {
namespace {

using nlohmann::json;

constexpr const char* kProbePath = "/hostz";
constexpr const char* kMembersPath = "/v1/host/members";
constexpr const char* kTrustPath = "/v1/host/trust-disk";
constexpr const char* kAcceptancePath = "/v1/invitation/acceptance";

service::Input input_in(const net::HttpRequest& request) {
  return service::Input(request.body.empty() ? json::object()
                                             : document::parse_untrusted(as_text(request.body)));
}

Result<json> with_no_news(const Result<>& done) {
  return done.map([] { return json::object(); });
}

json login_json(const Config& config, const std::string& label, const service::Login& login) {
  return {{"wallet", to_string(address_of(config, label))},
          {"name", login.name},
          {"password", login.password},
          {"token", login.token}};
}

json account_json(Account& account) {
  const uint64_t bytes = account.folder.store_bytes();
  const std::scoped_lock lock(account.mutex);
  const auto& problem = account.problem ? account.problem : account.backup.problem;
  const auto& newest_ms = account.backup.newest_ms;
  return {{"open", account.authenticator != nullptr},
          {"calls", account.meter.calls},
          {"calls_limited", account.meter.calls_limited},
          {"requests", account.meter.requests},
          {"proofs", account.meter.proofs},
          {"store_bytes", bytes},
          {"backup", newest_ms ? json(service::time_text(*newest_ms)) : json()},
          {"changed_since_backup",
           account.changes > 0 || !newest_ms || newest_ms != account.last_backup_ms},
          {"problem", problem ? json(problem->code) : json()}};
}

}  // namespace

// The operator's token stands in for a clerk.
service::Routes BackOffice::operators_routes() {
  constexpr service::AnyClerk kOperator;
  const std::string member = "/v1/host/members/{label}/";
  service::Routes routes{
      {"GET", kMembersPath, kOperator},
      service::without_body({"POST", kTrustPath, kOperator}),
      {"GET", "/v1/host/admission", kOperator},
      service::with_query({"POST", "/v1/host/invitations", kOperator, nullptr, kMaxListBytes}),
      {"POST", member + "add", kOperator},
      {"POST", member + "confirm", kOperator}};
  for (const char* action :
       {"revoke", "remove", "restart", "restore", "end-approvals", "reset-admin"}) {
    routes.push_back(service::without_body({"POST", member + action, kOperator}));
  }
  return routes;
}

service::Routes BackOffice::firms_routes() {
  return {{"GET", kProbePath, service::Anyone{}},
          {"POST", "/v1/invitation", service::Anyone{}},
          {"POST", kAcceptancePath, service::Anyone{}}};
}

bool BackOffice::takes(const std::string& label, const net::HttpRequest& head) const {
  return label.empty() ||
         std::ranges::count(firms_router_.routes(), head.path(), &service::Route::path) > 0;
}

std::optional<net::HttpReply> BackOffice::screen(const std::string& label,
                                                 const net::HttpRequest& head) const {
  constexpr std::string_view kBearer = "Bearer ";
  const std::string_view given = net::find_header(head.headers, "Authorization").value_or("");
  if (label.empty() && !(given.starts_with(kBearer) &&
                         is_operators_token(premises_.data, given.substr(kBearer.size())))) {
    return service::guarded(service::error_reply(
        {"not_signed_in",
         "this address is for the host's operator, whose token is in operator.toml"}));
  }
  if (router_at(label).route_of(head) != nullptr) return std::nullopt;
  return service::guarded(router_at(label).reply_to_unknown(head));
}

void BackOffice::handle(std::string label, net::HttpRequest request, Channel channel) {
  const auto refuse = [](Channel to, Error error) {
    if (!service::error_statuses().contains(error.code)) error.code = "storage";
    service::Call({}, std::move(to)).send_error(error);
  };
  const service::Route& route = *router_at(label).route_of(request);
  if (const Result<> known = check_nothing_is_ignored(route, request); !known)
    return refuse(std::move(channel), known.error());
  if (route.path == kProbePath)
    return service::Call({}, std::move(channel)).reply({{"hosted", true}});
  if (const Result<> knows = backups_.check_knows_endings();
      !knows && route.path != kMembersPath && route.path != kTrustPath) {
    return refuse(std::move(channel), knows.error());
  }
  // Only the holder of a link gets into the queue.
  if (!label.empty()) {
    const auto shown = joining_.show_invitation(label, input_in(request).text("link"));
    if (!shown) return refuse(std::move(channel), shown.error());
  }
  auto slot = (label.empty() ? operators_calls_ : firms_calls_).take();
  if (!slot) return refuse(std::move(channel), slot.error());
  std::string about = label.empty() ? parameter_in(route, request) : label;
  Ration& queue = queues_[std::hash<std::string>()(about) % queues_.size()];
  queue.run([this, refuse, slot, is_operator = label.empty(), about = std::move(about),
             request = std::move(request), channel = std::move(channel)]() mutable {
    const auto answer = attempt_to_answer([&] {
      return is_operator ? answer_operator(about, request, channel) : answer_firm(about, request);
    });
    if (!channel) return;
    answer ? service::Call({}, std::move(channel)).reply(*answer)
           : refuse(std::move(channel), answer.error());
  });
}

Result<json> BackOffice::answer_firm(const std::string& label, const net::HttpRequest& request) {
  service::Input body = input_in(request);
  const std::string link = body.text("link");
  const std::string password = request.path() == kAcceptancePath ? body.text("password") : "";
  PLEDGER_TRY(body.check());
  return request.path() == kAcceptancePath ? joining_.accept(label, link, password)
                                           : joining_.show_invitation(label, link);
}

Result<json> BackOffice::answer_operator(const std::string& label, const net::HttpRequest& request,
                                         Channel& channel) {
  const std::string_view action = request.path().substr(request.path().rfind('/') + 1);
  if (action == "members") return list();
  if (request.path() == kTrustPath) {
    spdlog::warn("the operator says that the host's disk is no old image");
    backups_.trust_own_disk();
    return json::object();
  }
  if (action == "admission") return joining_.draft_admission();
  if (action == "invitations") return invite(request);
  PLEDGER_TRY(check_label(label));
  auto answer = act_on(label, action, input_in(request), channel);
  if (answer) spdlog::info("member {}: the operator asked for `{}`", label, action);
  return answer;
}

Result<json> BackOffice::invite(const net::HttpRequest& request) {
  constexpr std::chrono::seconds kUsual = std::chrono::weeks(2);
  constexpr std::chrono::seconds kLongest = std::chrono::days(90);
  service::Input query{json(request.query())};
  const auto valid_s = query.number("valid_s", 1, kLongest.count());
  PLEDGER_TRY(query.check());
  return joining_.invite(request.body, std::chrono::seconds(valid_s.value_or(kUsual.count())));
}

Result<json> BackOffice::act_on(const std::string& label, std::string_view action,
                                service::Input body, Channel& channel) {
  if (action == "add") return add(label, std::move(body));
  if (action == "confirm") {
    const std::string fingerprint = body.text("fingerprint");
    PLEDGER_TRY(body.check());
    return with_no_news(joining_.confirm(label, fingerprint));
  }
  if (action == "revoke") return once_recorded(joining_.revoke(label));
  if (action == "remove") return once_recorded(joining_.remove(label));
  if (action == "restart") return with_no_news(roster_.restart(label));
  if (action == "restore")
    return roster_.restore(label).map([](bool had_one) { return json{{"from_backup", had_one}}; });
  if (action == "end-approvals")
    return repair(label, {.ends_approvals = true}, json::object(), channel);
  PLEDGER_CHECK(action == "reset-admin");
  const auto administrator = service::NewAdministrator::of(premises_.config.common);
  return repair(label, {.administrator = administrator.clerk},
                login_json(premises_.config, label, administrator.login), channel);
}

// Until the backup folder has it, an image of the host could undo it.
Result<json> BackOffice::once_recorded(const Result<>& ended) {
  return ended.map(
      [this] { return backups_.record_endings() ? json::object() : json{{"recorded", false}}; });
}

Result<json> BackOffice::add(const std::string& label, service::Input body) {
  const auto seed = notes::import_seed(body.text("seed"));
  const std::string backup = body.optional_text("backup").value_or("");
  const bool has_password = !body.flag("only_token");  // Its hash is most of the work.
  PLEDGER_TRY(body.check());
  PLEDGER_TRY(seed);
  if (invitations_.find(label)) return fail("name_taken", "an invited firm has this label");
  const auto administrator = service::NewAdministrator::of(premises_.config.common, has_password);
  PLEDGER_TRY(roster_.add(label, *seed, administrator.clerk, backup));
  return login_json(premises_.config, label, administrator.login);
}

Result<json> BackOffice::repair(const std::string& label, const service::Repair& repair,
                                const json& answer, Channel& channel) {
  roster_.repair(
      label, repair,
      std::make_unique<service::WatchedChannel>(std::move(channel), [answer](auto& reply) {
        if (reply.status == 200) reply = service::guarded(service::json_reply(answer));
      }));
  return answer;
}

// The invitation goes first, or a crash could leave its link good again.
json BackOffice::list() {
  const SharedSeal head = premises_.status().head;
  std::map<std::string, json> members;
  const auto invitations = invitations_.all();
  for (const auto& [label, invitation] : *invitations) {
    const bool has_expired = invitation.expires_ms <= premises_.reading.unix_time_ms();
    members[label] = {{"name", invitation.name}, {"stage", has_expired ? "expired" : "invited"}};
  }
  for (const auto& [label, error] : roster_.unreadable())
    members[label].update({{"stage", nullptr}, {"problem", "storage"}});
  const auto voting =
      head ? on_the_agenda(*head, premises_.reading.unix_time_ms()) : std::set<notes::Address>();
  for (const Account::Ptr& account : roster_.all()) {
    json& shown = members[account->label];
    shown.update(account_json(*account));
    const notes::Address address = notes::address_of(account->key);
    const notes::Member* record = head ? head->registry().find(address) : nullptr;
    shown["stage"] =
        head ? json(stage_of(invitations_.find(account->label), record != nullptr)) : json();
    if (shown["stage"] == "confirmed" && voting.contains(address)) shown["stage"] = "voting";
    if (record == nullptr) continue;
    shown["name"] = record->name;
    if (record->keys.address != address) shown["stage"] = "left";
  }
  json all = json::array();
  for (auto& [label, shown] : members) all.emplace_back(std::move(shown))["label"] = label;
  json answer{{"members", std::move(all)}};
  const auto in_doubt = roster_.in_doubt();
  for (const auto& [label, sealed_seed] : *in_doubt) {
    if (!roster_.has(label)) answer["only_in_backups"].push_back(label);
  }
  return answer;
}

}  // namespace pledger::host
