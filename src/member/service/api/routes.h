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
Routes session_routes();

// Reads `approval_above`, and checks `body`: read its other values first.
Result<std::optional<notes::Amount>> read_threshold(Input& body);

}  // namespace pledger::service
