#include "consortium/json.h"

#include <set>

namespace pledger::consortium {
namespace {

std::string format_of(const std::string& kind) { return "pledger-" + kind + "/1"; }

const Json& field_in(const Json& object, const std::string& key, bool (Json::*is_fit)() const,
                     const char* kind) {
  const auto field = object.find(key);
  if (field == object.end()) reject_field(key, "it is missing");
  if (!((*field).*is_fit)()) reject_field(key, std::string("it must be ") + kind);
  return *field;
}

}  // namespace

Json parse_untrusted(std::string_view text, const Json::parser_callback_t& keep) {
  constexpr int kMaxDepth = 16;
  std::vector<std::set<std::string>> names;  // Of each open object or list.
  bool is_plain = true;
  const auto watch = [&](int depth, Json::parse_event_t event, const Json& parsed) {
    using enum Json::parse_event_t;
    is_plain = is_plain && depth <= kMaxDepth;
    if (is_plain && (event == object_start || event == array_start)) {
      names.resize(depth);
      names.emplace_back();
    } else if (is_plain && event == key) {
      is_plain = names[depth - 1].insert(parsed.get<std::string>()).second;
    }
    return false;  // Keeping values while watching would take time quadratic in a list's length.
  };
  std::ignore = Json::parse(text, watch, false);
  Json value = is_plain ? Json::parse(text, keep, false) : Json();
  return value.is_discarded() ? Json() : std::move(value);
}

void reject_field(const std::string& key, const std::string& problem) {
  throw std::invalid_argument("\"" + key + "\": " + problem);
}

std::string text_in(const Json& object, const std::string& key) {
  return field_in(object, key, &Json::is_string, "text");
}

uint64_t number_in(const Json& object, const std::string& key, uint64_t most) {
  const Json& number = field_in(object, key, &Json::is_number_integer, "a whole number");
  if (number < 0 || number.get<uint64_t>() > most)
    reject_field(key, "it must be from 0 to " + std::to_string(most));
  return number;
}

notes::Amount amount_in(const Json& object, const std::string& key) {
  return value_in(key, notes::parse_amount(text_in(object, key)));
}

const Json& list_in(const Json& object, const std::string& key) {
  return field_in(object, key, &Json::is_array, "a list");
}

const Json& object_in(const Json& object, const std::string& key) {
  return field_in(object, key, &Json::is_object, "an object");
}

Json new_document(const std::string& kind, Json fields) {
  fields["format"] = format_of(kind);
  return fields;
}

Result<> check_kind(const Json& document, const std::string& kind) {
  const auto format = document.find("format");
  if (format != document.end() && *format == format_of(kind)) return {};
  return fail("bad_document", "expected JSON whose \"format\" is " + format_of(kind));
}

}  // namespace pledger::consortium
