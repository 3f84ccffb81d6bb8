// `pledger disclose`: viewing keys, full statements, extracts and receipts.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "cli/output_files.h"
#include "cli/seed_calls.h"
#include "cli/verbs.h"
#include "disclosure/statement_file.h"
#include "service/cli/document_files.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;
using disclosure::FullStatement;
using nlohmann::json;

struct DiscloseOptions {
  fs::path file;  // To write, or to check.
  fs::path viewing_key;
  std::optional<uint64_t> seal;
  std::string operation;
  std::string ref;
  std::map<std::string, std::optional<std::string>> selection;  // By the API's names.
};

Result<> give_key(const Caller& caller, const DiscloseOptions& options) {
  const auto answer = caller.api.call("POST", "/v1/disclosure/viewing-key", {});
  PLEDGER_TRY(answer);
  PLEDGER_TRY(write_file(options.file, as_bytes(text_of(*answer, "viewing_key") + "\n"),
                         Access::owner_only));
  return caller.print(json{{"file", options.file}}, [&](const json&) {
    fmt::print(
        "Whoever has {} reads all this party's history, past and future. It cannot be taken "
        "back.\n",
        options.file.string());
  });
}

// A call may have to read the ledger for days. The wallet keeps its place, and says after each
// stretch how far it is. So the command may be stopped and run again.
Result<Bytes> call_until_read(const Caller& caller, const std::string& what, const json& body,
                              const char* query = "") {
  constexpr int kLongestStretchSeconds = 30;
  const std::string path = "/v1/disclosure/" + what;
  if (const Result<> is_new = caller.api.check_release(); !is_new) {
    if (is_new.error().code != "old_wallet") return fail(is_new.error());
    return caller.api.call_for_text("POST", path, body);
  }
  for (int seconds = 3;; seconds = std::min(2 * seconds, kLongestStretchSeconds)) {
    const std::string target = fmt::format("{}?wait={}{}", path, seconds, query);
    Result<Bytes> text = caller.api.call_for_text("POST", target, body);
    if (!text || !as_text(*text).starts_with(R"({"records":)")) return text;
    const json progress = document::parse_untrusted(as_text(*text));
    fmt::print(stderr, "Read {} of the ledger's {} records.\n", text_of(progress, "records_read"),
               text_of(progress, "records"));
  }
}

Result<json> ask(const Caller& caller, const std::string& what, const json& body) {
  return call_until_read(caller, what, body).and_then([](const Bytes& text) {
    return service::read_response({.status = 200, .body = text});
  });
}

Result<FullStatement> fetch_statement(const Caller& caller, const fs::path& key_file,
                                      std::optional<uint64_t> seal) {
  json body = json::object();
  if (seal) body["seal"] = std::to_string(*seal);
  if (!key_file.empty()) {
    const Result<Bytes> key = read_file(key_file);
    PLEDGER_TRY(key);
    body["viewing_key"] = as_text(*key);
  }
  return call_until_read(caller, "statements", body, "&later_entries=0")
      .and_then([](const Bytes& text) { return disclosure::read_statement_answer(as_text(text)); });
}

json summary_of(const FullStatement& statement) {
  json summary{{"entries", statement.entry_count}, {"later_entries", nullptr}};
  if (statement.later_entries) summary["later_entries"] = *statement.later_entries;
  for (const char* name : {"member", "seal", "time", "closing"}) {
    summary[name] = statement.head.value(name, json());
  }
  return summary;
}

Result<> print_summary(const Caller& caller, const json& summary, const char* lead) {
  return caller.print(summary, [&](const json&) {
    const std::string later =
        summary["later_entries"].is_null()
            ? "The ledger goes on, and may have later entries"
            : "The ledger has " + text_of(summary, "later_entries") + " later entries";
    fmt::print("{} all {} entries of {} up to seal {}, {}. Limit {}, drawn {}. {}.\n", lead,
               text_of(summary, "entries"), text_of(summary, "member"), text_of(summary, "seal"),
               text_of(summary, "time"), text_of(summary["closing"], "limit"),
               text_of(summary["closing"], "drawn"), later);
  });
}

Result<> make_statement(const Caller& caller, const DiscloseOptions& options) {
  auto statement = fetch_statement(caller, options.viewing_key, options.seal);
  PLEDGER_TRY(statement);
  const json summary = summary_of(*statement);
  const std::string text = absl::StrJoin(std::move(*statement).into_text(), "");
  PLEDGER_TRY(write_file(options.file, as_bytes(text), Access::owner_only));
  return print_summary(caller, summary, "Wrote");
}

Result<> check_statement(const Caller& caller, const DiscloseOptions& options) {
  const auto given = read_file(options.file).and_then([](const Bytes& text) {
    return disclosure::read_statement(as_text(text));
  });
  PLEDGER_TRY(given);
  const auto remade =
      fetch_statement(caller, options.viewing_key, given->head["seal"].get<uint64_t>());
  PLEDGER_TRY(remade);
  const auto match = disclosure::compare_statements(*given, *remade);
  PLEDGER_TRY(match);
  if (*match == disclosure::Match::whole)
    return print_summary(caller, summary_of(*remade), "The statement is true, and has");
  auto summary = summary_of(*remade);
  summary["lacks_details"] = true;
  return print_summary(caller, summary,
                       "The statement is true, but lacks the rates, charges and dates of what the "
                       "member received, as those before release 0.6 do. It has");
}

