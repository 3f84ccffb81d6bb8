#include "store/nullifier_transfer.h"

#include "store/memory_file_system.h"
#include "store/sample_entries.h"

namespace pledger::store {
namespace {

constexpr NullifierSizes kTransferSizes{.run_entries = 200, .filter_budget_bytes = 6000};
constexpr uint64_t kCopied = 9000;

class NullifierTransfer : public ::testing::Test {
 protected:
  NullifierTransfer() {
    sample::fill(*source, 0, kCopied + 500, kTransferSizes.run_entries);
    for (const auto& [nullifier, spend] : sample::entries(0, kCopied)) {
      expected.add(shortened(nullifier), spend);
    }
  }

  Bytes portion(uint32_t index, uint64_t entries = kCopied) {
    return source->export_portion(index, count, sample::entry(entries).spend.position).value();
  }

  Result<> import(const std::function<Bytes(uint32_t)>& portion_at) {
    auto copy = NullifierImport::begin(target, expected, count, kTransferSizes).value();
    for (uint32_t index = 0; index < count; ++index) PLEDGER_TRY(copy.add(portion_at(index)));
    return copy.finish(encode(kCopied));
  }

  MemoryFileSystem disk;
  MemoryFileSystem target;
  std::unique_ptr<NullifierStore> source = NullifierStore::open(disk, kTransferSizes).value();
  ledger::SpentHash expected;
  uint32_t count = nullifier_portion_count(kCopied, 1000);
};

TEST_F(NullifierTransfer, ACopyIsExactWhileItsSourceGrowsAndMerges) {
  uint64_t held = kCopied + 500;
  ASSERT_TRUE(import([&](uint32_t index) {
    sample::fill(*source, held, held + 20, 20);
    held += 20;
    return portion(index);
  }));
  target.cut_power(1);
  const auto copy = NullifierStore::open(target, kTransferSizes).value();
  EXPECT_EQ(copy->saved_state(), encode(kCopied));
  EXPECT_FALSE(copy->needs_maintenance());
  sample::expect_holds(*copy, kCopied, 0, held);
  sample::fill(*copy, kCopied, held, kTransferSizes.run_entries);
  sample::expect_holds(*copy, held, 0, held + 100);
}

TEST_F(NullifierTransfer, ACopyThatFailsLeavesTheSetThatWasInUse) {
  sample::fill(*NullifierStore::open(target, kTransferSizes).value(), 0, 1000, 200);
  ASSERT_FALSE(import([&](uint32_t index) { return portion(index, kCopied - 1); }));
  sample::expect_holds(*NullifierStore::open(target, kTransferSizes).value(), 1000, 0, 2000);
}

TEST_F(NullifierTransfer, ACopyThatLacksOrAltersOneEntryIsNotKept) {
  EXPECT_EQ(import([&](uint32_t index) { return portion(index, kCopied - 1); }).error().code,
            kDamaged);
  EXPECT_EQ(import([&](uint32_t index) { return portion(index ^ 1); }).error().code, kDamaged);
  for (size_t back = 1; back < 60; back += 3) {
    const auto altered = [&](uint32_t index) {
      Bytes bytes = portion(index);
      if (index == 7) bytes[bytes.size() - back] ^= 1;
      return bytes;
    };
    EXPECT_EQ(import(altered).error().code, kDamaged) << back;
  }
  EXPECT_TRUE(NullifierStore::open(target, kTransferSizes).value()->saved_state().empty());
}

}  // namespace
}  // namespace pledger::store
