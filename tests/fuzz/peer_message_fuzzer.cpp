// What one validator sends another, given to the leader and to a follower of a running cluster.
#include "base/check.h"
#include "testing/seeded_random.h"
#include "validator/messages.h"
#include "validator/testing/story.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const ByteView input(data, size);
  const auto message = validator::decode_message(input);
  if (!message) return 0;
  PLEDGER_CHECK(*validator::encode_message(*message) == to_bytes(input));

  // The same keys and nonces each time, so that the seeds' signatures and replies fit.
  const pledger::testing::SeededRandom seeded(1);
  validator::testing::Story story(3);
  const validator::ValidatorId leader = story.leader();
  const validator::ValidatorId follower = story.follower();
  story.cluster.node(leader).receive(follower, input);
  story.cluster.node(follower).receive(leader, input);
  story.loop.run_for(std::chrono::milliseconds(120));
  return 0;
}
