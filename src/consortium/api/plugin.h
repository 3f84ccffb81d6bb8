#pragma once

#include "service/api/plugin.h"

namespace pledger::consortium {

std::unique_ptr<service::Plugin> make_plugin();

}  // namespace pledger::consortium
