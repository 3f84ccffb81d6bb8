#include "ledger/validator_set.h"

#include <gmock/gmock.h>

#include <deque>

#include "crypto/random.h"
#include "ledger/old_disks.h"
#include "ledger/transcript_runner.h"

namespace pledger::ledger {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class Validators : public ::testing::Test {
 protected:
  explicit Validators(size_t founders = 3) {
    while (charter_.validators.size() < founders) charter_.validators.push_back(newcomer().info);
    set_ = ValidatorSet::of_founders(charter_);
  }

  Joiner newcomer() {
    const std::string name = std::to_string(signers_.size());
    const crypto::Signer& signer = signers_.emplace_back(crypto::random_key());
    return {{"v" + name, "bank " + name, signer.key(), crypto::exchange_key(crypto::random_key())},
            "host:1",
            "host:2"};
  }

  void enact(const ValidatorChange& change) {
    std::span<const crypto::Ciphertext> none;
    ASSERT_TRUE(fields_.run(kSystem, script_of(change, fields_.current()).transcript, none));
  }

  std::string objection_to(const ValidatorChange& change) const {
    const Result<> applied = WantedValidators(charter_, fields_.current()).apply(change);
    return applied ? "" : applied.error().message;
  }

  std::optional<SetUpdate> next(const Voters& voters) const {
    return next_update(*set_, WantedValidators(charter_, fields_.current()), voters);
  }

  SignedUpdate signed_by(const SetUpdate& update, const ValidatorIds& ids) const {
    SignedUpdate made{update};
    for (const ValidatorId id : ids) {
      made.signatures.push_back({id, signers_[id].sign(hash_of(set_->ledger(), update))});
    }
    return made;
  }

  bool takes(const SignedUpdate& update) {
    const SharedSet before = std::exchange(set_, advanced(set_, std::array{update}));
    return set_ != before;
  }

  Charter charter_;
  std::deque<crypto::Signer> signers_;
  TranscriptRunner fields_;
  SharedSet set_;
};

TEST_F(Validators, TheBoundOnOldDisksIsTheLastOneOrderedAndChangesNoValidator) {
  EXPECT_EQ(old_disks_of(*set_, fields_.current()), (OldDisks{.cap = 1}));
  enact(change_of_bound(1));
  enact(change_of_bound(0));
  EXPECT_FALSE(next({{0, 1, 2}}));
  enact({{newcomer()}});
  EXPECT_EQ(old_disks_of(*set_, fields_.current()).bound(), 0);
  EXPECT_FALSE(bound_in({.remove = {change_of_bound(6553).remove[0] + "7"}}));
}

TEST_F(Validators, TheSmallestSetThatHasVotedCapsTheBoundOnOldDisks) {
  enact({{newcomer(), newcomer(), newcomer(), newcomer()}});
  while (const auto update = next({{0, 1, 2}})) ASSERT_TRUE(takes(signed_by(*update, {1, 2})));
  enact(change_of_bound(3));
  const OldDisks old_disks = old_disks_of(*set_, fields_.current());
  EXPECT_EQ(old_disks.wanted(set_->voters().size()), 3);
  EXPECT_EQ(old_disks.bound(), 2) << "three old disks could be the three founders";
  enact(change_of_bound(0));
  enact(change_of_bound(3));
  EXPECT_EQ(old_disks_of(*set_, fields_.current()).bound(), 1) << "under 0, two were a quorum";
}

TEST_F(Validators, AReplacementIsAdmittedThenVotesAndThenTheLeaverIsDropped) {
  const Voters founders{{0, 1, 2}};
  EXPECT_FALSE(next(founders));
  enact({{newcomer()}, {"v0"}});

  ASSERT_TRUE(takes(signed_by(next(founders).value(), {1, 2})));
  EXPECT_EQ(set_->phase_of(3), Phase::joining);
  ASSERT_TRUE(takes(signed_by(next(founders).value(), {1, 2})));
  EXPECT_THAT(set_->voters(), ElementsAre(1, 2, 3));
  EXPECT_EQ(set_->phase_of(0), Phase::leaving);

  EXPECT_FALSE(next(founders));
  EXPECT_FALSE(next({{0, 1, 2}, {1, 2, 3}}));
  ASSERT_TRUE(takes(signed_by(next({{1, 2, 3}}).value(), {2, 3})));
  EXPECT_EQ(set_->phase_of(0), Phase::removed);
  EXPECT_FALSE(next({{1, 2, 3}}));

  const auto served = decode_updates(encode_updates(set_->updates_from(0))).value();
  EXPECT_THAT(advanced(ValidatorSet::of_founders(charter_), served)->members(),
              ElementsAre(1, 2, 3));
}

TEST_F(Validators, OnlyAMajorityOfTheVotersCanUpdateTheSet) {
  enact({{newcomer()}});
  const SetUpdate admission = next({{0, 1, 2}}).value();
  EXPECT_FALSE(takes(signed_by(admission, {0})));
  EXPECT_FALSE(takes(signed_by(admission, {0, 0})));
  EXPECT_FALSE(takes(signed_by(admission, {0, 3})));
  SignedUpdate altered = signed_by(admission, {0, 1});
  altered.update.admitted[0].peer_address = "elsewhere:1";
  EXPECT_FALSE(takes(altered));
  EXPECT_TRUE(takes(signed_by(admission, {0, 1})));
  EXPECT_FALSE(takes(signed_by(admission, {0, 1})));
}

TEST_F(Validators, ARemovedIdNeverComesBack) {
  ASSERT_TRUE(takes(signed_by({0, {}, {0, 1}, {0, 1}}, {0, 1})));
  EXPECT_FALSE(takes(signed_by({1, {}, {0, 1, 2}, {0, 1}}, {0, 1})));
}

TEST_F(Validators, AChangeThatCannotWorkIsRefusedAndIfEnactedHasNoEffect) {
  Joiner injected = newcomer();
  injected.client_address = "host:2; shutdown frontend members";
  const Joiner returning{charter_.validators[0], "host:1", "host:2"};
  EXPECT_THAT(objection_to({}), HasSubstr("name a validator"));
  EXPECT_THAT(objection_to({{}, {"v9"}}), HasSubstr("no present validator"));
  EXPECT_THAT(objection_to({{injected}}), HasSubstr("HOST:PORT"));
  EXPECT_THAT(objection_to({{returning}, {"v0"}}), HasSubstr("make new keys"));
  EXPECT_THAT(objection_to({{}, {"v0", "v1"}}), HasSubstr("operators"));

  enact({{}, {"v0", "v9"}});
  EXPECT_FALSE(next({{0, 1, 2}}));
}

// Three founders, and six joiners that have been admitted.
class Tripling : public Validators {
 protected:
  Tripling() {
    ValidatorChange growth;
    while (growth.add.size() < 6) {
      calling_off_.remove.push_back(growth.add.emplace_back(newcomer()).info.name);
    }
    EXPECT_EQ(objection_to(growth), "");
    enact(growth);
    update();
  }

