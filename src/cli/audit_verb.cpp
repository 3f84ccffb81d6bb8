#include <fmt/format.h>

#include <absl/cleanup/cleanup.h>

#include "archive/contents.h"
#include "audit/audit.h"
#include "audit/seal_download.h"
#include "base/files.h"
#include "chain/feed.h"
#include "cli/progress.h"
#include "cli/verbs.h"
#include "consortium/act_check.h"
#include "discovery/discovery.h"
#include "proof/mock.h"
#include "protocol/routes.h"
#include "service/cli/wallet_calls.h"
#include "store/file_system.h"
#include "store/names.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;

struct AuditOptions {
  std::vector<std::string> folders;
  fs::path genesis;
  fs::path scratch;
  std::string validator;
  std::string archive;
};

void print_report(const audit::Report& report, const AuditOptions& options) {
  const ledger::SealVote& certified = report.certified;
  if (certified.number == 0) {
    fmt::print(
        "These seals keep the rules, but no certificate shows that they are the ledger's.\n");
  } else {
    fmt::print("The ledger is sound up to seal {}.\n", certified.number);
    fmt::print("  digest: {}\n", to_hex(certified.hash));
  }
  if (report.seals > certified.number) {
    fmt::print("  also judged and counted, though not certified: up to seal {}, with the hash {}\n",
               report.seals, to_hex(report.digest));
  }
  fmt::print("  transactions, each judged again and its proof verified: {}\n", report.transactions);
  fmt::print("  acts, the genesis included: {}\n", report.acts);
  fmt::print("  aborted transactions, taken as recorded: {}\n", report.carried_aborts);
  if (report.filler_rows > 0) {
    fmt::print("  filler rows that age this test ledger, with no proofs: {}\n", report.filler_rows);
  }
  for (size_t copy = 0; copy < options.folders.size(); ++copy) {
    if (const uint64_t lacking = report.shards_lacking_in_copy[copy]; lacking > 0) {
      fmt::print(
          "  {} has no sound shard of {} of the {} coded segments. The rest of it agrees, up to "
          "its last seal: {}\n",
          options.folders[copy], lacking, report.coded_segments, report.seals_in_copy[copy]);
      continue;
    }
    fmt::print("  {} agrees, up to its last seal: {}\n", options.folders[copy],
               report.seals_in_copy[copy]);
  }
}

// One folder has only a shard of each coded seal, so the audit reads those from a running
// validator.
Result<audit::FetchSeals> feed_of(const ledger::Charter& charter, const std::string& address) {
  const auto parsed = net::parse_address(address);
  PLEDGER_TRY(parsed);
  // It may have joined since the genesis.
  const auto tls = discovery::trust_members(
      *discovery::ask_for_updates(ledger::ValidatorSet::of_founders(charter), std::array{*parsed}));
  PLEDGER_TRY(tls);
  return [at = *parsed, tls = *tls](ledger::SealNumber first) {
    return audit::download_seals(at, tls, first).map_error([](Error error) {
      error.message += "; name more folders, or another with --validator";
      return error;
    });
  };
}

Result<std::shared_ptr<chain::Source>> open_archive(const ledger::Charter& charter,
                                                    const std::string& place) {
  if (std::error_code ignored; fs::is_directory(place, ignored)) {
    return archive::Contents::open(place, bucket::open_folder(place),
                                   ledger::ValidatorSet::of_founders(charter));
  }
  const auto address = net::parse_address(place);
  if (!address) return fail("not_found", place + " is neither a folder nor HOST:PORT");
  return chain::open_feed(*address, discovery::trust_anyone());
}

// The audit judges whatever it gets, so this need not check it.
audit::FetchSeals feed_of(const std::shared_ptr<chain::Source>& archive) {
  return [archive](ledger::SealNumber first) -> Result<std::vector<ledger::SealFiles>> {
    auto seals = seals_from(*archive, first, protocol::kMaxFeedSeals);
    if (seals && seals->empty()) return fail("not_found", archive->name() + " ends before them");
    return seals;
  };
}

// By default, the validator that last ran on the first folder.
Result<audit::FetchSeals> feed_for(const ledger::Charter& charter, const AuditOptions& options) {
  if (!options.validator.empty()) return feed_of(charter, options.validator);
  return store::files_of(options.folders.front())
      .and_then([](const fs::path& files) { return read_text_file(files / store::kAddressName); })
      .and_then([&](const std::string& address) { return feed_of(charter, address); })
      .value_or(nullptr);
}

Result<> run_audit(const AuditOptions& options) {
  const auto genesis = read_file(options.genesis).and_then(ledger::decode_genesis);
  PLEDGER_TRY(genesis);
  std::vector<std::unique_ptr<store::FileSystem>> disks;
  std::vector<audit::Copy> copies;
  for (const std::string& folder : options.folders) {
    auto disk = store::view_folder(folder);
    PLEDGER_TRY(disk);
    copies.push_back({folder, disks.emplace_back(std::move(*disk)).get()});
  }
  const auto archive =
      options.archive.empty() ? nullptr : open_archive(genesis->charter, options.archive);
  PLEDGER_TRY(archive);
  if (!*archive && copies.empty())
    return fail("bad_request", "name a validator's data folder, or an archive with --archive");
  const auto feed = *archive ? feed_of(*archive) : feed_for(genesis->charter, options);
  PLEDGER_TRY(feed);

  std::string scratch_folder = options.scratch / "pledger-audit-XXXXXX";
  if (::mkdtemp(scratch_folder.data()) == nullptr) {
    return fail(store::kIoError, "cannot write in " + options.scratch.string() + "; set --scratch");
  }
  const absl::Cleanup remove_scratch = [&] { fs::remove_all(scratch_folder); };
  const auto scratch = store::open_folder(scratch_folder);
  PLEDGER_TRY(scratch);
  const proof::MockVerifier verifier;
  const ledger::ActCheck check_acts = consortium::check_acts;
  const audit::Progress progress = progress_each_few_seconds();
  const auto report =
      copies.empty()
          ? audit::audit(*genesis, *archive, verifier, check_acts, **scratch, progress)
          : audit::audit(*genesis, copies, verifier, check_acts, **scratch, progress, *feed);
  PLEDGER_TRY(report);
  print_report(*report, options);
  if (report->certified.number == 0) throw CLI::RuntimeError(kExitNotFinal);
  return {};
}

}  // namespace

void add_audit_verb(CLI::App& app) {
  auto options = std::make_shared<AuditOptions>();
  CLI::App* verb =
      app.add_subcommand("audit", "Replay a ledger from its genesis, and verify every proof");
  verb->add_option("folders", options->folders, "Validators' data folders, which must agree");
  CLI::Option* archive = verb->add_option(
      "--archive", options->archive,
      "An archive's HOST:PORT or folder of objects. Beside data folders, it gives the coded seals");
  verb->add_option("--genesis", options->genesis, "The ledger's genesis file")->required();
  verb->add_option("--validator", options->validator,
                   "HOST:PORT of a validator to ask for coded seals; default the first folder's")
      ->excludes(archive);
  verb->add_option("--scratch", options->scratch, "Where to keep 290 bytes a transaction meanwhile")
      ->envname("TMPDIR")
      ->default_val("/tmp");
  on_run(*verb, [options] { return run_audit(*options); });
}

}  // namespace pledger::cli
