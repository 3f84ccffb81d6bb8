// Rows as release 0.1 stored them. Only upgrades may include this, which tests/layers checks.
#pragma once

#include "base/overloaded.h"
#include "wallet/history/history.h"

namespace pledger::wallet::version1 {

struct Request {
  Operation operation{};
  std::string ref;
  Amount amount;
  std::optional<MemberId> to;
  uint16_t round = 0;

  wallet::Request upgraded() const { return {operation, ref, amount, to, round}; }
};

// Version 1 kept whoever entered a request and whoever approved it in one string, as "ana+bo".
inline std::pair<std::string, std::string> split_clerks(const std::string& joined) {
  const size_t plus = joined.find('+');
  return {joined.substr(0, plus), plus == std::string::npos ? "" : joined.substr(plus + 1)};
}

struct RequestState {
  Request request;
  std::string clerks;
  uint64_t entered_ms = 0;
  std::optional<Outcome> outcome;
  ledger::Position position = 0;

  wallet::RequestState upgraded() const {
    auto [clerk, approver] = split_clerks(clerks);
    return {request.upgraded(), std::move(clerk), entered_ms, outcome, position, false,
            std::move(approver)};
  }
};

// The service kept requests that awaited approval, and rejected ones, in tables of its own.
struct Held {
  uint64_t sequence = 0;  // The order of entry.
  Request request;
  std::string clerk;
  uint64_t entered_ms = 0;
  bool try_again = false;
  std::string rejected_by;  // Empty while it waits.
};

using HeldOrEntered = std::variant<Held, RequestState>;

struct Decision {
  Request request;
  Outcome outcome{};
};

struct Transfer {
  MemberId from = 0;
  Operation operation{};
  Amount amount;
};

struct Entry {
  uint64_t sequence = 0;
  uint64_t unix_time_ms = 0;
  ledger::Position position = 0;
  std::variant<Decision, Transfer, Opening> what;
  std::string clerks;
  notes::Values change{};
  notes::Values after{};

  HistoryEntry upgraded() const {
    const Overloaded upgrade{[](const Decision& old) -> Event {
                               return wallet::Decision{old.request.upgraded(), old.outcome};
                             },
                             [](const Transfer& old) -> Event {
                               return wallet::Transfer{old.from, old.operation, old.amount};
                             },
                             [](const Opening& opening) -> Event { return opening; }};
    const auto [clerk, approver] = split_clerks(clerks);
    return {sequence, unix_time_ms, position, std::visit(upgrade, what),
            clerk,    change,       after,    approver};
  }
};

}  // namespace pledger::wallet::version1
