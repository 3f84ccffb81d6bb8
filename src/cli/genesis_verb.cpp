// `pledger genesis`: founding a real consortium, with no ledger running.
#include <fmt/format.h>

#include "base/clocks.h"
#include "cli/arguments.h"
#include "cli/member_files.h"
#include "cli/verbs.h"
#include "consortium/ceremony.h"
#include "consortium/documents.h"
#include "consortium/founder_list.h"
#include "crypto/random.h"
#include "ledger/old_disks.h"
#include "proof/mock.h"
#include "service/cli/document_files.h"
#include "validator/server/keys.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;
using namespace consortium;

std::string who_checks_proofs(uint32_t verifiers) {
  if (verifiers == ledger::kEveryValidatorVerifies) return "Every validator checks each proof.";
  if (verifiers > 1) return fmt::format("{} operators check each proof.", verifiers);
  return "Only one operator checks each proof, so any one of them could admit a false proof.";
}

void print_draft(const Founding& founding) {
  const auto banks = std::ranges::count_if(
      founding.members, [](const Enrolment& one) { return one.bank.has_value(); });
  for (const std::string& line : list_of(founding)) fmt::print("{}\n", line);
  fmt::print("{}: {} banks, {} exporters and {} validators, with a capacity of {}.\n",
             founding.charter.name, banks, founding.members.size() - banks,
             founding.charter.validators.size(), to_string(founding.capacity));
  fmt::print("{}\n", who_checks_proofs(founding.charter.verifiers));
  const size_t voters = founding.charter.validators.size();
  const uint16_t bound = founding.old_disks.value_or(ledger::largest_minority(voters));
  fmt::print("The bound on old disks is {}, so a start after a power cut needs {} validators.\n",
             bound, ledger::needed_for_cold_start(voters, bound));
  fmt::print("With these founders, the ledger can grow to {} validators.\n",
             2 * ledger::needed_for_cold_start(voters, bound));
  fmt::print("The pool's total can be opened once in {:g} days.\n",
             static_cast<double>(founding.decryption_interval_ms) / kDayMs);
}

Result<> check_founders(const Founding& founding, const fs::path& list) {
  if (list.empty()) return {};
  return read_text_file(list).and_then(
      [&](const std::string& text) { return check_against_list(founding, text); });
}

void print_check(const fs::path& list) {
  fmt::print("{}\n", list.empty() ? "Nothing has checked the keys above. Compare them with what "
                                    "their owners told you, or give a list with --expect."
                                  : "The names and keys are just those of " + list.string() + ".");
}

void add_expect(CLI::App& verb, fs::path& list) {
  verb.add_option(
          "--expect", list,
          "Refuse a draft that differs from this list, with FINGERPRINT ROLE NAME on each line")
      ->check(CLI::ExistingFile);
}

struct DraftOptions {
  std::string name;
  std::string capacity;
  Paths members;
  Paths validators;
  std::string verifiers = "2";
  double interval_days = static_cast<double>(kDefaultDecryptionIntervalMs) / kDayMs;
  std::optional<uint16_t> old_disks;
  fs::path out;
};

Result<> draft(const DraftOptions& options) {
  const auto capacity = notes::parse_amount(options.capacity);
  const auto members = read_each(options.members, [](const fs::path& file) {
    return read_json(file).and_then(read_enrolment);
  });
  const auto validators = read_each(options.validators, validator::read_public_file);
  PLEDGER_TRY(capacity);
  PLEDGER_TRY(members);
  PLEDGER_TRY(validators);
  const Founding founding{{.name = options.name,
                           .nonce = crypto::random<decltype(ledger::Charter::nonce)>(),
                           .validators = *validators,
                           .verifiers = options.verifiers == "all"
                                            ? ledger::kEveryValidatorVerifies
                                            : static_cast<uint32_t>(std::stoul(options.verifiers)),
                           .founded_unix_ms = wall_clock_ms()},
                          *capacity,
                          static_cast<uint64_t>(options.interval_days * kDayMs),
                          *members,
                          options.old_disks};
  PLEDGER_TRY(check(founding));
  print_draft(founding);
  return write_json(options.out, to_document(founding));
}

struct OpenOptions {
  fs::path draft;
  fs::path expected;
  fs::path keys;
  std::string share;
  fs::path out;
};

// Two openings for one draft share a blinding, so they would show the difference of their shares.
Result<> hold_to_one_share(const fs::path& keys, const Founding& founding, notes::Amount share) {
  const fs::path record = keys / ("share-" + to_hex(founding_intake(founding).nonce));
  const std::string line = "pledger-own-share/1 " + to_string(share) + "\n";
  if (const Result<Bytes> earlier = read_file(record); earlier && as_text(*earlier) != line) {
    return fail("conflict",
                "this bank took another share in this draft; to change it, start from a new draft");
  }
  return write_file(record, as_bytes(line), Access::owner_only);
}

// An opening is random, so a second one would give another genesis under the same charter.
Result<nlohmann::json> first_opening(const fs::path& keys, const Founding& founding,
                                     const nlohmann::json& made) {
  const fs::path kept = keys / ("opening-" + to_hex(founding_intake(founding).nonce));
  if (exists(kept)) return read_json(kept);
  return write_json(kept, made).map([&] { return made; });
}

