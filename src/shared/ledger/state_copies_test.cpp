#include "ledger/state_copies.h"

#include <gtest/gtest.h>

#include "ledger/governors.h"
#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

TEST(StateCopies, ALargeStateIsCopiedByTheRowsAndNeverForAnAct) {
  size_t copies = 0;
  for (Position first = 0; first < 10'000'000; first += 3000) {
    const bool holds = holds_state(Format::v3, true, 4'400'000, first, first + 3000);
    EXPECT_EQ(holds, holds_state(Format::v3, false, 4'400'000, first, first + 3000));
    copies += holds;
  }
  EXPECT_EQ(copies, 19U);
  EXPECT_TRUE(holds_state(Format::v2, true, 4'400'000, 1, 2));
}

TEST(StateCopies, AnActsSealHasItsChangeAndSaysWhoGovernedBefore) {
  sample::Chain chain;
  uint64_t sequence = 0;
  const auto enact = [&](Query query) {
    const Motion motion{++sequence, "", {Script{kSystem, {std::move(query)}}}};
    Act act{motion};
    for (const int bank : {0, 1, 2})
      act.endorsements.push_back(endorse(chain.id, motion, sample::governor(bank)));
    EXPECT_EQ(chain.submit(act).verdict, Verdict::committed);
    return chain.ledger.seal({}, 0).value().files;
  };
  enact(Assign{"large", Bytes(kSmallStateBytes)});
  const auto governors = governor_keys(chain.ledger.sealed_fields());
  const SealFiles files = enact(Insert{kGovernorsField, encode(crypto::SignerKey{{9}})});
  EXPECT_LT(size_of(files), 4000U);
  const Seal seal = read_seal(files).value();
  EXPECT_EQ(governors_before(seal.scan.changes, seal.detail), governors);
  const Seal other = read_seal(enact(Assign{"small", Bytes(1)})).value();
  EXPECT_EQ(governors_before(other.scan.changes, other.detail), std::nullopt);
}

TEST(StateCopies, FieldsHaveOneEncodingAndAHashThatFollowsEachChange) {
  const FieldChange first{{kSystem, "set", Bytes{1}}, Bytes{2}};
  const FieldChange second{{kSystem, "set", Bytes{3}}, Bytes{}};
  Fields fields;
  fields.apply(first);
  const Fields copy = fields;
  const FieldsHash before = fields.hash();
  fields.apply(second);
  EXPECT_NE(fields.hash(), before);
  EXPECT_EQ(copy.hash(), before);
  EXPECT_EQ(encode(fields), encode(fields.entries()));
  EXPECT_EQ(fields.bytes(), encoded_size(first) + encoded_size(second));
  EXPECT_EQ(decode<Fields>(encode(fields)).value().hash(), fields.hash());
  EXPECT_FALSE(decode<Fields>(encode(std::vector{second, first})));
  fields.apply({second.key, std::nullopt});
  EXPECT_EQ(fields.hash(), before);
  EXPECT_EQ(fields.bytes(), copy.bytes());
}

}  // namespace
}  // namespace pledger::ledger
