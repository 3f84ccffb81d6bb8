#include "service/api/call.h"

#include <spdlog/spdlog.h>

namespace pledger::service {
namespace {

net::Headers with_guards(net::Headers headers) {
  headers.insert(headers.end(),
                 {{"Content-Security-Policy",
                   "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
                   "connect-src 'self'; form-action 'none'; base-uri 'none'; "
                   "frame-ancestors 'none'; require-trusted-types-for 'script'"},
                  {"X-Content-Type-Options", "nosniff"},
                  {"Referrer-Policy", "no-referrer"},
                  {"Cross-Origin-Resource-Policy", "same-origin"},
                  {"Cache-Control", "no-store"}});
  return headers;
}

}  // namespace

const std::map<std::string, unsigned, std::less<>>& error_statuses() {
  static const std::map<std::string, unsigned, std::less<>> kStatuses = {
      {"bad_amount", 400},
      {"bad_counterparty", 400},
      {"bad_document", 400},
      {"bad_key", 400},
      {"bad_name", 400},
      {"bad_operation", 400},
      {"bad_proposal", 400},
      {"bad_ref", 400},
      {"bad_request", 400},
      {"weak_password", 400},
      {"bad_credentials", 401},
      {"not_signed_in", 401},
      {"bad_csrf_token", 403},
      {"forbidden", 403},
      {"not_a_member", 403},
      {"not_allowed", 403},
      {"own_request", 403},
      {"not_found", 404},
      {"unknown_member", 404},
      {"method_not_allowed", 405},
      {"act_refused", 409},
      {"auction_closed", 409},
      {"auction_full", 409},
      {"conflict", 409},
      {"last_administrator", 409},
      {"name_taken", 409},
      {"needs_consent", 409},
      {"no_change", 409},
      {"not_awaiting_approval", 409},
      {"not_deployed", 409},
      {"out_of_turn", 409},
      {"too_soon", 409},
      {"wrong_ledger", 409},
      {"body_too_large", 413},
      {"too_large", 413},
      {"bad_opening", 422},
      {"bad_registry", 422},
      {"bad_rows", 422},
      {"bad_share", 422},
      {"bad_signature", 422},
      {"columns_unclear", 422},
      {"encoding_unclear", 422},
      {"false_receipt", 422},
      {"missing_share", 422},
      {"no_rows", 422},
      {"number_format_unclear", 422},
      {"total_too_large", 422},
      {"under_signed", 422},
      {"unreadable_text", 422},
      {"throttled", 429},
      {"internal", 500},
      {"busy", 503},
      {"catching_up", 503},
      {"ledger_unreachable", 503},
      {"storage", 503},
      {"too_many_pending", 503},
  };
  return kStatuses;
}

std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void Call::reply(const nlohmann::json& body, unsigned status, net::Headers headers) {
  net::HttpReply reply = net::make_reply(status, "application/json", to_text(body) + "\n");
  reply.headers.insert(reply.headers.end(), headers.begin(), headers.end());
  send(std::move(reply));
}

void Call::refuse(const Error& error, const nlohmann::json& details, net::Headers headers) {
  auto known = error_statuses().find(error.code);
  if (known == error_statuses().end()) {
    // The message may hold a private value, so only the caller sees it.
    spdlog::error("a call failed with the unexpected code {}", error.code);
    known = error_statuses().find("internal");
  }
  const auto& [code, status] = *known;
  nlohmann::json body = details;
  body["code"] = code;
  body["message"] = error.message;
  if (status == 401) headers.emplace_back("WWW-Authenticate", "Bearer");
  if (status == 503) headers.emplace_back("Retry-After", "1");
  reply({{"error", std::move(body)}}, status, std::move(headers));
}

void Call::send(net::HttpReply reply) {
  reply.headers = with_guards(std::move(reply.headers));
  channel_->send(std::move(reply));
}

void Call::begin_stream(std::string content_type) {
  channel_->begin_stream(with_guards({{"Content-Type", std::move(content_type)}}));
}

}  // namespace pledger::service
