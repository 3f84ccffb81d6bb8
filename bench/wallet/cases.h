// The cases of `wallet_bench`. Each is a process of its own, so that its CPU and memory are its
// own.
#pragma once

#include <filesystem>

#include "../meters.h"
#include "contracts/pool/rules/request.h"
#include "ledger/genesis.h"
#include "net/address.h"

namespace pledger::wallet_bench {

// What a member's wallet should end up with.
struct Party {
  std::string seed;
  pool::Balances balances;
  uint64_t history_lines = 0;
};

// What the server leaves in its folder for the wallets.
struct Ticket {
  ledger::Charter charter;
  net::Address server;
  std::string authority_pem;
  Party bank;
  Party exporter;
};
inline constexpr const char* kTicketFile = "ticket";

// Makes a ledger in memory, and serves it while it grows by 2,000 transactions a second.
Result<> serve(const std::filesystem::path& folder, uint64_t notes, uint64_t requests,
               size_t rows_per_seal);

// Opens a real wallet on its store in `folder`, which is a restore if there is none. Checks its
// balances and history, and then follows the ledger. Further `copies` share only its threads, as
// the wallets of `pledger bench` do.
Result<> run_wallet(const std::filesystem::path& folder, bool is_bank, unsigned follow_seconds,
                    unsigned copies);

Result<> time_history(const std::filesystem::path& folder, uint64_t entries);
// How long the wallet's loop waits to learn that references are new, while answers are written.
Result<> time_new_references(const std::filesystem::path& folder, uint64_t answers);
Result<> time_many_stores(const std::filesystem::path& folder, size_t stores);
void compare_troubles();
void compare_loads(std::optional<size_t> only);

}  // namespace pledger::wallet_bench
