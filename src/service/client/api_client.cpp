#include "service/client/api_client.h"

#include <future>
#include <set>
#include <thread>

#include "service/client/failover.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr std::chrono::minutes kTimeout{5};          // Time for the longest statement.
constexpr size_t kMaxAnswerBytes = size_t{2} << 30;  // Room for the longest statement.
constexpr std::chrono::milliseconds kPause{250};
// A proxy in front of a group hangs up on its callers while the group changes its leader.
constexpr std::chrono::seconds kPatienceToConnect{10};

// Whether each request of a call was a repeat, by its place in the answer.
using Repeats = std::map<std::string, json>;

// Asking again while a request is pending is not the clerk's repeat, so the first answer counts.
void keep_first(Repeats& repeats, json& answer) {
  const json values = answer.flatten();
  for (const auto& [pointer, value] : values.items()) {
    if (!pointer.ends_with("/repeat")) continue;
    answer[json::json_pointer(pointer)] = repeats.try_emplace(pointer, value).first->second;
  }
}

}  // namespace

Result<ApiClient> ApiClient::open(const std::filesystem::path& login_file) {
  const auto login = config::load<Login>(login_file);
  PLEDGER_TRY(login);
  const auto tls = tls_of(*login);
  PLEDGER_TRY(tls);
  return ApiClient(*login, *tls);
}

Result<net::HttpResponse> ApiClient::send(net::HttpRequest request) const {
  request.headers.emplace_back("Authorization", "Bearer " + login_.token);
  std::promise<Result<net::HttpResponse>> outcome;
  net::EventLoop loop("call");
  FailoverClient client(loop, login_, {.tls = tls_, .max_body_bytes = kMaxAnswerBytes});
  loop.call([&] {
    client.request(std::move(request), kTimeout, [&](Result<net::HttpResponse> response) {
      outcome.set_value(std::move(response));
    });
  });
  Result<net::HttpResponse> response = outcome.get_future().get();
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
  if (response->status != 200) return read_response(*response).map([](auto&&) { return Bytes(); });
  return std::move(response->body);
}

Result<net::HttpResponse> ApiClient::send_json(const std::string& method, const std::string& target,
                                               const json& body) const {
  net::HttpRequest request{.method = method, .target = target};
  if (!body.is_null()) {
    request.headers.emplace_back("Content-Type", "application/json");
    try {
      request.body = to_bytes(as_bytes(body.dump()));
    } catch (const json::type_error&) {
      return fail("bad_request", "the text given is not UTF-8");
    }
  }
  return send(std::move(request));
}

Result<json> ApiClient::enter(const json& order,
                              const std::function<void(std::string_view)>& on_delay,
                              const std::string& path) const {
  json sent = order;
  Repeats repeats;
  const auto give_up_at = std::chrono::steady_clock::now() + kPatienceToConnect;
  for (bool reached = false;;) {
    auto answer = call("POST", path + "?wait=5", sent);
    if (answer) keep_first(repeats, *answer);
    if (answer && answer->at("status") != "pending") return answer;
    if (!answer && !is_passing(answer.error())) return answer;
    reached = reached || answer || answer.error().code != "unreachable";
    if (!reached && std::chrono::steady_clock::now() >= give_up_at) return answer;
    // Sent again after a second refusal, it would start a third round.
    if (answer) sent.erase("try_again");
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
    return fail("bad_response", "the answer is not a wallet's");
  }
  return fail(error["code"], error["message"]);
}

bool is_passing(const Error& error) {
  static const std::set<std::string> kCodes = {
      "unreachable", "timeout",          "connection_lost",      "busy",
      "catching_up", "too_many_pending", "too_many_connections", "no_answer",
      "no_leader",   "storage"};
  return kCodes.contains(error.code);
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
