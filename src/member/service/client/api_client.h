#pragma once

#include <atomic>
#include <functional>
#include <nlohmann/json.hpp>

#include "service/client/failover.h"

namespace pledger::service {

// A wallet's API, for commands and tests. Calls block, and any number of threads may share one.
// An error reply comes back as an Error with the API's own code.
class ApiClient {
 public:
  using OnDelay = std::function<void(std::string_view why)>;
  using MayResend = std::function<bool(const Error& passing)>;

  static Result<ApiClient> open(const std::filesystem::path& login_file);
  void use_token(std::string token) { login_.token = std::move(token); }

  Result<nlohmann::json> get(const std::string& target) const { return call("GET", target, {}); }
  // A null `body` sends none.
  Result<nlohmann::json> call(const std::string& method, const std::string& target,
                              const nlohmann::json& body) const;
  // For an answer that is not JSON, or is too long to parse whole.
  Result<Bytes> call_for_text(const std::string& method, const std::string& target,
                              const nlohmann::json& body) const;
  // For bodies that are not JSON. Any status is a response. Like every call, it fails with
  // `old_wallet` if the wallet's release is too old to run beside this one.
  using Try = FailoverClient::Try;
  Result<net::HttpResponse> send(net::HttpRequest request, Try kind = Try::only) const;
  // For a request that does nothing twice. It is sent again through a restart or a takeover, but
  // only for some seconds if the wallet has never been reached. Any other request needs
  // `may_resend`, which is asked after each passing error.
  Result<net::HttpResponse> send_patiently(const net::HttpRequest& request, const OnDelay& on_delay,
                                           bool was_reached,
                                           const MayResend& may_resend = {}) const;

  // Fails with `old_wallet` if the wallet runs an earlier release than this program. It is for
  // calls that such a wallet would take, and mean something else by. It is as patient as `enter`.
  Result<> check_release() const;

  // Whether the party is locked, so that nothing pending can get an answer. It tells `on_delay` so.
  bool waits_in_vain(const OnDelay& on_delay) const;

  // Enters {operation, ref, amount, counterparty, try_again} and returns the request once it is
  // committed, refused or awaiting approval. It outlasts timeouts and restarts of the wallet, and
  // tells `on_delay` why it is still waiting. It gives up only if the party is locked, or if it has
  // not reached the wallet once in its first seconds. However often it sends `try_again`, that asks
  // afresh at most once. Another `path` may enter several requests, and then has one `status` for
  // all.
  Result<nlohmann::json> enter(const nlohmann::json& order, const OnDelay& on_delay = {},
                               const std::string& path = "/v1/requests") const;

 private:
  ApiClient(Login login, net::Tls tls) : login_(std::move(login)), tls_(std::move(tls)) {}
  Result<net::HttpResponse> send_json(const std::string& method, const std::string& target,
                                      const nlohmann::json& body, Try kind = Try::only) const;
  // Gives an order with `try_again` its `after_receipt`, unless it has one.
  Result<> bind_retry(nlohmann::json& order) const;

  Login login_;
  net::Tls tls_;
  std::shared_ptr<std::atomic<bool>> is_release_checked_ = std::make_shared<std::atomic<bool>>();
};

// A response's JSON, or the error that it carries.
Result<nlohmann::json> read_response(const net::HttpResponse& response);

// Whether the same call may succeed later.
bool is_passing(const Error& error);

// Whether a call that failed with this passing error may yet have changed something.
bool leaves_doubt(const Error& passing);

// `path?name=value&…`, leaving out empty values.
std::string with_query(std::string path,
                       const std::vector<std::pair<std::string, std::string>>& query);

}  // namespace pledger::service
