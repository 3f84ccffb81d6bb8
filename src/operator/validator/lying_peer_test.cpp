// One validator's key is in a thief's hands, and sends whatever it likes.
#include <gtest/gtest.h>

#include "ledger/sample.h"
#include "protocol/routes.h"
#include "validator/commit/replay.h"
#include "validator/testing/coded_story.h"
#include "validator/testing/made_up_seal.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

// The parameter says whether the liar is the leader that was elected.
class LyingPeer : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(is_committed(story_.call(sound_, first_)) && story_.settle());
    story_.cluster.set_network([this](ValidatorId from, ValidatorId to, ByteView bytes) {
      const Message message = decode_message(bytes).value();
      const auto* sent = std::get_if<order::Message>(&message);
      if (sent != nullptr && std::holds_alternative<order::Append>(sent->body))
        appends_[to] = *sent;
      return is_cut_off_ && (from == liar_ || to == liar_) ? std::nullopt : std::optional(1ms);
    });
    story_.loop.run_for(200ms);
  }

  Get feed_of(ValidatorId id) {
    return [=, this](const std::string& path) { return story_.get(id, path).body; };
  }
  ledger::Seal seal_at(ValidatorId id, ledger::SealNumber number) {
    return fetch_seal(feed_of(id), number);
  }

  ledger::Sealed make_up_seal(const ledger::Nullifiers& nullifiers) {
    const Status status = story_.status(sound_);
    return testing::make_up_seal(
        story_.cluster.ledger(), feed_of(sound_), status.seal, nullifiers,
        {status.order.last + 1000, status.order.term + (GetParam() ? 0 : 1)});
  }

  // What might pass for its certificate: the liar's signature alone, and under every name, and a
  // true certificate of another seal.
  std::vector<ledger::Certificate> false_certificates(const ledger::SealHeader& header) {
    const ledger::SealVote vote{.number = header.number, .hash = hash_of(header)};
    std::vector certificates{story_.certificate(vote, {liar_}), {vote}, {vote}};
    for (const ValidatorId id : story_.cluster.all()) {
      certificates[1].signatures.push_back({id, certificates[0].signatures[0].signature});
    }
    certificates[2].signatures = story_.saved_certificate(sound_).value().signatures;
    return certificates;
  }

  // It says that its log begins after the seal, answers for it again and again, and then dies.
  void push(const ledger::Sealed& made) {
    is_cut_off_ = true;
    const ledger::SealNumber number = made.header.number;
    const order::Point base = point_of(made.header);
    const std::vector<ledger::Certificate> certificates = false_certificates(made.header);
    for (size_t round = 0; round < 300; ++round) {
      const ledger::Certificate& certificate = certificates[round % certificates.size()];
      for (auto [id, append] : appends_) {
        append.term = base.term;
        auto& body = std::get<order::Append>(append.body);
        body.serial += round + 1;
        body.previous = body.commit = body.base = base;
        body.entries.clear();
        for (const Message& message :
             std::vector<Message>{append, SealCopies{number, {made.files}, number, true},
                                  certificate, ChainCopy{{certificate, {made.header}}}}) {
          story_.cluster.node(id).receive(liar_, *encode_message(message));
        }
      }
      story_.loop.run_for(10ms);
    }
    story_.cluster.kill(liar_);
    ASSERT_TRUE(story_.settle());
  }

  void expect_spent_once(const ledger::Transaction& transaction, const ledger::Sealed& made) {
    ASSERT_TRUE(story_.fill_seals(sound_, 2) && story_.settle());
    for (const ValidatorId id : story_.cluster.all()) {
      if (id == liar_) continue;
      EXPECT_NE(seal_at(id, made.header.number).header, made.header);
      size_t spends = 0;
      for (ledger::SealNumber number = 1; number <= story_.status(id).seal; ++number) {
        spends +=
            std::ranges::count(seal_at(id, number).detail.rows, transaction.statement.nullifiers,
                               &ledger::DetailRow::nullifiers);
      }
      EXPECT_EQ(spends, 1);
    }
  }

  Story story_{7, 2, Policy{}};
  const ValidatorId liar_ = GetParam() ? story_.leader() : story_.follower();
  const ValidatorId sound_ = story_.follower(1);
  const ledger::Transaction first_ = story_.transaction();
  std::map<ValidatorId, order::Message> appends_;  // The leader's last to each.
  bool is_cut_off_ = false;
};

