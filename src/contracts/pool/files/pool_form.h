// The columns and operations of the pool's files.
#pragma once

#include <functional>

#include "contracts/pool/rules/request.h"
#include "sheets/form.h"

namespace pledger::sheets {

const Form& pool_form();

// What one row asks for.
struct Order {
  pool::Operation operation{};
  bool draws_first = false;  // A draw-and-pay: a draw, and then the payment of what it drew.
  bool is_wire = false;      // A payback whose amount also pays fees and interest.
  pool::Cause cause{};       // These are as in Details.
  bool holds_surplus = false;
  bool is_opening = false;
  bool operator==(const Order&) const = default;
};
// For a verb of the pool's form.
Order order_of(const Verb& verb);

// The name of its verb.
std::string word_for(const Order& order);

// The place of the counterparty among a line's texts.
inline constexpr size_t kCounterparty = 0;

enum class Named : uint8_t { nobody, self, another };

// What a wallet knows of the pool's members.
struct Members {
  bool is_bank = false;  // The wallet's own party is.
  std::function<Named(std::string_view name)> look_up;
  // Sets a request's counterparty from its name, and checks that the party may make the request.
  std::function<Result<>(pool::LedgerRequest&, std::string_view name)> address;
  bool has_loans = true;  // Whether the ledger's format takes details. If not, they are ignored.
  std::string own_name{};
  std::function<bool(std::string_view name)> is_a_bank = [](std::string_view) { return false; };
};

}  // namespace pledger::sheets