// The draft's time is that of the first seal, and no later seal can precede it.
Result<> check_not_in_future(const Founding& founding) {
  constexpr uint64_t kSlackMs = 60'000;
  if (founding.charter.founded_unix_ms <= wall_clock_ms() + kSlackMs) return {};
  return fail("bad_founding",
              fmt::format("the draft is dated {}, which is in the future; check this machine's "
                          "clock and the drafter's, and start from a new draft",
                          format_time(founding.charter.founded_unix_ms)));
}

Result<> open(const OpenOptions& options) {
  const auto founding = read_json(options.draft).and_then(read_founding);
  const auto share = notes::parse_amount(options.share);
  const auto seed = read_seed(options.keys / kSeedFile);
  PLEDGER_TRY(founding);
  PLEDGER_TRY(share);
  PLEDGER_TRY(seed);
  PLEDGER_TRY(check_not_in_future(*founding));
  PLEDGER_TRY(check_founders(*founding, options.expected));
  const auto opening =
      open_share(*founding, notes::spending_key(*seed), *share, proof::MockProver());
  PLEDGER_TRY(opening);
  PLEDGER_TRY(hold_to_one_share(options.keys, *founding, *share));
  const auto first = first_opening(options.keys, *founding, to_document(OpeningFile{*opening}));
  PLEDGER_TRY(first);
  print_draft(*founding);
  print_check(options.expected);
  fmt::print("Publish {}, which hides your share.\n", options.out.string());
  return write_json(options.out, *first);
}

struct AssembleOptions {
  fs::path draft;
  fs::path expected;
  Paths openings;
  fs::path folder;
};

Result<> assemble(const AssembleOptions& options) {
  const auto founding = read_json(options.draft).and_then(read_founding);
  const auto openings = read_each(options.openings, [](const fs::path& file) {
    return read_json(file).and_then(read_opening).map([](const OpeningFile& opening) {
      return opening.transaction;
    });
  });
  PLEDGER_TRY(founding);
  PLEDGER_TRY(openings);
  PLEDGER_TRY(check_founders(*founding, options.expected));
  const Result<Assembled> assembled =
      consortium::assemble(*founding, *openings, proof::MockVerifier());
  PLEDGER_TRY(assembled);
  PLEDGER_TRY(write_file(options.folder / "genesis", ledger::encode_genesis(assembled->genesis)));
  PLEDGER_TRY(write_file(options.folder / "charter", ledger::encode_charter(founding->charter)));
  print_draft(*founding);
  print_check(options.expected);
  fmt::print("The shares add up to the capacity. Every founder should get this first seal:\n{}\n",
             to_hex(assembled->first_seal));
  return {};
}

void add_draft(CLI::App& genesis) {
  auto options = std::make_shared<DraftOptions>();
  CLI::App* verb = genesis.add_subcommand("draft", "Gather the public files into a draft");
  verb->add_option("--name", options->name, "The ledger's name")->required();
  verb->add_option("--capacity", options->capacity, "The pool's size: the sum of the banks' shares")
      ->required();
  verb->add_option("--members", options->members, "Each founding member's member.json")->required();
  verb->add_option("--validators", options->validators, "Each validator's validator.json, in order")
      ->required();
  verb->add_option("--verifiers", options->verifiers, "How many operators check each proof, or all")
      ->capture_default_str()
      ->transform((plain_decimal() & CLI::Range(1, 1000)) | CLI::IsMember({"all"}));
  verb->add_option("--opening-interval-days", options->interval_days,
                   "The least time between two openings of the pool's total")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 36'500.0));
  verb->add_option(
      "--old-disks", options->old_disks,
      "How many validators' disks may be old at once; the largest minority by default");
  verb->add_option("--out", options->out, "The draft to write")->required();
  on_run(*verb, [options] { return draft(*options); });
}

void add_open(CLI::App& genesis) {
  auto options = std::make_shared<OpenOptions>();
  CLI::App* verb =
      genesis.add_subcommand("open", "As a bank, agree to a draft and take up your share");
  verb->add_option("draft", options->draft, "The draft")->required();
  verb->add_option("--keys", options->keys, "The folder that `pledger member keys` made")
      ->required();
  verb->add_option("--share", options->share, "Your share of the capacity")
      ->required()
      ->envname("PLEDGER_SHARE");
  verb->add_option("--out", options->out, "The opening to write")->required();
  add_expect(*verb, options->expected);
  on_run(*verb, [options] { return open(*options); });
}

void add_assemble(CLI::App& genesis) {
  auto options = std::make_shared<AssembleOptions>();
  CLI::App* verb = genesis.add_subcommand(
      "assemble", "Check the openings, and write the genesis and the charter");
  verb->add_option("draft", options->draft, "The draft")->required();
  verb->add_option("openings", options->openings, "Every bank's opening")->required();
  verb->add_option("--dir", options->folder, "Where to write them")->required();
  add_expect(*verb, options->expected);
  on_run(*verb, [options] { return assemble(*options); });
}

}  // namespace

void add_genesis_verb(CLI::App& app) {
  CLI::App* genesis =
      app.add_subcommand("genesis", "Found a consortium from its members' public files");
  genesis->require_subcommand(1);
  add_draft(*genesis);
  add_open(*genesis);
  add_assemble(*genesis);
}

}  // namespace pledger::cli
