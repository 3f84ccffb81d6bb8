#include "group/server/status.h"

#include "service/api/metric_list.h"

#include "base/codec.h"
#include "base/release.h"
#include "group/entries.h"

namespace pledger::group {
namespace {

constexpr unsigned kOk = 200;
constexpr unsigned kUnavailable = 503;

std::string_view state_of(const Replica& replica, const order::Status& status) {
  if (status.write_failed) return "cannot_write";
  if (replica.needs_copy()) return "copying";
  if (status.is_stuck) return "cannot_write";
  return status.standing == order::Standing::trusted ? "trusted" : "recovering";
}

// Whichever member fails, one that is left must reach the ledger and be able to open the wallet.
uint32_t margin_of(const Replica& replica, const Reach& reach, const order::Status& status) {
  return reach.able() < 2 ? 0 : replica.may_fail(status);
}

}  // namespace

net::HttpReply status_reply(NodeId self, const Replica& replica, const Reach& reach,
                            const order::Status& status, const order::NodeIds& unlinked,
                            const Roster& roster) {
  std::vector<std::string> others;
  for (size_t member = 0; member < roster.seats.size(); ++member) {
    if (member != self) others.push_back(to_string(roster.seats[member].address));
  }
  return service::guarded(
      service::json_reply({{"member", self},
                           {"release", release()},
                           {"leader", status.leader ? nlohmann::json(*status.leader) : nullptr},
                           {"term", status.term},
                           {"state", state_of(replica, status)},
                           {"blank", status.standing == order::Standing::blank},
                           {"may_fail", margin_of(replica, reach, status)},
                           {"waiting_for", status.waiting_for},
                           {"no_link_to", unlinked},
                           {"no_relay_at", reach.cut_off()},
                           {"cannot_open_at", reach.unable_to_open()},
                           {"fetching_at", reach.fetching()},
                           {"others", others}},
                          status.in_quorum ? kOk : kUnavailable));
}

net::HttpReply extent_reply(const order::Status& status, const crypto::Key& key) {
  const Bytes encrypted = encrypt(key, encode(LogExtent{status.base, status.last}));
  return net::make_reply(kOk, "application/octet-stream", std::string(as_text(encrypted)));
}

std::string metrics_text(const std::string& noun, NodeId self, const Replica& replica,
                         const Reach& reach, const order::Status& status) {
  service::MetricList metrics{"pledger_" + noun + "_group_"};
  const auto add = std::bind_front(&service::MetricList::add, &metrics);
  add("leads", status.leader == self,
      "Whether this member leads. The other metrics are the leader's.");
  add("may_fail", margin_of(replica, reach, status),
      "How many more members may fail with the " + noun + " going on.");
  add("term", status.term, "It rises with each election.");
  add("unapplied_entries",
      status.commit - std::min(status.commit, replica.applier().applied().index),
      "Committed entries that this member's store does not show yet.");
  if (const SideStores& sides = replica.applier().sides(); sides.size() > 0)
    add("stores_lacked", sides.lacked().size(), "Stores of which this member needs a copy.");
  return metrics.text();
}

}  // namespace pledger::group