  void record(const FieldChange& change) {
    std::span<const crypto::Ciphertext> none;
    const Transcript writing{
        Insert{change.key.field, change.key.item.value(), change.value.value()}};
    ASSERT_TRUE(fields_.run(kSystem, writing, none));
  }

  void update() {
    const SignedUpdate made = signed_by(next({{0, 1, 2}}).value(), {0, 1});
    ASSERT_TRUE(takes(made));
    record(change_of(made));
  }

  WantedValidators wanted() const { return {charter_, fields_.current()}; }

  ValidatorChange calling_off_;
};

TEST_F(Tripling, JoinersThatNeverCameCanBeRemovedHoweverManyTheyAre) {
  ASSERT_EQ(objection_to(calling_off_), "");
  enact(calling_off_);
  EXPECT_EQ(wanted().ids().size(), 9);  // As earlier releases read it.

  record(wanted().due_call_off().value());
  EXPECT_FALSE(wanted().due_call_off());
  update();
  EXPECT_THAT(set_->members(), ElementsAre(0, 1, 2));

  enact({{newcomer()}, {"v0"}});
  EXPECT_THAT(wanted().ids(), ElementsAre(1, 2, 9));
}

TEST_F(Tripling, JoinersThatHaveVotedCannotBeCalledOff) {
  update();
  EXPECT_THAT(objection_to(calling_off_), HasSubstr("keep at least 4"));
  enact(calling_off_);
  EXPECT_FALSE(wanted().due_call_off());
}

TEST_F(Tripling, ACallOffThatIsStillDueLapsesAtTheNextChange) {
  enact(calling_off_);
  enact({{}, {"v8"}});
  EXPECT_FALSE(wanted().due_call_off());
  EXPECT_EQ(wanted().ids().size(), 8);
}

class SixtyValidators : public Validators {
 protected:
  SixtyValidators() : Validators(60) {}
};

TEST_F(SixtyValidators, KeepEnoughForEveryMajorityToRebuildOldHistory) {
  ValidatorChange change;
  while (change.remove.size() < 22)
    change.remove.push_back("v" + std::to_string(change.remove.size()));
  EXPECT_EQ(objection_to(change), "");
  change.remove.emplace_back("v59");
  EXPECT_THAT(objection_to(change), HasSubstr("keep at least 38"));
}

}  // namespace
}  // namespace pledger::ledger
