#pragma once

#include "service/api/plugin.h"

namespace pledger::consortium {

struct Chronicle;
// Gives a host's newest. Without one, the wallet keeps its own.
using SharedChronicle = std::function<std::shared_ptr<const Chronicle>()>;

std::unique_ptr<service::Plugin> make_plugin(SharedChronicle shared = nullptr);

}  // namespace pledger::consortium
