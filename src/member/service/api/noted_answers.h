// Which answers of the API are events of the security log. They are all chosen here, so that a new
// download is logged without a line of its own, and so that one list shows what is covered.
#pragma once

#include <span>

#include "service/api/call.h"
#include "service/security/event_intake.h"

namespace pledger::service {

struct NotedRoute {
  std::string_view route;
  EventType type;
};
// Besides these, every answer that is a file to save is an export.
std::span<const NotedRoute> noted_routes();

// Has the call's answer noted, if it is a success and one of those. The call must be admitted.
void note_answer(Call& call, std::shared_ptr<EventIntake> intake);

}  // namespace pledger::service
