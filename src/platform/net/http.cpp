#include "net/http.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

namespace pledger::net {
namespace {

std::string decode_query_part(const std::string& part) {
  return percent_decode(absl::StrReplaceAll(part, {{"+", " "}}));
}

std::vector<std::pair<std::string, std::string>> parameters_of(const HttpRequest& request) {
  const std::string& target = request.target;
  const std::string text = target.substr(std::min(request.path().size() + 1, target.size()));
  std::vector<std::pair<std::string, std::string>> all;
  for (const auto pair : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(pair, absl::MaxSplits('=', 1));
    all.emplace_back(decode_query_part(parts.first), decode_query_part(parts.second));
  }
  return all;
}

}  // namespace

std::optional<std::string_view> find_header(const Headers& headers, std::string_view name) {
  for (const auto& [key, value] : headers) {
    if (absl::EqualsIgnoreCase(key, {name.data(), name.size()})) return value;
  }
  return std::nullopt;
}

std::string_view HttpRequest::path() const {
  return std::string_view(target).substr(0, target.find('?'));
}

std::map<std::string, std::string> HttpRequest::query() const {
  auto all = parameters_of(*this);
  return {std::move_iterator(all.begin()), std::move_iterator(all.end())};
}

std::optional<std::string> HttpRequest::repeated_parameter() const {
  if (target.find('&') == std::string::npos) return std::nullopt;
  std::set<std::string> seen;
  for (const auto& [name, value] : parameters_of(*this)) {
    if (!seen.insert(name).second) return name;
  }
  return std::nullopt;
}

size_t body_size(const HttpReply& reply) {
  size_t size = 0;
  for (const SharedBytes& piece : reply.body) size += piece->size();
  return size;
}

HttpReply make_reply(unsigned status, std::string_view content_type, std::string_view body) {
  return {status, {{"Content-Type", std::string(content_type)}}, {share(body)}};
}

HttpReply error_reply(unsigned status, std::string_view code, std::string_view message) {
  const nlohmann::json body = {{"error", {{"code", code}, {"message", message}}}};
  return make_reply(status, "application/json",
                    body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char letter : text) {
    if (absl::ascii_isalnum(letter) || absl::StrContains("-._~", static_cast<char>(letter))) {
      encoded += static_cast<char>(letter);
    } else {
      encoded += fmt::format("%{:02X}", letter);
    }
  }
  return encoded;
}

std::string percent_decode(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const auto escaped =
        text.front() == '%' && text.size() >= 3 ? from_hex(text.substr(1, 2)) : std::nullopt;
    decoded += escaped ? static_cast<char>(escaped->front()) : text.front();
    text.remove_prefix(escaped ? 3 : 1);
  }
  return decoded;
}

}  // namespace pledger::net
