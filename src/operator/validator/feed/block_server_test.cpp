#include <gtest/gtest.h>

#include "protocol/envelope.h"
#include "protocol/routes.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

struct TimedBlock {
  protocol::BlockHeaders reply;
  size_t bytes = 0;
  Duration took{};
};

TimedBlock block_from(Story& story, ValidatorId id, uint64_t number) {
  const auto call = protocol::encrypt_call(story.cluster.ledger(),
                                           crypto::exchange_key(story.cluster.secrets(id).envelope),
                                           protocol::Fetch{protocol::Fetch::Kind::block, number});
  const Instant sent = story.loop.now();
  const net::HttpResponse response = story.request(
      id, {.method = "POST", .target = protocol::call_path(id), .body = call.envelope});
  return {protocol::open_block(call.reply_key, response.body).value(), response.body.size(),
          story.loop.now() - sent};
}

// The index as that seal, which is the first of a block, has changed it.
ledger::Fields index_in(Story& story, ValidatorId id, ledger::SealNumber seal) {
  const net::HttpResponse response = story.get(id, protocol::feed_path({seal}));
  const ByteView file = protocol::split_feed_files(response.body).value().front();
  const ledger::Scan scan = read_scan(ledger::read_header(file).value(), file).value();
  ledger::Fields fields;
  for (const ledger::FieldChange& change : scan.changes) fields.apply(change);
  return fields;
}

void close_empty_seals(Story& story, ledger::SealNumber last) {
  while (story.status(0).seal < last) {
    story.call(0, protocol::Confirm{story.status(0).seal + 1});
    story.loop.run_for(std::chrono::milliseconds(250));
  }
}

TEST(BlockServer, TheSizeAndDelayOfAReplyDoNotShowWhichBlockItHas) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 70) && story.settle());
  const TimedBlock whole = block_from(story, 1, 0);
  const TimedBlock open = block_from(story, 1, 1);
  const TimedBlock future = block_from(story, 1, UINT64_MAX);

  EXPECT_EQ(whole.reply.headers.size(), 64);
  EXPECT_TRUE(whole.reply.is_chain_of({0}) && open.reply.is_chain_of({1}));
  EXPECT_EQ(open.reply.headers.back().number, story.newest_anchor(1).seal);
  EXPECT_TRUE(future.reply.headers.empty());
  for (const TimedBlock& timed : {open, future}) {
    EXPECT_EQ(timed.bytes, whole.bytes);
    EXPECT_EQ(timed.took, whole.took);
  }
}

TEST(BlockServer, AFullListComesFromTheSealThatFilledIt) {
  Story story(1, 1, Policy{});
  close_empty_seals(story, 2120);
  const protocol::BlockHeaders reply = block_from(story, 0, 3).reply;
  ASSERT_TRUE(reply.is_chain_of({3}));
  ledger::Fields fields = index_in(story, 0, 2049);
  for (const auto& change : index_in(story, 0, 2113).entries()) fields.apply(change);
  EXPECT_TRUE(is_in_index(fields, {3}, hash_of(reply.headers.back()), reply.lists));
  EXPECT_FALSE(is_in_index(fields, {3}, hash_of(reply.headers.back()), {}));
}

TEST(BlockServer, AValidatorThatLostItsDiskServesACodedBlock) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old() && story.settle_coding());
  const ValidatorId blank = story.follower();
  story.wipe(blank);
  ASSERT_TRUE(story.settle_coding());
  const protocol::BlockHeaders reply = block_from(story, blank, 0).reply;
  ASSERT_TRUE(reply.is_chain_of({0}));
  EXPECT_TRUE(is_in_index(index_in(story, blank, 65), {0}, hash_of(reply.headers.back()), {}));
}

TEST(BlockServer, ABlockOfFormat3ComesWithACertificate) {
  Story story(3, 2, tiny_policy(), ledger::Format::v3);
  close_empty_seals(story, 200);
  const protocol::BlockHeaders reply = block_from(story, 1, 1).reply;
  ASSERT_TRUE(reply.is_chain_of({1}) && reply.certificate);
  EXPECT_EQ(reply.certificate->seal.hash, hash_of(reply.headers.back()));
  EXPECT_TRUE(index_in(story, 1, 65).entries(ledger::kSystem, ledger::kSealIndexField).empty());
}

}  // namespace
}  // namespace pledger::validator::testing
