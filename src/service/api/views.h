// How the API shows things. Amounts are strings, so that no parser rounds them.
#pragma once

#include <nlohmann/json.hpp>

#include "disclosure/entries.h"
#include "service/desk/ticket.h"
#include "wallet/history.h"

namespace pledger::service {

// RFC 3339, in UTC.
std::string time_text(uint64_t unix_ms);

using disclosure::balances_json;

// Names members as `state` knows them. Any thread may use it.
class Views {
 public:
  explicit Views(pool::State::Ptr state) : state_(std::move(state)) {}

  nlohmann::json request(const pool::Request& request) const;
  nlohmann::json ticket(const Ticket& ticket) const;
  nlohmann::json entry(const wallet::HistoryEntry& entry) const;

 private:
  nlohmann::json name_of(std::optional<notes::MemberId> id) const;

  pool::State::Ptr state_;
};

}  // namespace pledger::service
