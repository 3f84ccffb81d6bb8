// The routes that every wallet has, whatever its contracts. Each group is a file
// <group>_routes.cpp.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

Routes approval_routes();
Routes clerk_routes();
Routes history_routes();
Routes member_routes();
Routes operator_routes();
Routes page_routes();
Routes recovery_routes();
Routes request_routes();
Routes restore_routes();
Routes security_routes();
Routes session_routes();

// For any change that gives a role or a token, or loosens the policy. A store that has not
// caught up may be an old image, whose caller was removed since, and the change would outlast the
// confirmation of that restore.
Result<> check_may_give_access(const Context& context);

// Whether the party has set a rule that one administrator must not get round. Changes of clerks and
// of the party's key then need an approver's consent.
Result<bool> has_safeguard(const Context& context);

// Reads `approval_above`, and checks `body`: read its other values first.
Result<std::optional<notes::Amount>> read_threshold(Input& body);

}  // namespace pledger::service
