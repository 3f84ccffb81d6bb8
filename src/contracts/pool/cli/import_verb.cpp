// `pledger import`: a spreadsheet of requests.
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <thread>

#include "base/files.h"
#include "contracts/pool/cli/import_report.h"
#include "contracts/pool/cli/verbs.h"
#include "contracts/pool/files/sheet.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;
using namespace std::string_view_literals;

constexpr const char* kPreviews = "/v1/import-previews";
constexpr std::chrono::milliseconds kBetweenLooks{500};
// Rows that depend on one awaiting approval stay pending until a person decides.
constexpr int kLooksWithoutProgress = 20;

struct ImportOptions {
  std::string file;
  bool only_preview = false;
  bool try_again = false;
  std::vector<std::string> rows_to_try = {"refused", "corrected", "returned"};
  std::string result_file;
  std::string decimal;
  std::string unit;
  std::string different_rows;
  std::string answers;
  bool asks_again = false;
  std::optional<uint64_t> expect_rows;
  std::string expect_total;
  std::string reading;  // Of the preview that was printed.
  sheets::ReadOptions read;
  CallerOptions caller;
};

Result<Bytes> read_within_limit(const std::string& file) {
  std::error_code unknown;
  const size_t size = std::filesystem::file_size(file, unknown);
  if (!unknown) PLEDGER_TRY(sheets::check_size(size, true));
  return read_file(file);
}

// Once the wallet has answered, its being away only delays the command.
Result<net::HttpResponse> outlast_restarts(const Caller& caller, const net::HttpRequest& request,
                                           const service::ApiClient::MayResend& may_resend = {}) {
  std::string shown;
  const auto say = [&](std::string_view why) {
    if (std::exchange(shown, why) != why) fmt::print(stderr, "{}\n", why);
  };
  return caller.api.send_patiently(request, say, true, may_resend);
}

Result<json> look_up(const Caller& caller, const std::string& target) {
  return outlast_restarts(caller, {.method = "GET", .target = target})
      .and_then(service::read_response);
}

net::HttpRequest request_with_file(std::string path, const ImportOptions& options,
                                   const Bytes& content) {
  std::vector<std::pair<std::string, std::string>> query = {
      {"name", std::filesystem::path(options.file).filename()},
      {"decimal", options.decimal},
      {"unit", options.unit},
      {"encoding", options.read.encoding},
      {"operation", options.read.operation},
      {"bad_rows", options.read.leaves_out_bad_rows ? "leave_out" : ""},
      {"different_rows", options.different_rows},
      {"confirm", options.read.confirmation.code},
      {"answers", options.answers},
      {"profile", options.asks_again ? "new" : ""},
      {"expect_rows", options.expect_rows ? std::to_string(*options.expect_rows) : ""},
      {"expect_total", options.expect_total},
      {"reading", options.reading},
      {"size", content.size() > sheets::kMaxFileBytes ? "long" : ""},
      {"sheet", options.read.sheet}};
  query.insert(query.end(), options.read.mapping.begin(), options.read.mapping.end());
  return {.method = "POST",
          .target = service::with_query(std::move(path), query),
          .headers = {{"Content-Type", "application/octet-stream"}},
          .body = content};
}

Result<json> answer_to_file(const net::HttpResponse& response) {
  return service::read_response(response).map_error([&](Error error) {
    const json body = json::parse(response.body, nullptr, false);
    return report_unread(std::move(error), body.contains("error") ? body["error"] : json::object());
  });
}

Result<json> preview_here(const ImportOptions& options, const Bytes& content) {
  const auto sheet = sheets::read_sheet(content, options.read);
  if (!sheet)
    return fail(report_unread(sheet.error().error, read_error_json(sheet.error(), SIZE_MAX)));
  sheets::Figures figures{options.expect_rows};
  if (const auto total = sheets::parse_total(options.expect_total)) figures.total = *total;
  return check_figures(*sheet, figures, false).map([&] { return preview_json(*sheet); });
}

