#include <gtest/gtest.h>

#include "base/codec.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

BodyCopy copy_in(ByteView bytes) { return std::get<BodyCopy>(decode_message(bytes).value()); }

// Receivers would get by without them, so no other test notices if they are wrong.
TEST(BodyExchange, EachReceiverGetsItsOwnTags) {
  Story story(5, 3);
  std::map<ValidatorId, BodyCopy> copies;
  story.cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    if (is_a<BodyCopy>(bytes)) copies[to] = copy_in(bytes);
    return 1ms;
  });
  ASSERT_TRUE(is_committed(story.call(0, story.transaction())));

  const ledger::Charter& charter = story.cluster.genesis().charter;
  ASSERT_EQ(copies.size(), 4);
  for (const auto& [to, copy] : copies) {
    const BatchHash hash = BodyRules(charter).hash_of(copy.body->batch);
    std::vector<PairTag> expected;
    for (const Attestation& one : std::span(copy.body->attestations).subspan(1)) {
      const PairKeys keys(charter, one.signer, story.cluster.secrets(one.signer).envelope);
      expected.push_back(tags_of(hash, one, keys)[to]);
    }
    EXPECT_EQ(copy.tags, expected);
  }
}

TEST(BodyExchange, WrongTagsChangeNoValidatorsLedger) {
  Story story(5);
  const ValidatorId misled = story.leader();
  const ValidatorId origin = story.follower();
  story.cluster.set_network(
      [&](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
        if (to != misled || !is_a<BodyCopy>(bytes)) return 1ms;
        BodyCopy copy = copy_in(bytes);
        copy.tags.assign(3, {});
        story.loop.post(
            [&, from, copy] { story.cluster.node(misled).receive(from, *encode_message(copy)); });
        return std::nullopt;
      });
  EXPECT_TRUE(is_committed(story.call(origin, story.transaction())));
  EXPECT_TRUE(story.settle());
  EXPECT_EQ(story.metric(misled, "bad_messages_total"), 0);
}

TEST(BodyExchange, AnOriginThatSpoilsItsOwnSignaturesDoesNotStopItsCosigners) {
  Story story(5);
  const ValidatorId liar = story.follower();
  const BodyRules rules(story.cluster.genesis().charter);
  story.cluster.kill(liar);
  for (size_t which = 1; which < 4; ++which) {
    const ValidatorId cosigner = story.follower(which);
    const Bytes batch = encode(Batch{which, {story.transaction()}});
    const BatchHash hash = rules.hash_of(batch);
    const crypto::Signer signer(story.cluster.secrets(cosigner).signer);
    const std::vector all{Attestation{liar}, rules.attest(hash, {}, cosigner, signer)};
    const BodyCopy copy{id_of(hash, all), std::make_shared<Body>(batch, all)};
    story.cluster.node(story.leader()).receive(liar, *encode_message(copy));
  }
  story.loop.run_for(10s);
  EXPECT_TRUE(is_committed(story.call(story.leader(), story.transaction())));
  EXPECT_TRUE(story.settle());
}

}  // namespace
}  // namespace pledger::validator::testing
