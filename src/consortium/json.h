// Reading fields of untrusted JSON. The readers throw, and `read_object` makes that an Error.
#pragma once

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "document/reader.h"
#include "notes/amount.h"

namespace pledger::consortium {

using Json = nlohmann::json;

using document::parse_untrusted;

template <class T>
std::string hex_of(const T& value) {
  return to_hex(encode(value));
}

[[noreturn]] void reject_field(const std::string& key, const std::string& problem);

template <class T>
T value_in(const std::string& key, Result<T> result) {
  if (!result) reject_field(key, result.error().message);
  return std::move(*result);
}

std::string text_in(const Json& object, const std::string& key);
uint64_t number_in(const Json& object, const std::string& key, uint64_t most = INT64_MAX);
notes::Amount amount_in(const Json& object, const std::string& key);
const Json& list_in(const Json& object, const std::string& key);
const Json& object_in(const Json& object, const std::string& key);

template <class T>
T hex_in(const Json& object, const std::string& key) {
  const std::optional<Bytes> bytes = from_hex(text_in(object, key));
  if (!bytes) reject_field(key, "it must be hexadecimal");
  return value_in(key, decode<T>(*bytes));
}

// Applies `read`, which returns a Result, to each item of a list.
template <class Read>
auto items_in(const Json& object, const std::string& key, Read read) {
  std::vector<typename std::invoke_result_t<Read, const Json&>::value_type> items;
  for (const Json& item : list_in(object, key)) items.push_back(value_in(key, read(item)));
  return items;
}

template <class Read>
auto read_object(Read read) -> Result<decltype(read())> {
  try {
    return read();
  } catch (const std::invalid_argument& error) {
    return fail("bad_document", error.what());
  }
}

Json new_document(const std::string& kind, Json fields);
Result<> check_kind(const Json& document, const std::string& kind);

template <class Read>
auto read_document(const Json& document, const std::string& kind, Read read)
    -> Result<decltype(read())> {
  PLEDGER_TRY(check_kind(document, kind));
  return read_object(read);
}

}  // namespace pledger::consortium