// A wallet also knows the members, the layouts used before, and which rows it has. But a file can
// be checked with none, so a wallet that does not get as far as reading it is no error yet.
Result<json> preview_anywhere(const Result<Caller>& caller, const ImportOptions& options,
                              const Bytes& content) {
  const auto response = caller.and_then([&](const Caller& wallet) {
    return wallet.api.send(request_with_file(kPreviews, options, content));
  });
  const bool was_read = response && (response->status == 200 || response->status == 422);
  return was_read ? answer_to_file(*response) : preview_here(options, content);
}

// What is printed of a file that is to be entered is the wallet's own reading.
Result<json> preview_at_wallet(const Result<Caller>& caller, const ImportOptions& options,
                               const Bytes& content) {
  PLEDGER_TRY(caller);
  // An earlier release would read the file by its own rules.
  PLEDGER_TRY(caller->api.check_release());
  return outlast_restarts(*caller, request_with_file(kPreviews, options, content))
      .and_then(answer_to_file);
}

// `is_new` says that the preview found no import of this file.
Result<json> upload(const Caller& caller, const ImportOptions& options, const Bytes& content,
                    bool is_new) {
  bool may_be_saved = false;
  const auto note_doubt = [&](const Error& error) {
    may_be_saved |= service::leaves_doubt(error);
    return true;
  };
  auto import =
      outlast_restarts(caller, request_with_file("/v1/imports", options, content), note_doubt)
          .and_then(answer_to_file);
  if (!import || !is_new || !may_be_saved || (*import)["repeat"] == false) return import;
  // Sending it again after a lost answer is not the clerk's repeat.
  const auto session = look_up(caller, "/v1/session");
  PLEDGER_TRY(session);
  (*import)["repeat"] = text_of(*import, "entered_by") != text_of(*session, "name");
  return import;
}

std::string path_of(const json& import) { return "/v1/imports/" + text_of(import, "id"); }

bool is_success(const json& import) {
  return import["committed"] == import["rows"] &&
         std::ranges::all_of(std::array{"left_out", "payments_returned", "releases_not_kept",
                                        "undone", "lines_switched_back", "accepted_by_others"},
                             [&](const char* count) { return import.value(count, 0) == 0; });
}

Result<json> watch(const Caller& caller, json import) {
  const auto say_why = [](std::string_view why) { fmt::print(stderr, "{}\n", why); };
  std::string shown;
  for (int idle_looks = 0; import["pending"] != 0; ++idle_looks) {
    const std::string line = progress_line(import);
    if (std::exchange(shown, line) != line) {
      fmt::print(stderr, "{}\n", line);
      idle_looks = 0;
    }
    if (idle_looks >= kLooksWithoutProgress &&
        (import["awaiting_approval"] != 0 || caller.api.waits_in_vain(say_why))) {
      break;
    }
    std::this_thread::sleep_for(kBetweenLooks);
    const auto newer = look_up(caller, path_of(import));
    PLEDGER_TRY(newer);
    import.update(*newer);
  }
  return import;
}

Result<> print_setbacks(const Caller& caller, const json& import, bool (*is_wanted)(const json&)) {
  const auto setbacks = look_up(caller, path_of(import) + "/setbacks");
  PLEDGER_TRY(setbacks);
  for (const json& row : (*setbacks)["rows"]) {
    if (is_wanted(row)) fmt::print(stderr, "row {}: {}\n", text_of(row, "row"), describe(row));
  }
  return {};
}

Result<json> try_again(const Caller& caller, const std::vector<std::string>& kinds, json import) {
  if (is_success(import)) return import;
  const std::string target =
      service::with_query(path_of(import) + "/retry", {{"rows", absl::StrJoin(kinds, ",")}});
  // Taken twice, this could try a row twice. So it is sent again only if it was not taken.
  const auto retry =
      outlast_restarts(caller,
                       {.method = "POST",
                        .target = target,
                        .headers = {{"Content-Type", "application/json"}},
                        .body = to_bytes(as_bytes("{}"sv))},
                       std::not_fn(service::leaves_doubt))
          .and_then(service::read_response)
          .map_error([](Error error) {
            if (service::is_passing(error) && service::leaves_doubt(error)) {
              error.message +=
                  ". The rows may have been tried again: import without --try-again to see";
            }
            return error;
          });
  if (!retry && retry.error().code == "no_change") return import;
  PLEDGER_TRY(retry);
  PLEDGER_TRY(watch(caller, *retry));
  // The file itself goes on showing the round before for a row that was turned away.
  PLEDGER_TRY(print_setbacks(caller, *retry, [](const json& row) {
    return row.contains("reason") && row["reason"].is_object() &&
           row["reason"]["code"] == "not_entered";
  }));
  const auto newer = look_up(caller, path_of(import));
  PLEDGER_TRY(newer);
  import.update(*newer);
  return watch(caller, std::move(import));  // A row may have just been approved.
}