TEST_P(LyingPeer, SpendsNothingTwiceAndAddsNoGovernor) {
  const ledger::Sealed made = make_up_seal(first_.statement.nullifiers);
  ASSERT_NO_FATAL_FAILURE(push(made));
  expect_spent_once(first_, made);
}

TEST_P(LyingPeer, ReversesNoCommitThatIsNotYetSealed) {
  const ledger::SealNumber before = story_.status(sound_).seal;
  ASSERT_TRUE(is_committed(story_.call(sound_, story_.transaction())));
  ASSERT_TRUE(story_.loop.run_until([&] { return story_.status(sound_).seal > before; }, 2s));
  const ledger::Transaction victim = story_.transaction();
  const protocol::Reply confirmed = story_.call(sound_, victim);
  ASSERT_TRUE(is_committed(confirmed));
  const ledger::Sealed made = make_up_seal(victim.statement.nullifiers);
  ASSERT_EQ(story_.status(sound_).seal, before + 1);

  ASSERT_NO_FATAL_FAILURE(push(made));
  EXPECT_EQ(story_.call(sound_, victim).receipt, confirmed.receipt);
  expect_spent_once(victim, made);
}

TEST_P(LyingPeer, HoldsUpNoCertificateWithFalseSignatures) {
  story_.cluster.set_network([this](ValidatorId from, ValidatorId to, ByteView bytes) {
    Message message = decode_message(bytes).value();
    auto* one = std::get_if<SealSigned>(&message);
    auto* many = std::get_if<ledger::Certificate>(&message);
    if (from != liar_ || (one == nullptr && many == nullptr)) return std::optional<Duration>(2ms);
    (one != nullptr ? one->signature : many->signatures.back().signature).bytes[0] ^= 1;
    story_.loop.after(1ms, [this, to, spoiled = encode_message(message)] {
      story_.cluster.node(to).receive(liar_, *spoiled);
    });
    return std::optional<Duration>();
  });
  ASSERT_TRUE(story_.fill_seals(sound_, 4));
  story_.loop.run_for(3s);
  for (const ValidatorId id : story_.cluster.all()) {
    const ledger::Certificate saved = story_.saved_certificate(id).value();
    EXPECT_EQ(saved.seal.hash, story_.status(sound_).seal_hash);
    EXPECT_TRUE(check_certificate(*story_.status(id).validators, saved));
  }
}

INSTANTIATE_TEST_SUITE_P(As, LyingPeer, ::testing::Bool(),
                         [](const auto& leads) { return leads.param ? "Leader" : "Follower"; });

// The followers get `lie` in place of each command that closes a seal.
void expect_a_leaders_command_to_be_passed_over(Command lie) {
  CodedStory story;
  const ValidatorId leader = story.leader();
  const ValidatorId sound = story.follower();
  ASSERT_TRUE(story.fill_seals(sound, 2));
  size_t lies = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    Message message = decode_message(bytes).value();
    auto* sent = std::get_if<order::Message>(&message);
    auto* append = sent != nullptr ? std::get_if<order::Append>(&sent->body) : nullptr;
    if (from != leader || append == nullptr) return std::optional<Duration>(1ms);
    for (order::Entry& entry : append->entries) {
      const Command command = command_of(entry.payload);
      const auto* close = std::get_if<CloseSeal>(&command);
      if (close == nullptr) continue;
      std::visit([&](auto& one) { one.unix_time_ms = close->unix_time_ms; }, lie);
      entry.payload = order::Command{encode_command(lie)};
      ++lies;
    }
    story.loop.after(1ms, [&, to, changed = encode_message(message)] {
      story.cluster.node(to).receive(leader, *changed);
    });
    return std::optional<Duration>();
  });
  ASSERT_TRUE(story.fill_seals(sound, 2) && story.settle());
  EXPECT_GT(lies, 0);
  EXPECT_EQ(story.status(sound).history.coded_through, 0);
}

TEST(ALyingLeader, CannotHaveSealsDroppedThatNobodyHasCoded) {
  RecordSegment lie{.coded = {.segments = 1, .through = 2}};
  for (ValidatorId id = 0; id < 7; ++id) lie.coded.holdings.push_back({id});
  expect_a_leaders_command_to_be_passed_over(lie);
  lie.signatures.resize(7);
  expect_a_leaders_command_to_be_passed_over(lie);
}

TEST(ALyingLeader, CannotRaiseTheFormatWithNoAct) {
  expect_a_leaders_command_to_be_passed_over(SwitchFormat{.format = ledger::Format{99}});
}

}  // namespace
}  // namespace pledger::validator::testing
