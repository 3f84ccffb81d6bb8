// The names that the consortium's documents use from src/platform/document.
#pragma once

#include "document/files.h"
#include "document/times.h"
#include "notes/amount.h"

namespace pledger::consortium {

using document::format_time;
using document::hex_of;
using document::Json;
using document::new_document;
using document::parse_time;
using document::read_document;
using document::read_object;
using document::Reader;

}  // namespace pledger::consortium
