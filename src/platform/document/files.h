// The JSON files that members pass to one another. Each says what it is in its "format".
#pragma once

#include "document/reader.h"

namespace pledger::document {

template <class T>
std::string hex_of(const T& value) {
  return to_hex(encode(value));
}

Json new_document(const std::string& kind, Json fields);
Result<> check_kind(const Json& document, const std::string& kind);

// Gives `read(reader)`, or fails with `bad_document`.
template <class Read>
auto read_object(Json object, Read read) {
  Reader reader(std::move(object), "bad_document");
  return reader.finish(read(reader));
}

template <class Read>
auto read_document(const Json& document, const std::string& kind, Read read) {
  return check_kind(document, kind).and_then([&] { return read_object(document, read); });
}

}  // namespace pledger::document
