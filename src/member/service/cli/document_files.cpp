#include "service/cli/document_files.h"

namespace pledger::cli {

using nlohmann::json;

Result<json> read_json(const std::filesystem::path& file) {
  const Result<Bytes> bytes = read_file(file);
  PLEDGER_TRY(bytes);
  json document = document::parse_untrusted(as_text(*bytes));
  if (!document.is_object()) {
    return fail("bad_document", file.string() + " is not one of pledger's JSON files: " +
                                    document::kPlainObjectExpected);
  }
  return document;
}

Result<json> read_json_list(const Paths& files) {
  return read_each(files, read_json).map([](std::vector<json>&& documents) {
    return json(std::move(documents));
  });
}

Result<> write_json(const std::filesystem::path& file, const json& document, Access access) {
  return write_file(
      file, as_bytes(document.dump(2, ' ', false, json::error_handler_t::replace) + "\n"), access);
}

}  // namespace pledger::cli
