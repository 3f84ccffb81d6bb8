#pragma once

#include <gmock/gmock.h>

#include "order/testing/cluster.h"

namespace pledger::order::testing {

// A cluster that has started and committed, and that fails the test if it ever breaks a promise.
struct Running : Cluster {
  explicit Running(NodeId voters, uint64_t seed = 1, const Conditions& given = {})
      : Running(Config{.voters = voters}, seed, given) {}
  explicit Running(const Config& config, uint64_t seed = 1, const Conditions& given = {},
                   NodeId spares = 0)
      : Cluster(config, seed, given, spares) {
    EXPECT_TRUE(commits_on(all(), 20s));
    run_for(200ms);
  }
  ~Running() { EXPECT_THAT(promises().broken(), ::testing::IsEmpty()); }

  // Proposes at the leader, if there is one, every `gap`.
  void load(Duration span, Duration gap = 2ms) {
    for (const Instant end = now() + span; now() < end; run_for(gap)) {
      if (const auto id = leader()) propose(*id);
    }
  }

  // The leader and the `count` nodes whose turns come next.
  Nodes leader_and_next(NodeId count) {
    Nodes nodes{*leader()};
    while (nodes.size() <= count) nodes.push_back((nodes.back() + 1) % all().size());
    return nodes;
  }
};

}  // namespace pledger::order::testing