Result<> save_result(const Caller& caller, const json& import, const std::string& file) {
  // A name that says neither gets the format of the upload.
  std::string format;
  for (const std::string known : {"csv", "xlsx"}) {
    if (absl::EndsWithIgnoreCase(file, "." + known)) format = known;
  }
  const auto response = outlast_restarts(
      caller, {.method = "GET",
               .target = service::with_query(path_of(import) + "/result", {{"format", format}})});
  PLEDGER_TRY(response);
  if (response->status != 200) PLEDGER_TRY(service::read_response(*response));
  return write_file(file, response->body, Access::owner_only);
}

Result<> report_import(const Caller& caller, const json& import) {
  const auto is_setback = [](const json& row) {
    return !row["reason"].is_object() || row["reason"]["code"] != "wired_by_hub";
  };
  if (!is_success(import)) PLEDGER_TRY(print_setbacks(caller, import, is_setback));
  PLEDGER_TRY(caller.print(import, [](const json& shown) {
    if (shown["repeat"] == true) {
      fmt::print("These rows were imported before: none is entered twice.\n");
    }
    fmt::print("{}\n", progress_line(shown));
  }));
  if (is_success(import)) return {};
  json but_for_hub = import;
  but_for_hub["accepted_by_others"] =
      import.value("accepted_by_others", 0) - import.value("accepted_for_hub", 0);
  if (is_success(but_for_hub)) throw CLI::RuntimeError(kExitForHub);
  const bool is_final = import["awaiting_approval"] == 0 && import["pending"] == 0;
  throw CLI::RuntimeError(is_final ? kExitRefused : kExitNotFinal);
}

Result<> run_import(ImportOptions options) {
  if (std::error_code missing;
      std::filesystem::equivalent(options.file, options.result_file, missing))
    return fail("exists", "--result would overwrite the file itself, so choose another name");
  options.read.number_format = sheets::number_format_named(options.decimal);
  options.read.unit = sheets::unit_named(options.unit);
  options.read.confirmation.answers = sheets::parse_answers(options.answers).value();
  std::erase_if(options.read.mapping, [](const auto& part) { return part.second.empty(); });
  const auto content = read_within_limit(options.file);
  PLEDGER_TRY(content);
  const Result<Caller> caller = options.caller.connect();
  const Result<json> found = options.only_preview ? preview_anywhere(caller, options, *content)
                                                  : preview_at_wallet(caller, options, *content);
  PLEDGER_TRY(found);
  // With --json, standard output has nothing but the JSON.
  print_reading(options.caller.wants_json ? stderr : stdout, *found);
  if (!options.caller.wants_json) {
    print_totals(*found);
  } else if (options.only_preview) {
    fmt::print("{}\n", totals_in(*found).dump());
  }
  if (options.only_preview) return {};
  options.reading = text_of(*found, "reading");
  const bool is_new = found->value("earlier", json()).is_null();
  auto import =
      upload(*caller, options, *content, is_new).and_then(std::bind_front(watch, *caller));
  if (options.try_again)
    import = import.and_then(std::bind_front(try_again, *caller, options.rows_to_try));
  PLEDGER_TRY(import);
  if (!options.result_file.empty()) PLEDGER_TRY(save_result(*caller, *import, options.result_file));
  return report_import(*caller, *import);
}

