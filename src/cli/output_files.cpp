#include "cli/output_files.h"

#include <absl/strings/match.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "cli/member_files.h"
#include "host/folder.h"
#include "service/folder/store_file.h"
#include "store/names.h"
#include "validator/recovery/recovery_act.h"
#include "validator/server/keys.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;

std::string head_of(const fs::path& file) {
  constexpr size_t kHeadBytes = 1 << 20;
  std::string head(kHeadBytes, '\0');
  std::ifstream stream(file, std::ios::binary);
  head.resize(stream.read(head.data(), std::ssize(head)).gcount());
  return head;
}

// The public halves of keys are JSON too, but no `--out` writes them.
bool is_document(const fs::path& file) {
  constexpr std::array kBesideKeys{kMemberFile, kNewKeyFile, validator::kPublicFile};
  return std::ranges::count(kBesideKeys, file.filename().string()) == 0 &&
         nlohmann::json::accept(std::ifstream(file));
}

bool is_sheet(const fs::path& file, std::string_view head) {
  const std::string name = file.filename();
  if (absl::EndsWithIgnoreCase(name, ".csv") || absl::EndsWithIgnoreCase(name, ".xlsx"))
    return true;
  // Under another name, it begins as a workbook, a file's result or a list of links does.
  return std::ranges::any_of(std::array{"PK\3\4", "\uFEFF\"row\",", "\uFEFF\"Name\",\"Label\","},
                             [&](const char* start) { return head.starts_with(start); });
}

bool has_form(const fs::path& file, std::string_view form) {
  const std::string head = head_of(file);
  if (absl::StrContains(head, "pledger-seed-") || absl::StrContains(head, "PRIVATE KEY-----"))
    return false;
  if (form == kSheetOutput) return is_sheet(file, head);
  if (form == kRequestOutput) return head.starts_with("-----BEGIN CERTIFICATE REQUEST-----");
  if (form == kViewingKeyOutput) return head.starts_with("pledger-viewing-key-");
  if (form == kActOutput)
    return read_file(file).and_then(validator::decode_recovery_act).has_value();
  return head.starts_with('{') && is_document(file);
}

// An empty file may be a script's temporary one, or a log that a store has open.
bool is_beside_a_store(const fs::path& file) {
  return std::ranges::any_of(std::array{service::kStoreFile, host::kMailFile, store::kIdentityName},
                             [&](const char* name) { return exists(file.parent_path() / name); });
}

std::string refusal_of_output(const std::string& name, std::string_view form) {
  std::error_code is_none;
  const uintmax_t size = fs::file_size(name, is_none);
  if (is_none) return "";
  const fs::path file = fs::canonical(name);
  if (size == 0 ? !is_beside_a_store(file) : has_form(file, form)) return "";
  return name + " exists, and is not what this command writes, so choose another name";
}

}  // namespace

void guard_output_files(CLI::App& verb) {
  for (CLI::Option* option : verb.get_options()) {
    if (!option->check_lname("out") && !option->check_lname("result")) continue;
    const std::string form = option->check_lname("result") ? kSheetOutput : option->get_type_name();
    option->check([form](const std::string& name) { return refusal_of_output(name, form); });
  }
  for (CLI::App* below : verb.get_subcommands({})) guard_output_files(*below);
}

}  // namespace pledger::cli
