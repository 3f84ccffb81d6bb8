#include "consortium/json.h"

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