void add_safeguards(CLI::App& verb, ImportOptions& options) {
  CLI::Option* confirm = verb.add_option("--confirm", options.read.confirmation.code,
                                         "The code that came with the file's questions");
  verb.add_option("--answers", options.answers, "Those that are not as proposed: 2=enter,3=skip")
      ->check([](const std::string& answers) {
        return sheets::parse_answers(answers) ? "" : "give each one choice, as in 2=enter,3=skip";
      })
      ->needs(confirm);
  verb.add_flag("--ask-again", options.asks_again, "Replace what is saved for these headings");
  verb.add_option("--expect-rows", options.expect_rows, "How many requests the file's source has")
      ->check(CLI::Range(uint32_t{0}, UINT32_MAX).description(""));
  verb.add_option("--expect-total", options.expect_total,
                  "The sum of their amounts there, in dollars")
      ->check([](const std::string& total) {
        const Result<notes::Amount> read = sheets::parse_total(total);
        return read ? "" : read.error().message;
      });
}

void add_import_policy(CLI::App& wallet) {
  auto figures = std::make_shared<std::string>();
  CLI::App* verb = wallet.add_subcommand(
      "import-policy", "Show or set whether files need --expect-rows and --expect-total");
  verb->add_option("--figures", *figures, "Whether they do")
      ->check(CLI::IsMember({"required", "optional"}));
  on_call(*verb, [figures](const Caller& caller) {
    const char* path = "/v1/import-policy";
    const json body = {{"requires_figures", *figures == "required"}};
    return caller.print(
        figures->empty() ? caller.api.get(path) : caller.api.call("PUT", path, body),
        print_import_policy);
  });
}

}  // namespace

void print_import_policy(const json& policy) {
  fmt::print("A file's count and total are {}.\n",
             policy["requires_figures"] == true ? "required" : "optional");
}

void add_import_verb(CLI::App& app) {
  add_import_policy(*app.get_subcommand("wallet"));
  auto options = std::make_shared<ImportOptions>();
  CLI::App& verb = *app.add_subcommand("import", "Enter a CSV or .xlsx file of requests");
  verb.add_option("file", options->file, "At most 16 MiB and 200,000 rows")->required();
  verb.add_flag("--preview", options->only_preview, "Only show its totals. This needs no wallet");
  verb.add_flag("--leave-out-bad-rows", options->read.leaves_out_bad_rows,
                "Enter the other rows, and list the bad ones");
  verb.add_option("--different-rows", options->different_rows,
                  "Rows that only look like other requests and are new, as in 4,7-9")
      ->check([](const std::string& rows) {
        return sheets::parse_rows(rows) ? "" : "give the rows' numbers, as in 4,7-9";
      });
  CLI::Option* again =
      verb.add_flag("--try-again", options->try_again,
                    "Ask afresh for the rows that were refused, corrected or returned");
  verb.add_option("--rows", options->rows_to_try, "Which rows to try again instead")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"refused", "corrected", "returned", "rejected"}))
      ->needs(again);
  verb.add_option("--result", options->result_file,
                  "Save each row's status and receipt, as .csv or .xlsx");
  verb.add_option("--operation", options->read.operation,
                  "That of every row, such as grant for a list of limits");
  verb.add_option("--decimal", options->decimal, "The number format: 1,250.50 or 1.250,50")
      ->check(CLI::IsMember({"point", "comma"}));
  verb.add_option("--unit", options->unit, "What the amounts count")
      ->check(CLI::IsMember(
          std::vector<std::string>(sheets::kUnitNames.begin(), sheets::kUnitNames.end())));
  verb.add_option("--encoding", options->read.encoding, "A CSV file's, if it is not UTF-8");
  verb.add_option("--sheet", options->read.sheet, "Which of a workbook's sheets to read");
  for (const auto& [name, help] : sheets::pool_form().options()) {
    verb.add_option("--" + absl::StrReplaceAll(name, {{"_", "-"}}), options->read.mapping[name],
                    help);
  }
  add_safeguards(verb, *options);
  options->caller.add_to(verb);
  verb.footer(
      "Exits 1 if the file cannot be read, 2 if a row did not commit or was returned, and 3 if "
      "rows await "
      "approval.");
  on_run(verb, [options] { return run_import(*options); });
}

}  // namespace pledger::cli
