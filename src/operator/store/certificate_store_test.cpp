#include "store/certificate_store.h"

#include <gtest/gtest.h>

#include "store/checked_file.h"
#include "store/memory_file_system.h"
#include "store/names.h"

namespace pledger::store {
namespace {

ledger::SealNumber seal_in(const std::optional<ledger::Certificate>& certificate) {
  return certificate ? certificate->seal.number : 0;
}

class KeptCertificates : public ::testing::Test {
 protected:
  void SetUp() override {
    reopen();
    for (ledger::SealNumber number = 10; number <= 9000; ++number) {
      store_->add({{.number = number}});
      if (number % 1000 == 0) {
        ASSERT_EQ(store_->save().value().number, number);
      }
    }
  }

  void reopen() { store_ = CertificateStore::open(disk_).value(); }

  MemoryFileSystem disk_;
  std::unique_ptr<CertificateStore> store_;
};

TEST_F(KeptCertificates, AreTheFirstTheNewestAndOneForEachStretch) {
  EXPECT_EQ(seal_in(store_->at_or_after(8990)), 8990);
  disk_.cut_power(1);
  reopen();
  EXPECT_EQ(seal_in(store_->newest()), 9000);
  EXPECT_EQ(seal_in(store_->at_or_after(1)), 10);
  EXPECT_EQ(seal_in(store_->at_or_after(4033)), 4096);
  EXPECT_EQ(seal_in(store_->at_or_after(8990)), 9000);
  EXPECT_EQ(seal_in(store_->at_or_after(9001)), 0);
  EXPECT_EQ(seal_in(store_->newest_within(4000, 4200)), 4160);
  EXPECT_EQ(seal_in(store_->newest_within(65, 127)), 0);
}

TEST_F(KeptCertificates, ADamagedFileLeavesTheOthers) {
  ASSERT_TRUE(replace_whole(disk_, kCertificateName, as_bytes("rot")));
  ASSERT_TRUE(replace_whole(disk_, numbered_name(kCertificatesPrefix, 0), as_bytes("rot")));
  reopen();
  EXPECT_EQ(seal_in(store_->newest()), 8960);
  EXPECT_EQ(seal_in(store_->at_or_after(1)), 4096);
}

TEST_F(KeptCertificates, IncludeTheLastOfEarlierVotersAsEvidence) {
  const ledger::Certificate handover{{.number = 9001}};
  const ledger::Certificate again{{.electorate = {.since = 2}, .number = 9001}};
  store_->add(handover);
  store_->add(again);
  store_->add({{.electorate = {.since = 2}, .number = 9002}});
  ASSERT_TRUE(store_->save());
  reopen();
  EXPECT_EQ(store_->by_voters_of(8999), handover);
  EXPECT_EQ(store_->at_or_after(8999), again);
}

TEST_F(KeptCertificates, NewVotersReplaceTheOldOnesCertificateOfOneSeal) {
  const ledger::Certificate again{{.electorate = {.since = 2}, .number = 9000}};
  store_->add(again);
  store_->add({{.number = 9000}});
  ASSERT_TRUE(store_->save());
  reopen();
  EXPECT_EQ(store_->at_or_after(9000), again);
}

}  // namespace
}  // namespace pledger::store