// What follows an entry's reference. The ledger has no amount for an acceptance or a return, whose
// reference is the id of its payment.
std::string terms_of(const json& entry) {
  const bool has_amount = entry["operation"] != "accept" && entry["operation"] != "return";
  std::string terms = has_amount ? " " + text_of(entry, "amount") : "";
  for (const std::string side : {"to", "from"}) {
    if (entry.contains(side)) terms += " " + side + " " + text_of(entry, side.c_str());
  }
  return entry.contains("payment") ? terms + " as payment " + text_of(entry, "payment") : terms;
}

Result<> print_receipt(const Caller& caller, const Result<json>& answer, const char* lead) {
  return caller.print(answer, [&](const json& body) {
    const json& receipt = body["receipt"];
    fmt::print("{}: {}, {} {}{}, {} at {}\n", lead, text_of(receipt, "member"),
               text_of(receipt, "operation"), text_of(receipt, "ref"), terms_of(receipt),
               receipt["outcome"] == "committed" ? "committed" : "refused",
               text_of(receipt, "time"));
    fmt::print("{}\n", text_of(body, "does_not_prove"));
  });
}

Result<> make_receipt(const Caller& caller, const DiscloseOptions& options) {
  const auto answer =
      ask(caller, "receipts", {{"operation", options.operation}, {"ref", options.ref}});
  PLEDGER_TRY(answer);
  PLEDGER_TRY(write_json(options.file, answer->at("receipt"), Access::owner_only));
  return print_receipt(caller, answer, "Wrote the receipt");
}

Result<> check_receipt(const Caller& caller, const DiscloseOptions& options) {
  const auto answer = read_json(options.file).and_then([&](const json& receipt) {
    return ask(caller, "receipt-checks", receipt);
  });
  return print_receipt(caller, answer, "The receipt is true");
}

Result<> print_extract(const Caller& caller, const Result<json>& answer, const char* lead) {
  return caller.print(answer, [&](const json& body) {
    fmt::print("{}. These are entries of {}, which may have others:\n", lead,
               text_of(body["extract"], "member"));
    for (const json& transaction : body["extract"]["transactions"]) {
      for (const char* side : {"requests", "received"}) {
        for (const json& entry : transaction[side]) {
          fmt::print("{} {} {:?}{}, {}\n", text_of(transaction, "time"),
                     text_of(entry, "operation"), text_of(entry, "ref"), terms_of(entry),
                     entry.value("outcome", "committed"));
        }
      }
    }
    fmt::print(
        "A payment to a bank may have been returned, and an acceptance may have been cancelled or "
        "a payback reversed, in a transaction that this extract leaves out.\n");
  });
}

Result<> make_extract(const Caller& caller, const DiscloseOptions& options) {
  json body = json::object();
  for (const auto& [name, value] : options.selection) {
    if (value) body[name] = *value;
  }
  const auto answer = ask(caller, "extracts", body);
  PLEDGER_TRY(answer);
  PLEDGER_TRY(write_json(options.file, answer->at("extract"), Access::owner_only));
  return print_extract(caller, answer, "Wrote the extract");
}

Result<> check_extract(const Caller& caller, const DiscloseOptions& options) {
  const auto answer = read_json(options.file).and_then([&](const json& extract) {
    return ask(caller, "extract-checks", extract);
  });
  return print_extract(caller, answer, "The extract is true");
}

}  // namespace

void add_disclose_verb(CLI::App& app) {
  const auto options = std::make_shared<DiscloseOptions>();
  CLI::App& disclose =
      *app.add_subcommand("disclose", "Show a lender or an auditor what you choose")
           ->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, const char* file,
                       auto action) -> CLI::App& {
    CLI::App& verb = *disclose.add_subcommand(name, help);
    verb.add_option(file, options->file, "The file")->required();
    const auto on = std::string_view(name) == "key" ? on_call_by_clerk_or_seed : on_call;
    on(verb, [=](const Caller& caller) { return action(caller, *options); });
    return verb;
  };
  const char* key_help = "A file with the party's viewing key; the wallet's own by default";

  add("key", "Write the viewing key, which reads everything and spends nothing", "--out", give_key)
      .get_option("--out")
      ->type_name(kViewingKeyOutput);
  CLI::App& statement = add("statement", "Write a party's whole history, read from the ledger",
                            "--out", make_statement);
  statement.add_option("--viewing-key", options->viewing_key, key_help);
  statement.add_option("--seal", options->seal, "The last seal to cover; the newest by default");
  add("check-statement", "Check that a statement is true and complete", "statement",
      check_statement)
      .add_option("--viewing-key", options->viewing_key, key_help);
  CLI::App& extract = add("extract", "Write a proof of one period, or of dealings with one member",
                          "--out", make_extract);
  extract.add_option("--from", options->selection["from"], "A date or time at which to begin");
  extract.add_option("--until", options->selection["until"], "One before which to end");
  extract.add_option("--with", options->selection["counterparty"],
                     "Only dealings with this member");
  add("check-extract", "Check that each entry of an extract is true", "extract", check_extract);
  CLI::App& receipt =
      add("receipt", "Write a proof of one request and its outcome", "--out", make_receipt);
  receipt.add_option("operation", options->operation, "Such as draw")->required();
  receipt.add_option("ref", options->ref, "The request's reference")->required();
  add("check-receipt", "Check a receipt against the ledger", "receipt", check_receipt);
}

}  // namespace pledger::cli
