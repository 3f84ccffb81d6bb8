// What happens to one party in one history. Any act can be left out, and the rest still plays.
#pragma once

#include <vector>

#include "base/loop.h"
#include "consortium/test_genesis.h"
#include "judge/books.h"

namespace pledger::reference {

// A request as it is typed. An answer to a payment names it by the payer's reference.
struct Order {
  Operation operation{};
  std::string ref;
  Amount amount;
  MemberId other = 0;
  bool is_pair = false;  // With `pay`, a draw-and-pay.
  bool operator==(const Order&) const = default;

  std::string_view verb() const { return is_pair ? "draw-and-pay" : to_string(operation); }
};

enum class Verb : uint8_t {
  enter,
  try_again,
  upload,
  retry_file,
  approve,
  reject,
  receive,  // The order's counterparty addresses it to the party.
  freeze,
  thaw,
  restart,  // The power is cut for `span`.
  jam,      // Transactions that leave within `span` arrive after it, in any order.
  blind,    // No seal arrives for `span`.
  age,      // So many seals close that every root is stale.
  take_image,
  put_back,  // As a restart, from that image. No request may have been entered or decided since.
};

struct Act {
  Verb verb{};
  std::vector<Order> orders;
  size_t copy = 0;
  std::string clerk;
  std::string file;
  Duration span{};
  Duration pause{};  // Before it.
};

struct Script {
  uint64_t seed = 0;
  MemberId party = 0;
  size_t opening = 0;  // Among `openings()`.
  std::optional<Amount> approval_above;
  size_t cores = 1;
  Duration longest_delay{};  // Of a transaction on its way.
  Duration disk_time{};
  std::vector<Act> acts;
  // It must end with the same outcomes if each act waits until the last is over.
  bool is_one_clerks = false;
  ledger::Format format = ledger::kCurrentFormat;
  bool suspends = false;                   // The party is suspended in place of each freeze.
  std::optional<Duration> longest_wait{};  // For any request's answer.

  size_t copies() const;
};

inline constexpr std::array kClerks{"ana", "bea", "cyd"};
const std::vector<consortium::TestConsortium>& openings();

Script random_script(uint64_t seed);
Script random_races(uint64_t seed);
Script random_passes(uint64_t seed);
Script random_overtakes(uint64_t seed);
Script random_refusals(uint64_t seed);
Script random_retries(uint64_t seed);
Script random_invoices(uint64_t seed);
Script random_repayments(uint64_t seed);
Script random_switches(uint64_t seed);
Script random_grants(uint64_t seed);
std::string to_string(const Order& order);
std::string to_string(const Act& act);

}  // namespace pledger::reference
