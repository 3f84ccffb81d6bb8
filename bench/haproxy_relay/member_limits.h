// The part of HAProxy's configuration that keeps one member from harming the others.
#pragma once

#include "relay/config.h"

namespace pledger::relay::haproxy {

struct MemberLimits {
  std::string connection_rules;  // For the frontend, before any rule on requests.
  std::string request_rules;     // For requests that match the ACL `is_call` or `is_feed`.
  std::string tables;            // Sections of their own.
  uint32_t streams = 0;          // At once, on one connection.
};

MemberLimits member_limits(const Config& config);

// The arguments of an HAProxy rule that answers with an error in JSON.
std::string error_reply(int status, std::string_view code, std::string_view message);

}  // namespace pledger::relay::haproxy
