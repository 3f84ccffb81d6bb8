// A request as clerks see it: held for a second clerk, or with the wallet.
#pragma once

#include <variant>

#include "wallet/request.h"

namespace pledger::service {

struct Held {
  uint64_t sequence = 0;  // The order of entry.
  pool::Request request;
  std::string clerk;
  uint64_t entered_ms = 0;
  bool try_again = false;
  std::string rejected_by;  // Empty while it waits.
};

using Ticket = std::variant<Held, wallet::RequestState>;

enum class Status : uint8_t { awaiting_approval, pending, committed, refused, rejected };
constexpr Status last_value(Status) { return Status::rejected; }
std::string_view to_string(Status status);
constexpr bool is_final(Status status) { return status >= Status::committed; }

Status status_of(const Ticket& ticket);
const pool::Request& request_of(const Ticket& ticket);

using RequestKey = std::pair<pool::Operation, std::string>;
inline RequestKey key_of(const pool::Request& request) { return {request.operation, request.ref}; }

// Whether two requests under one key ask for the same thing.
inline bool same_content(const pool::Request& one, const pool::Request& other) {
  return one.amount == other.amount && one.to == other.to;
}

// The wallet keeps one string for whoever is behind a request.
struct Signatures {
  std::string entered_by;
  std::string approved_by;

  static Signatures split(std::string_view joined);
  std::string joined() const;
};

}  // namespace pledger::service
