#pragma once

#include "service/api/plugin.h"

namespace pledger::disclosure {

std::unique_ptr<service::Plugin> make_plugin();

}  // namespace pledger::disclosure
