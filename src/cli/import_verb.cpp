// `pledger import`: a spreadsheet of draws and repayments.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <thread>

#include "base/files.h"
#include "cli/wallet_calls.h"
#include "sheets/sheet.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kBetweenLooks{500};

struct ImportOptions {
  std::string file;
  bool only_preview = false;
  std::string decimal;
  sheets::ReadOptions read;
  CallerOptions caller;
};

Result<Bytes> read_within_limit(const std::string& file) {
  std::error_code unknown;
  const size_t size = std::filesystem::file_size(file, unknown);
  if (!unknown) PLEDGER_TRY(sheets::check_size(size));
  return read_file(file);
}

Error print_refusal(const sheets::Refusal& refusal) {
  static const std::map<std::string, std::string> kHints = {
      {"columns_unclear", " (--reference-column, --operation-column, --amount-column)"},
      {"encoding_unclear", " (--encoding)"},
      {"number_format_unclear", " (--decimal point or --decimal comma)"},
      {"unreadable_text", " (--encoding)"}};
  std::string listing;
  for (const sheets::BadRow& row : refusal.bad_rows) {
    listing += fmt::format("row {}: {}\n", row.number, row.problem);
  }
  fmt::print(stderr, "{}", listing);
  Error error = refusal.error;
  if (kHints.contains(error.code)) error.message += kHints.at(error.code);
  return error;
}

void print_preview(const sheets::Sheet& sheet) {
  fmt::print("Read as {}, with a decimal {}.\n", sheet.encoding, name_of(sheet.number_format));
  if (sheet.ref_to_check) {
    fmt::print("To enter it, check the reference {:?} and state the --encoding.\n",
               *sheet.ref_to_check);
  }
  for (const auto& [name, sum] :
       {std::pair("draws", sheet.draws), {"repayments", sheet.repayments}}) {
    fmt::print("{:<11}{:>7}{:>22}\n", name, sum.count, to_string(sum.total));
  }
  std::fflush(stdout);
}

Result<json> upload(const Caller& caller, const ImportOptions& options, Bytes content) {
  std::vector<std::pair<std::string, std::string>> query = {
      {"name", std::filesystem::path(options.file).filename()}, {"decimal", options.decimal}};
  for (const auto& option : sheets::kTextOptions) {
    query.emplace_back(option.name, options.read.*option.value);
  }
  return caller.api
      .send({.method = "POST",
             .target = service::with_query("/v1/imports", query),
             .headers = {{"Content-Type", "text/csv"}},
             .body = std::move(content)})
      .and_then(service::read_response)
      .map_error([](Error error) {
        if (service::is_passing(error)) error.message += ". Importing again does nothing twice";
        return error;
      });
}

std::string progress_line(const json& import) {
  std::string line = text_of(import, "committed") + " of " + text_of(import, "rows") + " committed";
  for (const char* kind : {"pending", "awaiting_approval", "refused", "rejected", "conflicts"}) {
    if (import[kind] != 0) line += fmt::format(", {} {}", text_of(import, kind), kind);
  }
  return absl::StrReplaceAll(line, {{"_", " "}});
}

// The wallet has the whole file, so its being away only delays this.
Result<json> watch(const Caller& caller, json import) {
  for (std::string shown; import["pending"] != 0;) {
    const std::string line = progress_line(import);
    if (std::exchange(shown, line) != line) fmt::print(stderr, "{}\n", line);
    std::this_thread::sleep_for(kBetweenLooks);
    const auto newer = caller.api.get("/v1/imports/" + text_of(import, "id"));
    if (!newer && !service::is_passing(newer.error())) return newer;
    if (newer) import.update(*newer);
  }
  return import;
}

Result<> report(const Caller& caller, const json& import) {
  const auto setbacks = caller.api.get("/v1/imports/" + text_of(import, "id") + "/setbacks");
  PLEDGER_TRY(setbacks);
  for (const json& row : (*setbacks)["rows"]) {
    fmt::print(stderr, "row {}: {}\n", text_of(row, "row"), describe(row));
  }
  PLEDGER_TRY(caller.print(import, [](const json& shown) {
    if (shown["repeat"] == true)
      fmt::print("These rows were imported before: none is entered twice.\n");
    fmt::print("{}\n", progress_line(shown));
  }));
  if (import["committed"] == import["rows"]) return {};
  throw CLI::RuntimeError(import["awaiting_approval"] == 0 ? kExitRefused : kExitNotFinal);
}

Result<> run_import(ImportOptions options) {
  options.read.number_format = sheets::number_format_named(options.decimal);
  auto content = read_within_limit(options.file);
  PLEDGER_TRY(content);
  const auto sheet = sheets::read_sheet(*content, options.read);
  if (!sheet) return fail(print_refusal(sheet.error()));
  if (!options.caller.wants_json) {
    print_preview(*sheet);
  } else if (options.only_preview) {
    fmt::print("{}\n", sheets::totals_json(sheet->draws, sheet->repayments).dump());
  }
  if (options.only_preview) return {};
  if (const Result<> sure = check_encoding_is_sure(*sheet); !sure) {
    return fail(print_refusal({sure.error()}));
  }
  const auto caller = options.caller.connect();
  PLEDGER_TRY(caller);
  return upload(*caller, options, std::move(*content))
      .and_then([&](const json& import) { return watch(*caller, import); })
      .and_then([&](const json& import) { return report(*caller, import); });
}

}  // namespace

void add_import_verb(CLI::App& app) {
  auto options = std::make_shared<ImportOptions>();
  CLI::App& verb = *app.add_subcommand("import", "Enter a CSV file of draws and repayments");
  verb.add_option("file", options->file, "At most 16 MiB and 200,000 rows")->required();
  verb.add_flag("--preview", options->only_preview, "Only show its totals. This needs no wallet");
  verb.add_option("--decimal", options->decimal, "The number format: 1,250.50 or 1.250,50")
      ->check(CLI::IsMember({"point", "comma"}));
  for (const auto& option : sheets::kTextOptions) {
    verb.add_option("--" + absl::StrReplaceAll(option.name, {{"_", "-"}}),
                    options->read.*option.value, option.help);
  }
  options->caller.add_to(verb);
  verb.footer(
      "Exits 1 if the file cannot be read, 2 if a row did not commit, and 3 if rows await "
      "approval.");
  on_run(verb, [options] { return run_import(*options); });
}

}  // namespace pledger::cli
