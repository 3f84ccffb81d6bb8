#include "service/client/api_client.h"

#include <fmt/format.h>

#include <future>
#include <set>
#include <sstream>
#include <thread>

#include "base/release.h"
#include "service/client/failover.h"

namespace pledger::service {
namespace {

using nlohmann::json;

// An older wallet would take some calls, and mean something else by them.
constexpr std::string_view kOldestWallet = "0.7";
constexpr std::chrono::minutes kTimeout{5};          // Time for the longest statement.
constexpr size_t kMaxAnswerBytes = size_t{2} << 30;  // Room for the longest statement.
constexpr std::chrono::milliseconds kPause{250};
constexpr std::chrono::milliseconds kLongestPause{2000};
// A proxy in front of a group hangs up on its callers while the group changes its leader.
constexpr std::chrono::seconds kPatienceToConnect{10};

// The rounds that a call has itself begun, each as its place in the answer and its entry.
using Begun = std::set<json>;

// Asking again while a request is pending is not the clerk's repeat. But the answer may by then be
// another round's, or another copy's.
void unmark_own_repeats(Begun& begun, json& answer) {
  const json values = answer.flatten();
  for (const auto& [pointer, is_repeat] : values.items()) {
    if (!pointer.ends_with("/repeat")) continue;
    json& request = answer[json::json_pointer(pointer).parent_pointer()];
    const json round = json::array({pointer, request["entered_by"], request["entered_at"]});
    if (is_repeat == false) begun.insert(round);
    request["repeat"] = !begun.contains(round);
  }
}

// Some routes answer with an error for a request that came to nothing, and enclose that request.
Result<json> read_answer(const net::HttpResponse& response) {
  Result<json> answer = read_response(response);
  if (answer || is_passing(answer.error()) || answer.error().code == "conflict" ||
      answer.error().code == "bad_response") {
    return answer;
  }
  json request = json::parse(response.body)["error"]["request"];
  return request.is_object() ? request : answer;
}

Error with_doubt(Error error) {
  if (error.code != "conflict") error.message += ". An earlier try may have been entered";
  return error;
}

// The first two numbers of a release, which are 0 if it has none.
std::pair<int, int> series_of(std::string_view release) {
  std::pair<int, int> series;
  char dot = 0;
  std::istringstream(std::string(release)) >> series.first >> dot >> series.second;
  return series;
}

Result<> check_is_from(std::string_view oldest, const json& session) {
  if (series_of(session.value("release", "")) >= series_of(oldest)) return {};
  return fail("old_wallet",
              fmt::format("the wallet runs an earlier release than {}, so nothing was "
                          "entered. Restart the wallet to upgrade it",
                          oldest));
}

}  // namespace

Result<ApiClient> ApiClient::open(const std::filesystem::path& login_file) {
  const auto login = config::load<Login>(login_file);
  PLEDGER_TRY(login);
  const auto tls = tls_of(*login);
  PLEDGER_TRY(tls);
  return ApiClient(*login, *tls);
}

Result<net::HttpResponse> ApiClient::send(net::HttpRequest request, Try kind) const {
  net::EventLoop loop("call");
  FailoverClient client(loop, login_, {.tls = tls_, .max_body_bytes = kMaxAnswerBytes});
  const auto exchange = [&](net::HttpRequest one) {
    one.headers.emplace_back("Authorization", "Bearer " + login_.token);
    auto outcome = std::make_shared<std::promise<Result<net::HttpResponse>>>();
    loop.call([&] {
      const Duration timeout = kTimeout + net::time_for_upload(one.body.size());
      const auto done = [outcome](Result<net::HttpResponse> response) {
        outcome->set_value(std::move(response));
      };
      client.request(std::move(one), timeout, done, nullptr, kind);
    });
    return outcome->get_future().get();
  };
  const auto check_once = [&]() -> Result<> {
    if (*is_release_checked_) return {};
    const Result<net::HttpResponse> reply = exchange({.method = "GET", .target = "/v1/session"});
    PLEDGER_TRY(reply);
    // With no session, the call itself gets the error that says why.
    const Result<json> session = read_response(*reply);
    if (session) PLEDGER_TRY(check_is_from(kOldestWallet, *session));
    *is_release_checked_ = session.has_value();
    return {};
  };
  Result<net::HttpResponse> response =
      check_once().and_then([&] { return exchange(std::move(request)); });
  loop.stop();
  return response;
}

Result<json> ApiClient::call(const std::string& method, const std::string& target,
                             const json& body) const {
  return send_json(method, target, body).and_then(read_response);
}

Result<Bytes> ApiClient::call_for_text(const std::string& method, const std::string& target,
                                       const json& body) const {
  auto response = send_json(method, target, body);
  PLEDGER_TRY(response);
  if (response->status / 100 != 2)
    return read_response(*response).map([](auto&&) { return Bytes(); });
  return std::move(response->body);
}

Result<net::HttpResponse> ApiClient::send_json(const std::string& method, const std::string& target,
                                               const json& body, Try kind) const {
  net::HttpRequest request{.method = method, .target = target};
  if (!body.is_null()) {
    request.headers.emplace_back("Content-Type", "application/json");
    try {
      request.body = to_bytes(as_bytes(body.dump()));
    } catch (const json::type_error&) {
      return fail("bad_request", "the text given is not UTF-8");
    }
  }
  return send(std::move(request), kind);
}

// The history has every answer that the wallet has given, so any later one has a later receipt.
Result<> ApiClient::bind_retry(json& order) const {
  if (!order.value("try_again", false) || order.contains("after_receipt")) return {};
  return get("/v1/history?limit=1").map([&](const json& newest) {
    const json::json_pointer receipt("/entries/0/receipt/position");
    if (newest.contains(receipt)) {
      order["after_receipt"] = newest.at(receipt);
    } else {
      order.erase("try_again");
    }
  });
}

Result<net::HttpResponse> ApiClient::send_patiently(const net::HttpRequest& request,
                                                    const OnDelay& on_delay, bool was_reached,
                                                    const MayResend& may_resend) const {
  const auto give_up_at = std::chrono::steady_clock::now() + kPatienceToConnect;
  for (auto pause = kPause;; pause = std::min(2 * pause, kLongestPause)) {
    Result<net::HttpResponse> response = send(request, Try::one_of_many);
    if (response && response->status < 400) return response;
    const Error error = response.and_then(read_response).error();
    // Room among the pending may take an approver, and so days.
    if (!is_passing(error) || error.code == "too_many_pending") return response;
    if (may_resend && !may_resend(error)) return response;
    const bool did_nothing =
        error.code == "unreachable" || (error.code == "bad_gateway" && request.method == "GET");
    was_reached = was_reached || !did_nothing;
    if (!was_reached && std::chrono::steady_clock::now() >= give_up_at) return response;
    if (on_delay) on_delay(error.message);
    std::this_thread::sleep_for(pause);
  }
}

Result<> ApiClient::check_release() const {
  const Result<json> session =
      send_patiently({.method = "GET", .target = "/v1/session"}, {}, false).and_then(read_response);
  PLEDGER_TRY(session);
  return check_is_from(release(), *session);
}

bool ApiClient::waits_in_vain(const OnDelay& on_delay) const {
  const bool is_locked =
      get("/v1/session").value_or(json::object()).value("/party/locked"_json_pointer, false);
  if (is_locked && on_delay) on_delay("the party is locked, so this wallet sends nothing");
  return is_locked;
}

Result<json> ApiClient::enter(const json& order, const OnDelay& on_delay,
                              const std::string& path) const {
  json sent = order;
  Begun begun;
  const auto give_up_at = std::chrono::steady_clock::now() + kPatienceToConnect;
  for (bool reached = false;;) {
    auto answer =
        bind_retry(sent)
            .and_then([&] { return send_json("POST", path + "?wait=5", sent, Try::one_of_many); })
            .and_then(read_answer);
    if (answer) unmark_own_repeats(begun, *answer);
    if (answer && answer->value("status", "") != "pending") return answer;
    if (!answer && !is_passing(answer.error())) {
      return reached ? answer.map_error(with_doubt) : answer;
    }
    reached = reached || answer || answer.error().code != "unreachable";
    if (!reached && std::chrono::steady_clock::now() >= give_up_at) return answer;
    if (answer && waits_in_vain(on_delay)) return answer;
    if (on_delay) on_delay(answer ? "waiting for the ledger" : answer.error().message);
    if (!answer) std::this_thread::sleep_for(kPause);
  }
}

Result<json> read_response(const net::HttpResponse& response) {
  json body = json::parse(response.body, nullptr, false);
  if (response.status < 300 && body.is_object()) return body;
  // A proxy in front of the wallet may answer with JSON of its own.
  json error = body.is_object() ? body["error"] : json();
  if (!error.is_object() || !error["code"].is_string() || !error["message"].is_string()) {
    if (response.status >= 500)
      return fail("bad_gateway", "the proxy has no answer from the wallet");
    return fail("bad_response", "the answer is not a wallet's");
  }
  return fail(error["code"], error["message"]);
}

bool is_passing(const Error& error) {
  static const std::set<std::string> kCodes = {
      "unreachable", "timeout",          "connection_lost",      "busy",
      "catching_up", "too_many_pending", "too_many_connections", "no_answer",
      "no_leader",   "storage",          "bad_gateway"};
  return kCodes.contains(error.code);
}

bool leaves_doubt(const Error& passing) {
  static const std::set<std::string> kTurnedAway = {"unreachable",          "busy",
                                                    "catching_up",          "too_many_pending",
                                                    "too_many_connections", "no_leader"};
  return !kTurnedAway.contains(passing.code);
}

std::string with_query(std::string path,
                       const std::vector<std::pair<std::string, std::string>>& query) {
  char joint = '?';
  for (const auto& [name, value] : query) {
    if (value.empty()) continue;
    path += std::exchange(joint, '&') + name + "=" + net::percent_encode(value);
  }
  return path;
}

}  // namespace pledger::service
