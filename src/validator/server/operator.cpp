#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "net/http_client.h"
#include "validator/operator_command.h"
#include "validator/server/member.h"
#include "validator/server/server.h"

namespace pledger::validator {
namespace {

net::Address own_address(net::Address listen) {
  if (listen.host == "0.0.0.0") listen.host = "127.0.0.1";
  if (listen.host == "::") listen.host = "::1";
  return listen;
}

Result<Bytes> body_of(Result<net::HttpResponse> response) {
  PLEDGER_TRY(response);
  if (response->status == 200) return std::move(response->body);
  return fail("refused", "the validator answered: " + std::string(as_text(response->body)));
}

Result<uint64_t> challenge_in(const Bytes& status) {
  const auto json = nlohmann::json::parse(status, nullptr, false);
  uint64_t challenge = 0;
  if (json.is_object() && absl::SimpleAtoi(json.value("challenge", ""), &challenge))
    return challenge;
  return fail("malformed", "the validator's status has no challenge");
}

}  // namespace

Result<> lower_max_old_disks(const Config& config, uint16_t count) {
  const auto member = load_member(config);
  PLEDGER_TRY(member);
  const Setup& setup = member->setup;
  const ledger::Charter& charter = setup.genesis->charter;
  const auto tls = net::Tls::make(
      {.roots_pem = {setup.validators->ever()[setup.self].info.authority_pem}, .any_host = true});
  PLEDGER_TRY(tls);
  const auto ask = [&](const net::HttpRequest& request) {
    return body_of(net::fetch(own_address(config.client_listen), *tls, request));
  };
  const auto challenge = ask({.target = "/v1/status"}).and_then(challenge_in);
  PLEDGER_TRY(challenge);
  PLEDGER_TRY(ask(lower_max_old_disks_request(
      ledger::id_of(charter), crypto::Signer(setup.secrets.signer), *challenge, count)));
  return {};
}

}  // namespace pledger::validator
