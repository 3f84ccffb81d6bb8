#include "base/release.h"

namespace pledger {

std::string_view release() { return PLEDGER_VERSION; }

}  // namespace pledger
