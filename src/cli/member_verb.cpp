// `pledger member`: a party's keys, before it joins a consortium and after they have leaked.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "base/descriptor.h"
#include "cli/member_files.h"
#include "cli/restore_options.h"
#include "cli/seed_calls.h"
#include "cli/verbs.h"
#include "consortium/documents.h"
#include "consortium/member_keys.h"
#include "service/cli/document_files.h"
#include "service/cli/wallet_calls.h"
#include "service/folder/carried_store.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;

struct KeysOptions {
  fs::path folder;
  std::string name;
  std::string role;
  fs::path replaced;
};

struct PublicFile {
  const char* name;
  nlohmann::json document;
  std::string fingerprint;
};

Result<notes::ViewingKey> read_replaced(const KeysOptions& options) {
  return read_file(options.replaced).and_then([](const Bytes& text) {
    return notes::find_viewing_key(as_text(text));
  });
}

Result<PublicFile> public_file_of(const KeysOptions& options, const notes::SpendingKey& key) {
  const Result<notes::Role> role = notes::parse_role(options.role);
  PLEDGER_TRY(role);
  if (options.replaced.empty()) {
    PLEDGER_TRY(notes::check_new_names({&options.name, 1}));
    const auto enrolment = consortium::enrolment_of(options.name, *role, key);
    return PublicFile{kMemberFile, to_document(enrolment), fingerprint_of(enrolment)};
  }
  return read_replaced(options).map([&](const notes::ViewingKey& replaced) {
    const auto change = consortium::new_key_of(options.name, *role, key, replaced);
    return PublicFile{kNewKeyFile, to_document(change), fingerprint_of(change)};
  });
}

void print_fingerprint(const std::string& fingerprint) {
  fmt::print("Its fingerprint is {}. Tell the banks that by another channel.\n", fingerprint);
}

// What an earlier run has made in this folder, to replace the same key.
std::optional<consortium::NewKey> earlier_new_key(const KeysOptions& options) {
  if (options.replaced.empty()) return std::nullopt;
  const auto replaced = read_replaced(options);
  const auto earlier = read_json(options.folder / kNewKeyFile).and_then(consortium::read_new_key);
  if (!replaced || !earlier || earlier->replaces != address_of(*replaced)) return std::nullopt;
  return *earlier;
}

// The banks may have enacted that seed's key already, so only a name or a role is put right.
Result<> keep_new_seed(const KeysOptions& options, const consortium::NewKey& earlier) {
  const auto seed = read_text_file(options.folder / kSeedFile).and_then(notes::import_seed);
  PLEDGER_TRY(seed);
  const Result<PublicFile> published = public_file_of(options, notes::spending_key(*seed));
  PLEDGER_TRY(published);
  const fs::path file = options.folder / published->name;
  const bool is_same =
      earlier.member.name == options.name &&
      earlier.member.bank.has_value() == (notes::parse_role(options.role) == notes::Role::bank);
  if (!is_same) PLEDGER_TRY(write_json(file, published->document));
  fmt::print("The new seed in {} is kept. Publish {}.\n", options.folder.string(), file.string());
  print_fingerprint(is_same ? fingerprint_of(earlier) : published->fingerprint);
  return {};
}

