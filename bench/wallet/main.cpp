#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cases.h"

int main(int argc, char** argv) {
  using namespace pledger::wallet_bench;
  CLI::App app("Measures one wallet's restore, start, following and store");
  std::filesystem::path folder;
  app.add_option("--folder", folder, "For the ticket and the stores")->required();
  app.require_subcommand(1);
  pledger::Result<> result;

  uint64_t notes = 50'000'000;
  uint64_t requests = 16'000;
  size_t rows = 500;
  CLI::App* server = app.add_subcommand("serve", "Serve a long ledger");
  server->add_option("--notes", notes);
  server->add_option("--requests", requests, "Of each party. Each leaves the exporter a note");
  server->add_option("--rows", rows, "In each seal")->check(CLI::PositiveNumber);
  server->callback([&] { result = serve(folder, notes, requests, rows); });

  bool is_bank = false;
  unsigned follow_seconds = 0;
  unsigned copies = 1;
  CLI::App* wallet = app.add_subcommand("wallet", "Restore or start a wallet");
  wallet->add_flag("--bank", is_bank);
  wallet->add_option("--follow", follow_seconds, "Then follow for this many seconds");
  wallet->add_option("--copies", copies, "Follow with this many wallets on one loop");
  wallet->callback([&] { result = run_wallet(folder, is_bank, follow_seconds, copies); });

  app.add_subcommand("history", "Query a million entries")->callback([&] {
    result = time_history(folder, 1'000'000);
  });
  app.add_subcommand("references", "Look up new references beside a million answers")
      ->callback([&] { result = time_new_references(folder, 1'000'000); });
  app.add_subcommand("stores", "Make and write 3,040 stores")->callback([&] {
    result = time_many_stores(folder, 3040);
  });

  app.add_subcommand("hedging", "Model calls to failing validators")->callback(compare_troubles);
  std::optional<size_t> row;
  CLI::App* overload = app.add_subcommand("overload", "Model wallets that offer too much");
  overload->add_option("--row", row, "Only this row of the table, counted from 0");
  overload->callback([&] { compare_loads(row); });

  CLI11_PARSE(app, argc, argv);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
