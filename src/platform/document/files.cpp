#include "document/files.h"

namespace pledger::document {
namespace {

std::string format_of(const std::string& kind) { return "pledger-" + kind + "/1"; }

}  // namespace

Json new_document(const std::string& kind, Json fields) {
  fields["format"] = format_of(kind);
  return fields;
}

Result<> check_kind(const Json& document, const std::string& kind) {
  const auto format = document.find("format");
  if (format != document.end() && *format == format_of(kind)) return {};
  return fail("bad_document", "expected JSON whose \"format\" is " + format_of(kind));
}

}  // namespace pledger::document