// Two runs at once would each print a fingerprint, and one would overwrite the other's seed.
Result<Descriptor> lock_keys_folder(const fs::path& folder) {
  PLEDGER_TRY(make_folders(fs::absolute(folder / kSeedFile).parent_path()));
  Descriptor held(::open((folder / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (held.get() >= 0 && ::flock(held.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return fail("folder_in_use", "another process is using " + folder.string());
  }
  return held;
}

Result<> make_keys(const KeysOptions& options) {
  if (const auto earlier = earlier_new_key(options)) return keep_new_seed(options, *earlier);
  notes::Seed seed = notes::random_seed();
  Result<PublicFile> published = public_file_of(options, notes::spending_key(seed));
  PLEDGER_TRY(published);
  const Result<Descriptor> held = lock_keys_folder(options.folder);
  PLEDGER_TRY(held);
  const fs::path seed_file = options.folder / kSeedFile;
  const fs::path viewing_file = options.folder / kViewingKeyFile;
  const fs::path public_file = options.folder / published->name;
  if (exists(unfinished(public_file)) && exists(seed_file)) {
    PLEDGER_TRY(read_seed(seed_file).map([&](const notes::Seed& earlier) { seed = earlier; }));
    published = public_file_of(options, notes::spending_key(seed));
    PLEDGER_TRY(published);
  } else {
    for (const fs::path& file : {seed_file, viewing_file}) {
      if (!exists(file)) continue;
      return fail("exists",
                  file.string() + " exists, and is never overwritten; choose another --dir");
    }
  }
  const notes::ViewingKey viewing_key = notes::viewing_key(notes::spending_key(seed));
  PLEDGER_TRY(write_json(unfinished(public_file), published->document));
  PLEDGER_TRY(write_file(seed_file, as_bytes(notes::export_seed(seed) + "\n"), Access::owner_only));
  PLEDGER_TRY(write_file(viewing_file, as_bytes(export_viewing_key(viewing_key) + "\n"),
                         Access::owner_only));
  PLEDGER_TRY(rename_durably(unfinished(public_file), public_file));
  fmt::print("Publish {}. Keep {} secret and safe: it spends and restores everything.\n",
             (options.folder / published->name).string(), seed_file.string());
  fmt::print(
      "Keep {} secret too, in another place: if the seed is lost, only it saves the balances.\n",
      viewing_file.string());
  print_fingerprint(published->fingerprint);
  return {};
}

Result<> lock(const Caller& caller) {
  return caller.print(
      caller.api.call("POST", "/v1/governance/lock", {}), [](const nlohmann::json& answer) {
        fmt::print("{} is locked until the banks give it a new key.\n", text_of(answer, "locked"));
      });
}

struct CarryOptions {
  fs::path config;
  fs::path old_store;
  fs::path old_seed;
};

Result<> carry_store(const CarryOptions& options) {
  PLEDGER_TRY(service::check_user_owns_wallet(options.config));
  const auto config = config::load<service::Config>(options.config);
  PLEDGER_TRY(config);
  const auto old_seed = read_seed(options.old_seed);
  PLEDGER_TRY(old_seed);
  PLEDGER_TRY(service::load_seed(*config).and_then([&](const notes::Seed& seed) {
    return service::carry_store({options.old_store, *old_seed}, config->data, seed);
  }));
  PLEDGER_TRY(service::reset_administrator(options.config,
                                           RestoreOptions{.is_restore = true}.occasion(*config)));
  fmt::print(
      "The wallet has the old store's history, and new credentials for `admin`. Start it, add its "
      "clerks, and then: pledger wallet confirm-restore\n");
  return {};
}

void add_carry_store(CLI::App& member) {
  auto options = std::make_shared<CarryOptions>();
  CLI::App& verb = *member.add_subcommand(
      "carry-store", "Give the stopped wallet of a new key what the old key's wallet had read");
  verb.add_option("store", options->old_store,
                  "The old wallet's data folder, a backup of it, or a backup's wallet.db")
      ->required();
  verb.add_option("--old-seed-file", options->old_seed, "Holds the seed that was replaced")
      ->required();
  verb.add_option("--config", options->config, "The new wallet's wallet.toml")->required();
  on_run(verb, [options] { return carry_store(*options); });
}

}  // namespace

void add_member_verb(CLI::App& app) {
  auto options = std::make_shared<KeysOptions>();
  CLI::App& member =
      *app.add_subcommand("member", "Make a member's keys, lock them, or move to new ones")
           ->require_subcommand(1);
  CLI::App* verb = member.add_subcommand("keys", "Make a member's seed and its public file");
  verb->add_option("--dir", options->folder, "A new folder for them")->required();
  verb->add_option("--name", options->name, "The member's name")->required();
  verb->add_option("--role", options->role, "bank or exporter")->required();
  verb->add_option("--replaces", options->replaced,
                   "For a member's new key, the file with its present viewing key");
  on_run(*verb, [options] { return make_keys(*options); });
  on_call_by_clerk_or_seed(
      *member.add_subcommand("lock", "Stop this member's seed from doing anything, for good"),
      lock);
  add_carry_store(member);
}

}  // namespace pledger::cli
