#include "service/api/input.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "consortium/json.h"
#include "consortium/times.h"
#include "sheets/text.h"

namespace pledger::service {

using nlohmann::json;

json body_of(const Call& call) { return consortium::parse_untrusted(as_text(call.request.body)); }

Input Input::of_body(const Call& call) { return Input(body_of(call)); }

Input Input::of_query(const Call& call) { return Input(json(call.request.query())); }

Input::Input(json object) : unread_(std::move(object)) {
  if (unread_.is_object()) return;
  unread_ = json::object();
  complain("a JSON object in UTF-8 was expected, with no name twice");
}

std::optional<std::string> Input::optional_text(const std::string& name) {
  const json value = take(name);
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_null()) complain(fmt::format("`{}` must be a string", name));
  return std::nullopt;
}

std::string Input::text(const std::string& name) {
  std::optional<std::string> value = optional_text(name);
  if (!value) complain(fmt::format("`{}` is missing", name));
  return std::move(value).value_or("");
}

bool Input::flag(const std::string& name) {
  const json value = take(name);
  if (!value.is_null() && !value.is_boolean()) {
    complain(fmt::format("`{}` must be true or false", name));
  }
  return value == true;
}

std::optional<std::vector<std::string>> Input::optional_texts(const std::string& name) {
  const json value = take(name);
  const auto is_string = [](const json& item) { return item.is_string(); };
  if (value.is_array() && std::all_of(value.begin(), value.end(), is_string)) {
    return value.get<std::vector<std::string>>();
  }
  if (!value.is_null()) complain(fmt::format("`{}` must be a list of strings", name));
  return std::nullopt;
}

std::vector<Input> Input::objects(const std::string& name, size_t most) {
  json value = take(name);
  std::vector<Input> objects;
  if (!value.is_array() || value.empty() || value.size() > most) {
    complain(fmt::format("`{}` must be a list of 1 to {} objects", name, most));
    return objects;
  }
  for (json& item : value) objects.emplace_back(std::move(item));
  return objects;
}

std::optional<uint64_t> Input::number(const std::string& name, uint64_t least, uint64_t most) {
  const std::optional<std::string> text = optional_text(name);
  uint64_t value = 0;
  if (!text) return std::nullopt;
  if (absl::SimpleAtoi(*text, &value) && value >= least && value <= most) return value;
  complain(fmt::format("`{}` must be a whole number from {} to {}", name, least, most));
  return std::nullopt;
}

std::optional<uint64_t> Input::time_ms(const std::string& name) {
  const std::optional<std::string> text = optional_text(name);
  if (!text) return std::nullopt;
  for (const char* midnight : {"", "T00:00:00Z"}) {
    if (const auto time = consortium::parse_time(*text + midnight)) return *time;
  }
  complain(fmt::format("`{}` must be like 2027-03-31 or 2027-03-31T17:00:00Z", name));
  return std::nullopt;
}

Result<> Input::check() const {
  if (complaint_) return fail("bad_request", *complaint_);
  if (unread_.empty()) return {};
  return fail("bad_request",
              fmt::format("{} is not known here", sheets::quoted(unread_.begin().key())));
}

json Input::take(const std::string& name) {
  const auto found = unread_.find(name);
  if (found == unread_.end()) return nullptr;
  json value = std::move(*found);  // Never copied: that would recurse as deep as the sender chose.
  unread_.erase(found);
  return value;
}

void Input::complain(std::string message) {
  if (!complaint_) complaint_ = std::move(message);
}

}  // namespace pledger::service
