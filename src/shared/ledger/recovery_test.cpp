#include "ledger/recovery.h"

#include <gmock/gmock.h>

#include <deque>

#include "crypto/random.h"
#include "ledger/grounds.h"
#include "ledger/old_disks.h"
#include "ledger/record_count.h"
#include "ledger/sample_recovery.h"

namespace pledger::ledger {
namespace {

class Recoveries : public ::testing::Test {
 protected:
  Recoveries() {
    for (const char* name : {"a", "b", "c", "d", "e"}) {
      charter_.validators.push_back({name, name, signers_.emplace_back(crypto::random_key()).key(),
                                     crypto::exchange_key(crypto::random_key())});
    }
    founders_ = ValidatorSet::of_founders(charter_);
  }

  SignedUpdate link(const ValidatorIds& voters = {2, 3, 4}) const {
    return sample::recovery(*founders_, signers_, chain_.ledger.head(), voters);
  }

  SharedSet updated(const SharedSet& set, const ValidatorIds& voters) const {
    SignedUpdate made{{set->version(), {}, set->members(), voters}};
    for (const ValidatorId id : set->voters()) {
      made.signatures.push_back({id, signers_[id].sign(hash_of(set->ledger(), made.update))});
    }
    return advanced(set, std::array{made});
  }

  bool is_taken(const SignedUpdate& one) const {
    return advanced(founders_, std::array{one}) != founders_;
  }

