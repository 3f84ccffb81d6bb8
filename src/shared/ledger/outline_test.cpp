#include "ledger/outline.h"

#include <gtest/gtest.h>

#include "ledger/period_end.h"
#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

// A reader that has only the outlines.
class Outlines : public testing::Test {
 protected:
  Outlines() { read(chain.seals.front()); }

  void add_to_sum() {
    const crypto::Point point = crypto::Point::generator_times(crypto::Scalar::of(7));
    const AddToSum query{"sum", crypto::Ciphertext{point, point}.encode()};
    chain.submit(sample::transaction(chain.ledger.end(), chain.anchor(), {query}));
  }

  void end_period_at(uint64_t unix_time_ms) {
    const Assign naming{kPeriodEndField, encode(Naming{1, unix_time_ms})};
    Act act{{.sequence = 1, .steps = {Script{sample::kContract, {naming}}}}};
    for (const uint32_t index : {0, 1}) {
      act.endorsements.push_back(endorse(chain.id, act.motion, sample::governor(index)));
    }
    ASSERT_EQ(chain.submit(act).verdict, Verdict::committed);
  }

  Outline seal_at(uint64_t unix_time_ms) {
    return read(*chain.ledger.seal({}, unix_time_ms, true));
  }

  Outline read(const Sealed& sealed) {
    Outline outline =
        outline_of(sealed.header, *read_packed_scan(sealed.header, sealed.files[0], nullptr));
    hash = hash_after(hash, outline);
    EXPECT_EQ(hash, sealed.header.outlines);
    for (const FieldChange& change : outline.changes) fields.apply(change);
    return outline;
  }

  bool is_exact() const { return fields.entries() == chain.ledger.sealed_fields().entries(); }

  sample::Chain chain;
  OutlineHash hash;
  Fields fields;
};

TEST_F(Outlines, LeaveOutASumExceptAtAnActAndAtAPeriodsEnd) {
  add_to_sum();
  seal_at(10);
  EXPECT_FALSE(is_exact());
  end_period_at(50);
  seal_at(20);
  EXPECT_TRUE(is_exact());

  add_to_sum();
  const Outline plain = seal_at(49);
  EXPECT_TRUE(plain.changes.empty());
  EXPECT_EQ(plain.hints.size(), 1U);
  EXPECT_FALSE(is_exact());
  seal_at(50);
  EXPECT_TRUE(is_exact());
  add_to_sum();
  EXPECT_TRUE(seal_at(51).changes.empty());
}

}  // namespace
}  // namespace pledger::ledger
