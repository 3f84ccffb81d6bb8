// Requests as version 1 of the wallet's tables holds them. Only ever read.
#pragma once

#include "wallet/requests/request.h"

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

}  // namespace pledger::wallet::version1
