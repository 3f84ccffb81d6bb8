#include "wallet/link/known_validators.h"

#include <gtest/gtest.h>

#include "testing/captured_log.h"

namespace pledger::wallet {
namespace {

struct GivenUpdates final : Transport {
  uint32_t routes() const override { return 1; }
  uint32_t sources() const override { return 1; }
  void post(uint32_t, uint32_t, Bytes, Duration, Callback<Response>) override {}
  void ping(uint32_t, Duration, Callback<Response>) override {}
  void get(uint32_t, const protocol::FeedRange&, Duration, const net::SharedControl&,
           Callback<Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response> done) override { done(answer); }

  Response answer;
};

TEST(KnownValidators, ALaterReleasesListIsNamedUntilOneCanBeRead) {
  GivenUpdates network;
  Instant now;
  const auto known = KnownValidators::of({});
  const testing::CapturedLog log;
  const auto obstacle_after = [&](Response answer) {
    network.answer = std::move(answer);
    known->ask(network, 0, now += std::chrono::seconds(1));
    return known->obstacle().value_or(Error{}).code;
  };
  EXPECT_EQ(obstacle_after({Response::kUnreachable, to_bytes(as_bytes("{}"))}), "");
  EXPECT_EQ(obstacle_after({Response::kOk, Bytes(9, 99)}), "needs_upgrade");
  EXPECT_EQ(obstacle_after({Response::kOk, Bytes(9, 99)}), "needs_upgrade");
  EXPECT_EQ(log.count("install the newest release"), 1);
  EXPECT_EQ(obstacle_after({Response::kOk, ledger::encode_updates({})}), "");
}

}  // namespace
}  // namespace pledger::wallet
