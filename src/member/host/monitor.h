// How the host as a whole is. Nothing here is of one member.
#pragma once

#include "host/backup_round.h"

namespace pledger::host {

// Answers /livez, /readyz and /metrics. It waits for the reading loop.
net::HttpReply answer_monitor(Premises& premises, const Roster& roster, BackupRound& backups,
                              std::string_view target);

}  // namespace pledger::host
