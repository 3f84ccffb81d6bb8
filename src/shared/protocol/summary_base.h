// What a summary follows. A wallet knows that from the last one, but a relay that passes on an old
// summary does not, so a validator tells it. It needs no signature: no false one leads to a true
// header.
#pragma once

#include "ledger/summary.h"

namespace pledger::protocol {

inline constexpr const char* kSummaryBaseHeader = "Summary-Base";

std::string write_summary_base(const ledger::OutlineHash& outlines, const ledger::Cover& tree);
// Whether the summary's header vouches for the rest of it.
bool follows_base(const ledger::Summary& summary, std::string_view base);

}  // namespace pledger::protocol