  Charter charter_;
  std::deque<crypto::Signer> signers_;
  SharedSet founders_;
  sample::Chain chain_;
};

TEST_F(Recoveries, NeedAMajorityOfTheBanksThatTheVotersVouchFor) {
  EXPECT_TRUE(is_taken(link()));
  for (const std::vector<uint32_t>& banks : {std::vector{0U}, {0, 0}, {0, 7}}) {
    EXPECT_FALSE(is_taken(sample::endorsed(founders_->ledger(), link(), banks)));
  }
  SignedUpdate own_banks = link();
  own_banks.recovery->terms.governors = {sample::governor(7).key()};
  EXPECT_FALSE(is_taken(sample::endorsed(founders_->ledger(), own_banks, {7})));
}

TEST_F(Recoveries, SkipPositionsThatAreNoRecords) {
  const Position kept = chain_.ledger.head().end;
  const Position first = link().recovery.value().terms.first_position;
  const SharedSet recovered = advanced(founders_, std::array{link()});
  EXPECT_EQ(records_before(kept + 5, *founders_), kept + 5);
  EXPECT_EQ(records_before(0, *recovered), 0U);
  EXPECT_EQ(records_before(kept + 5, *recovered), kept);
  EXPECT_EQ(records_before(first, *recovered), kept);
  EXPECT_EQ(records_before(first + 7, *recovered), kept + 7);
}

TEST_F(Recoveries, FailWithAnyByteChanged) {
  const Bytes bytes = encode_updates(std::array{link()});
  EXPECT_EQ(advanced(founders_, decode_updates(bytes).value())->epoch(), 1);
  for (size_t at = 0; at < bytes.size(); ++at) {
    Bytes changed = bytes;
    changed[at] ^= 1;
    const auto read = decode_updates(changed);
    EXPECT_FALSE(read && advanced(founders_, *read) != founders_) << at;
  }
}

TEST_F(Recoveries, WinOverLaterUpdatesOfTheOldVoters) {
  const SharedSet recovered = updated(advanced(founders_, std::array{link()}), {2, 3, 4});
  const SharedSet same_voters = updated(founders_, founders_->voters());
  EXPECT_EQ(advanced(same_voters, recovered->updates_from(same_voters->version()))->version(),
            recovered->version());
  EXPECT_EQ(advanced(recovered, same_voters->updates_from(0)), recovered);

  // The founders' keys alone no longer convince a reader that knows their successors.
  const SharedSet others = updated(founders_, {0, 1, 2});
  const auto updates = recovered->updates_from(others->version());
  EXPECT_EQ(advanced(others, updates), others);
  EXPECT_EQ(advanced(others, updates, GovernorsHash{}), others);
  EXPECT_EQ(advanced(others, updates, governors_hash(sample::governor_keys()))->epoch(), 1);
}

TEST_F(Recoveries, WinOverUpdatesThatAReaderWithNoCertificateOnlyHeardFirst) {
  const std::array act{link()};
  const SharedSet lost = updated(founders_, {0, 1, 2});
  const auto epoch_on = [&](const Grounds& grounds, std::span<const SignedUpdate> updates) {
    return after_hearing(lost, updates, grounds)->epoch();
  };
  EXPECT_EQ(epoch_on({.first_version = 0}, act), 1);
  EXPECT_EQ(epoch_on({.governors = governors_hash(sample::governor_keys())}, act), 1);

  EXPECT_EQ(epoch_on({}, act), 0);
  EXPECT_EQ(epoch_on({.first_version = lost->version()}, act), 0);
  EXPECT_EQ(epoch_on({.governors = GovernorsHash{}, .first_version = 0}, act), 0);
  const std::array under_signed{sample::endorsed(founders_->ledger(), link(), {0})};
  EXPECT_EQ(after_hearing(lost, under_signed, {.first_version = 0}), lost);
}

TEST_F(Recoveries, VoidTheOldVotersCertificatesOfLaterSeals) {
  const SignedUpdate first = link();
  const SharedSet recovered = advanced(founders_, std::array{first});
  chain_.submit(sample::transaction(1, chain_.anchor()));
  chain_.seal();
  EXPECT_TRUE(check_past_certificate(*recovered, first.recovery->terms.certificate));
  EXPECT_FALSE(check_past_certificate(*recovered, link().recovery->terms.certificate));
  EXPECT_EQ(voters_in(*recovered, electorate_of(*recovered)), first.update.voters);
}

TEST_F(Recoveries, LeaveNoOldRootValidAndUseNoPositionAgain) {
  const Transaction kept = sample::transaction(1, chain_.anchor());
  chain_.submit(kept);
  chain_.seal();
  const Anchor old_root = chain_.anchor();
  const SignedUpdate made = link();
  for (int seal = 0; seal < 2; ++seal) chain_.seals.push_back(chain_.ledger.begin_epoch(made));

  EXPECT_EQ(chain_.submit(sample::transaction(2, old_root)).verdict, Verdict::stale_root);
  EXPECT_EQ(chain_.submit(kept), (Receipt{Verdict::committed, 1}));
  EXPECT_EQ(chain_.submit(sample::transaction(2, chain_.anchor())),
            (Receipt{Verdict::committed, 10'000'000'000}));
  chain_.seal();

  const Fields& fields = chain_.ledger.sealed_fields();
  EXPECT_EQ(advanced(founders_, fields)->voters(), made.update.voters);
  EXPECT_EQ(WantedValidators(charter_, fields).ids(), made.update.voters);

  MemorySpentSet spent;
  std::optional<Checkpoint> checkpoint;
  for (const Sealed& sealed : chain_.seals) {
    Ledger restarted(chain_.id, spent, checkpoint);
    ASSERT_TRUE(restarted.absorb(read_seal(sealed.files).value()));
    checkpoint = restarted.checkpoint();
  }
}

TEST(SkippingLeaves, IsTheSameAsAppendingEmptyOnes) {
  Frontier start;
  for (; start.size < 20; start.append(crypto::hash<TreeHash>("leaf", start.size))) {
    for (Frontier padded = start; padded.size < 70; padded.append({})) {
      Frontier skipped = start;
      skipped.skip_to(padded.size);
      ASSERT_EQ(skipped, padded);
      ASSERT_EQ(skipped.root(), start.root());
    }
  }
}

}  // namespace
}  // namespace pledger::ledger
