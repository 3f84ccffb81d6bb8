#pragma once

#include "document/times.h"

namespace pledger::consortium {

using document::format_time;
using document::parse_time;

}  // namespace pledger::consortium
