#include "service/api/call.h"

#include <spdlog/spdlog.h>

#include "service/api/error_statuses.h"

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

std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

net::HttpReply json_reply(const nlohmann::json& body, unsigned status,
                          const net::Headers& headers) {
  net::HttpReply reply = net::make_reply(status, "application/json", to_text(body) + "\n");
  reply.headers.insert(reply.headers.end(), headers.begin(), headers.end());
  return reply;
}

net::HttpReply error_reply(const Error& error, const nlohmann::json& details,
                           net::Headers headers) {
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
  return json_reply({{"error", std::move(body)}}, status, headers);
}

net::HttpReply guarded(net::HttpReply reply) {
  reply.headers = with_guards(std::move(reply.headers));
  return reply;
}

void Call::reply(const nlohmann::json& body, unsigned status, const net::Headers& headers) {
  send(json_reply(body, status, headers));
}

void Call::send_error(const Error& error, const nlohmann::json& details, net::Headers headers) {
  if (is_streaming_.exchange(false)) {
    spdlog::warn("a long reply broke off with the code {}", error.code);
    return channel_->end_stream(/*is_whole=*/false);
  }
  send(error_reply(error, details, std::move(headers)));
}

void Call::send(net::HttpReply reply) {
  if (is_streaming_) {
    for (net::SharedBytes& part : reply.body) write(std::move(part));
    return end_stream();
  }
  if (is_answered_.exchange(true)) return;
  if (on_success && reply.status < 300) on_success(reply.headers);
  channel_->send(guarded(std::move(reply)));
}

SecurityEvent Call::event(EventType type, std::string subject) const {
  return {type, clerk.name, request.client_host, route, std::move(subject)};
}

void Call::begin_stream(net::Headers headers) {
  if (is_answered_.exchange(true)) return;
  is_streaming_ = true;
  if (on_success) on_success(headers);
  // Otherwise nginx holds events back, and spools a long reply to its own disk.
  headers.emplace_back("X-Accel-Buffering", "no");
  channel_->begin_stream(with_guards(std::move(headers)));
}

// Other calls may share the bytes, so the channel gets an owner that is this call's alone.
void Call::write(net::SharedBytes chunk) {
  if (!is_streaming_) return;
  const Bytes* bytes = chunk.get();
  net::SharedBytes own(std::make_shared<net::SharedBytes>(std::move(chunk)), bytes);
  unsent_.emplace_back(own, bytes->size());
  channel_->write(std::move(own));
}

void Call::end_stream() {
  if (is_streaming_.exchange(false)) channel_->end_stream(/*is_whole=*/true);
}

size_t Call::unsent_bytes() {
  while (!unsent_.empty() && unsent_.front().first.expired()) unsent_.pop_front();
  size_t bytes = 0;
  for (const auto& [chunk, size] : unsent_) bytes += size;
  return bytes;
}

}  // namespace pledger::service
