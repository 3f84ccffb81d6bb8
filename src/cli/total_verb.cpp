// `pledger total`: decrypting the sum of all that is drawn.
#include <fmt/format.h>

#include "cli/verbs.h"
#include "service/cli/document_files.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

struct TotalOptions {
  uint64_t seal = 0;
  Paths shares;
  std::filesystem::path out;
};

void print_periods(const json& answer) {
  if (answer["periods"].empty()) fmt::print("No period has ended yet.\n");
  for (const json& period : answer["periods"]) {
    fmt::print("seal {}  {}  named by act {}{}{}\n", text_of(period, "seal"),
               text_of(period, "time"), text_of(period, "act"),
               period.value("closes_sum", false) ? ", which closed a sum" : "",
               period["too_soon"] == true ? ", too soon after the last to be opened" : "");
  }
}

Result<> share(const Caller& caller, const TotalOptions& options) {
  const auto answer = caller.api.call("POST", fmt::format("/v1/totals/{}/share", options.seal), {});
  PLEDGER_TRY(answer);
  PLEDGER_TRY(write_json(options.out, answer->at("share")));
  return caller.print(answer, [&](const json&) {
    fmt::print("Publish {} to consent to opening the total at seal {}.\n", options.out.string(),
               options.seal);
  });
}

Result<> open(const Caller& caller, const TotalOptions& options) {
  const auto shares = read_json_list(options.shares);
  PLEDGER_TRY(shares);
  return caller.print(caller.api.call("POST", fmt::format("/v1/totals/{}/open", options.seal),
                                      {{"shares", *shares}}),
                      [](const json& total) {
                        if (total.contains("change")) {
                          return fmt::print("Change from {} to seal {}, {}: {}\n",
                                            text_of(total, "since"), text_of(total, "seal"),
                                            text_of(total, "time"), text_of(total, "change"));
                        }
                        fmt::print("Outstanding at seal {}, {}: {}\n", text_of(total, "seal"),
                                   text_of(total, "time"), text_of(total, "outstanding"));
                      });
}

}  // namespace

void add_total_verb(CLI::App& app) {
  const auto options = std::make_shared<TotalOptions>();
  CLI::App& total = *app.add_subcommand("total", "Open the pool's total at a period's end")
                         ->require_subcommand(1);
  on_call(*total.add_subcommand("list", "List the seals that governance has named"),
          [](const Caller& caller) {
            return caller.print(caller.api.get("/v1/totals"), print_periods);
          });

  CLI::App& giving = *total.add_subcommand("share", "As a bank's officer, give its share");
  giving.add_option("seal", options->seal, "The seal's number")->required();
  giving.add_option("--out", options->out, "The share to write")->required();
  on_call(giving, [options](const Caller& caller) { return share(caller, *options); });

  CLI::App& decrypting =
      *total.add_subcommand("open", "Check every bank's share, and print the total");
  decrypting.add_option("seal", options->seal, "The seal's number")->required();
  decrypting
      .add_option("shares", options->shares,
                  "Every bank's share, and the last shares of earlier sums")
      ->required();
  on_call(decrypting, [options](const Caller& caller) { return open(caller, *options); });
}

}  // namespace pledger::cli
