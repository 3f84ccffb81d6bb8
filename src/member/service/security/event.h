// One line of the security log. docs/integrators/security-log.md lists the types.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace pledger::service {

// These are stored by their numbers, and programs rely on their names. Add new ones at the end.
enum class EventType : uint8_t {
  sign_in_succeeded,
  sign_in_failed,
  signed_out,
  token_used,
  credential_refused,
  access_denied,
  clerk_added,
  clerk_changed,
  clerk_removed,
  password_changed,
  token_issued,
  token_revoked,
  administrator_reset,
  policy_changed,
  approvals_ended,
  consent_given,
  consent_declined,
  wallet_restored,
  restore_confirmed,
  recovery_confirmed,
  data_exported,
  backup_exported,
  key_exported,
  key_used,
  key_locked,
  key_change_agreed,
  sign_on_changed,
};
constexpr EventType last_value(EventType) { return EventType::sign_on_changed; }

// Each kind has room of its own in the log, so that a flood of one pushes out none of another.
enum class EventKind : uint8_t {
  failure,   // Anyone on the network can cause these.
  activity,  // Any clerk can.
  change,    // Each has an entry in the audit trail.
};

std::string_view to_string(EventType type);
EventKind kind_of(EventType type);

// It has no field for free text, and so none that could hold an amount or a reference. A name is
// always that of a clerk, and never just what a caller typed, which may be a password.
struct SecurityEvent {
  EventType type{};
  std::string clerk{};    // Empty for the operator, and for a caller who is no clerk.
  std::string address{};  // The caller's.
  std::string route{};    // As the API's description has it, such as "GET /v1/loans/{id}".
  std::string subject{};  // The clerk whom it was done to.
  std::optional<std::vector<std::string>> roles{};  // The subject's, afterwards.
  std::string method{};                             // How the caller tried to prove who it is.
  std::string reason{};                             // The code of the API's error.

  bool operator==(const SecurityEvent&) const = default;
};

}  // namespace pledger::service
