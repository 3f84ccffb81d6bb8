// Which row has the last word on a reference. A file's retry takes only such rows, so it never
// enters what a clerk has since corrected, in a file or by hand.
//
// A request's newest try has the last word, until an upload states other content for it. That
// correction has it until the next try or upload. Every upload counts, also of a file that came
// before, so a clerk can go back to an earlier version by uploading it again.
//
// A row that still waits in an earlier file counts as the first try. A draw-and-pay states two
// requests, and needs the last word on both.
#pragma once

#include "contracts/pool/api/imports/imports.h"

namespace pledger::service {

// Call it for each row of an upload.
void give_last_word(const Context& context, const ImportId& upload, const WholeRow& row);

// `holder` holds the row's reference, if anything does. It is false too if the store cannot be
// read.
bool has_last_word(const Context& context, const WholeRow& row,
                   const std::optional<RequestState>& holder);

}  // namespace pledger::service
