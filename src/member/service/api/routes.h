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
Routes sign_on_routes();

// A form on another site cannot send JSON's type, so it cannot sign a browser in.
Result<> check_is_from_no_form(const Call& call);
// For the security log. `failure` is the code of the error, or empty.
void note_sign_in(Context& context, const Call& call, const std::string& name, const char* method,
                  const std::string& failure = "");
// Signs the caller in as this clerk, and answers the call.
void open_session(Context& context, const Call::Ptr& call, const Clerk& clerk, const char* method);
// Passes the call on to `then` once its token of the identity provider's is known, or refuses it.
void check_access_token(Context& context, const Route& route, net::HttpRequest request,
                        std::unique_ptr<Channel> channel,
                        Callback<net::HttpRequest, std::unique_ptr<Channel>> then);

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
