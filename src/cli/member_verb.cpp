// `pledger member keys`: what a party makes before it founds or joins a consortium.
#include <fmt/format.h>

#include "cli/member_files.h"
#include "cli/verbs.h"
#include "consortium/documents.h"
#include "service/cli/document_files.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;

struct KeysOptions {
  fs::path folder;
  std::string name;
  std::string role;
};

Result<> make_keys(const KeysOptions& options) {
  const Result<notes::Role> role = notes::parse_role(options.role);
  PLEDGER_TRY(role);
  PLEDGER_TRY(notes::check_new_names({&options.name, 1}));
  const fs::path seed_file = options.folder / kSeedFile;
  if (std::error_code ignored; fs::exists(seed_file, ignored)) {
    return fail("exists",
                seed_file.string() + " exists, and is never overwritten; choose another --dir");
  }
  const notes::Seed seed = notes::random_seed();
  PLEDGER_TRY(write_file(seed_file, as_bytes(notes::export_seed(seed) + "\n"), Access::owner_only));
  const auto enrolment = consortium::enrolment_of(options.name, *role, notes::spending_key(seed));
  PLEDGER_TRY(write_json(options.folder / kMemberFile, to_document(enrolment)));
  fmt::print("Publish {}. Keep {} secret and safe: it spends and restores everything.\n",
             (options.folder / kMemberFile).string(), seed_file.string());
  fmt::print("Its fingerprint is {}. Tell the banks that by another channel.\n",
             fingerprint_of(enrolment));
  return {};
}

}  // namespace

void add_member_verb(CLI::App& app) {
  auto options = std::make_shared<KeysOptions>();
  CLI::App* verb = app.add_subcommand("member", "Prepare to found or join a consortium")
                       ->require_subcommand(1)
                       ->add_subcommand("keys", "Make a member's seed and its public file");
  verb->add_option("--dir", options->folder, "A new folder for them")->required();
  verb->add_option("--name", options->name, "The member's name")->required();
  verb->add_option("--role", options->role, "bank or exporter")->required();
  on_run(*verb, [options] { return make_keys(*options); });
}

}  // namespace pledger::cli
