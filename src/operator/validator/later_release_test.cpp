// What a validator does with a command or a value that only a later release understands.
#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "ledger/wanted_format.h"
#include "validator/commit/logged_bodies.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

const order::Command kLaterCommand{encode(uint8_t{std::variant_size_v<Command>}, uint64_t{7})};

class LaterRelease : public ::testing::Test {
 protected:
  // From now on, every command that the leader sends to `old` is one that it has never heard of.
  void speak_a_later_language_to(ValidatorId old) {
    story.cluster.set_network(
        [this, old](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
          Message message = decode_message(bytes).value();
          auto* inner = std::get_if<order::Message>(&message);
          auto* append = inner != nullptr ? std::get_if<order::Append>(&inner->body) : nullptr;
          if (to != old || append == nullptr) return 1ms;
          for (order::Entry& entry : append->entries) {
            if (std::holds_alternative<order::Command>(entry.payload))
              entry.payload = kLaterCommand;
          }
          story.loop.after(1ms, [this, from, to, later = encode_message(message)] {
            story.cluster.node(to).receive(from, *later);
          });
          return std::nullopt;
        });
  }

  void expect_to_stay_halted(ValidatorId id, const std::string& cause) {
    for (int look = 0; look < 50; ++look, story.loop.run_for(70ms)) {
      ASSERT_FALSE(story.status(id).serving);
      ASSERT_THAT(story.status(id).problem.value_or(""), HasSubstr(cause));
    }
  }

  Story story{3};
};

TEST_F(LaterRelease, AnUnknownCommandHaltsAValidatorUntilItIsUpgraded) {
  const ValidatorId old = story.follower();
  const Status before = story.status(old);
  speak_a_later_language_to(old);
  ASSERT_TRUE(story.fill_seals(story.leader(), 8));
  expect_to_stay_halted(old, "a command that this release does not know");
  EXPECT_EQ(story.status(old).seal_hash, before.seal_hash);

  story.cluster.heal();
  story.cluster.kill(old);
  story.cluster.start(old);
  EXPECT_TRUE(story.settle());
}

TEST_F(LaterRelease, AnUnknownCommandDoesNotCommitOnTheWordOfThoseWhoCannotReadIt) {
  const ValidatorId leader = story.leader();
  const ValidatorId old = story.follower();
  story.cluster.kill(story.follower(1));
  speak_a_later_language_to(old);
  const order::Index committed = story.status(leader).order.commit;
  story.cluster.call(leader, story.transaction(), [](protocol::Reply) {});
  story.loop.run_for(1s);
  EXPECT_EQ(story.status(leader).order.commit, committed);
}

TEST_F(LaterRelease, AValidatorThatGoesBackDoesNotStartOnALogThatItCannotRead) {
  const ValidatorId old = story.follower();
  story.cluster.kill(old);
  story.loop.run_for(1s);
  {
    LogContents contents;
    auto log = open_log(story.cluster.disk(old), story.cluster.ledger(), 4096, contents).value();
    const order::Saved& saved = contents.saved;
    const store::LogChange change{{.first = saved.base.index + saved.entries.size() + 1,
                                   .entries = {{saved.hard_state.term, kLaterCommand}}}};
    ASSERT_TRUE(log.write({&change, 1}));
  }
  story.cluster.start(old);
  story.loop.run_for(1s);
  expect_to_stay_halted(old, "a command that this release does not know");
}

class LaterValue : public LaterRelease, public ::testing::WithParamInterface<const char*> {};

TEST_P(LaterValue, InAFieldThatSteersTheValidatorsItHaltsThem) {
  const Bytes later(3, 0xff);
  const ledger::Script script{
      ledger::kSystem,
      {ledger::Assign{GetParam(), later}, ledger::Insert{GetParam(), encode(uint64_t{0}), later}}};
  ledger::Act act{{.sequence = 1, .steps = {script}}};
  for (const uint32_t governor : {0, 1}) {
    act.endorsements.push_back(
        endorse(story.cluster.ledger(), act.motion, ledger::sample::governor(governor)));
  }
  story.call(story.leader(), act);
  story.loop.run_for(1s);
  expect_to_stay_halted(0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Fields, LaterValue,
                         ::testing::Values(ledger::kValidatorChangesField, ledger::kSetUpdatesField,
                                           ledger::kVotersField, ledger::kCodedField,
                                           ledger::kWantedFormatField),
                         [](const auto& field) { return field.param; });

}  // namespace
}  // namespace pledger::validator::testing
