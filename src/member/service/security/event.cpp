#include "service/security/event.h"

#include <array>

namespace pledger::service {
namespace {

struct TypeFacts {
  std::string_view name;
  EventKind kind;
};

// In the order of EventType.
constexpr auto kTypes = std::to_array<TypeFacts>({
    {"sign_in.succeeded", EventKind::activity}, {"sign_in.failed", EventKind::failure},
    {"session.ended", EventKind::activity},     {"token.used", EventKind::activity},
    {"credential.refused", EventKind::failure}, {"access.denied", EventKind::failure},
    {"clerk.added", EventKind::change},         {"clerk.changed", EventKind::change},
    {"clerk.removed", EventKind::change},       {"password.changed", EventKind::change},
    {"token.issued", EventKind::change},        {"token.revoked", EventKind::change},
    {"administrator.reset", EventKind::change}, {"policy.changed", EventKind::change},
    {"approvals.ended", EventKind::change},     {"consent.given", EventKind::change},
    {"consent.declined", EventKind::change},    {"wallet.restored", EventKind::change},
    {"restore.confirmed", EventKind::change},   {"recovery.confirmed", EventKind::change},
    {"data.exported", EventKind::activity},     {"backup.exported", EventKind::change},
    {"key.exported", EventKind::change},        {"key.used", EventKind::activity},
    {"key.locked", EventKind::change},          {"key.change_agreed", EventKind::change},
    {"sign_on.changed", EventKind::change},
});
static_assert(kTypes.size() == static_cast<size_t>(last_value(EventType{})) + 1);

}  // namespace

std::string_view to_string(EventType type) { return kTypes[static_cast<size_t>(type)].name; }

EventKind kind_of(EventType type) { return kTypes[static_cast<size_t>(type)].kind; }

}  // namespace pledger::service
