// `pledger wallet group` and `pledger host group`. verbs.h declares the first.
#pragma once

#include "cli/verbs.h"
#include "group/folder/folders.h"

namespace pledger::cli {

void add_host_group_verbs(CLI::App& host);
// Unless the change has been made, the program then exits with kExitNotFinal.
void report_repair(group::Repaired repaired);

}  // namespace pledger::cli
