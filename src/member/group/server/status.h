// What a member tells operators and proxies about its group.
#pragma once

#include "group/folder/member_file.h"
#include "group/replica.h"
#include "group/server/reach.h"
#include "service/api/call.h"

namespace pledger::group {

// The answer to /groupz: 200 if this member can bring a call to a leader, and otherwise 503. Anyone
// may ask, so it shows nothing of how busy the party is.
net::HttpReply status_reply(NodeId self, const Replica& replica, const Reach& reach,
                            const order::Status& status, const order::NodeIds& unlinked,
                            const Roster& roster);

// The answer at kExtentPath.
net::HttpReply extent_reply(const order::Status& status, const crypto::Key& key);

// This member's gauges, which it adds to the leader's answer to /metrics.
std::string metrics_text(const std::string& noun, NodeId self, const Replica& replica,
                         const Reach& reach, const order::Status& status);

}  // namespace pledger::group
