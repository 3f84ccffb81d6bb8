// `pledger wallet security-log`: JSON lines for a SIEM.
#include "cli/wallet_security_verb.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <thread>

#include "base/files.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

constexpr size_t kEventsPerCall = 1'000;
constexpr std::chrono::seconds kBetweenPolls{1};

struct SecurityLogOptions {
  uint64_t after = 0;
  std::filesystem::path cursor_file;
  bool follows = false;
};

Result<uint64_t> first_cursor(const SecurityLogOptions& options) {
  std::error_code unknown;
  if (options.cursor_file.empty() || (!exists(options.cursor_file, unknown) && !unknown)) {
    return options.after;
  }
  const auto text = read_text_file(options.cursor_file);
  PLEDGER_TRY(text);
  if (uint64_t id = 0; absl::SimpleAtoi(*text, &id)) return id;
  return fail("bad_request", options.cursor_file.string() + " does not hold the id of an event");
}

// The cursor moves last, so a crash may repeat lines, but never skips one.
Result<> print_page(const nlohmann::json& page, const std::filesystem::path& cursor_file) {
  if (page.at("events").empty()) return {};
  for (const nlohmann::json& event : page.at("events")) fmt::print("{}\n", event.dump());
  if (std::fflush(stdout) != 0) return fail("storage", "the lines could not be written");
  if (cursor_file.empty()) return {};
  return write_file(cursor_file, as_bytes(page.at("next_after").dump() + "\n"));
}

Result<> print_security_log(const Caller& caller, const SecurityLogOptions& options) {
  Result<uint64_t> after = first_cursor(options);
  PLEDGER_TRY(after);
  for (bool was_answered = true;;) {
    const auto page =
        caller.api.get(fmt::format("/v1/security-log?limit={}&after={}", kEventsPerCall, *after));
    if (page) {
      PLEDGER_TRY(print_page(*page, options.cursor_file));
      after = page->at("next_after").get<uint64_t>();
    } else if (!options.follows || !service::is_passing(page.error())) {
      return fail(page.error());
    } else if (was_answered) {
      fmt::print(stderr, "pledger: {}; trying again\n", page.error().message);
    }
    was_answered = page.has_value();
    if (page && page->at("events").size() == kEventsPerCall) continue;
    if (!options.follows) return {};
    std::this_thread::sleep_for(kBetweenPolls);
  }
}

}  // namespace

void add_security_log_verb(CLI::App& wallet) {
  auto options = std::make_shared<SecurityLogOptions>();
  CLI::App& verb = *wallet.add_subcommand(
      "security-log", "Print sign-ins, failures, changes of rights and exports as JSON lines");
  verb.add_option("--after", options->after, "Only the events after the one with this id");
  verb.add_option("--cursor-file", options->cursor_file,
                  "Keeps the last id that was printed, so that the next run goes on from there");
  verb.add_flag("--follow", options->follows, "Keep printing new events, through restarts too");
  on_call(verb, [options](const Caller& caller) { return print_security_log(caller, *options); });
}

}  // namespace pledger::cli
