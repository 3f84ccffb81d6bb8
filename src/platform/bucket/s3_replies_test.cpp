// What the client of S3 takes for evidence, from storage and gateways that are not MinIO.
#include <gmock/gmock.h>

#include "bucket/test_s3.h"

namespace pledger::bucket::s3_replies_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Fault = TestS3::Fault;

const std::map<std::string, Bytes> kFive{
    {"f/1", {}}, {"f/2", {}}, {"f/3/a", {}}, {"f/4", {}}, {"f/5", {}}};

TEST(AListing, GoesOnInEitherVersionUntilItSaysThatItHasEnded) {
  TestS3 s3;
  for (const char* next : {"NextContinuationToken", "NextMarker"}) {
    s3.set({.objects = kFive, .names_in_page = 2, .next_element = next});
    EXPECT_THAT(s3.open()->list("f").value(), ElementsAre("1", "2", "3", "4", "5")) << next;
  }
  s3.set({.objects = kFive, .names_in_page = 2, .next_element = "Unknown"});
  EXPECT_FALSE(s3.open()->list("f"));
}

TEST(AWrite, ToALockedBucketTakesOneCall) {
  TestS3 s3;
  ASSERT_TRUE(s3.open()->put("a", as_bytes("content")));
  EXPECT_EQ(s3.state().calls, 1U);
}

TEST(AWrite, CountsOnlyIfTheStorageShowsThatItHasTheBytes) {
  TestS3 s3;
  s3.set({.fault_of = TestS3::fault_at(0, Fault::page)});
  EXPECT_FALSE(s3.open()->put("a", as_bytes("content")));
  s3.set({.fault_of = [](size_t) { return Fault::page; }});
  EXPECT_FALSE(s3.open()->put("a", as_bytes("content")));
  s3.set({.has_md5_etags = false});
  EXPECT_TRUE(s3.open()->put("a", as_bytes("content")));
}

TEST(ACall, IsSentAgainAfterAPassingFaultButNotForEver) {
  TestS3 s3;
  for (const Fault fault : {Fault::slow_down, Fault::dropped}) {
    s3.set({.objects = kFive, .fault_of = TestS3::fault_at(0, fault)});
    EXPECT_TRUE(s3.open()->get("f/1"));
    s3.set({.objects = kFive, .fault_of = [=](size_t) { return fault; }});
    EXPECT_EQ(s3.open()->get("f/1").error().code, "io");
    EXPECT_EQ(s3.state().calls, 3U);
  }
}

TEST(TheKey, IsTheNewestThatItsFileHasHad) {
  TestS3 s3;
  const auto bucket = s3.open();
  for (const char* content : {"second:secret", "half"}) {
    ASSERT_TRUE(write_file(s3.key_file(), as_bytes(content)));
    ASSERT_TRUE(bucket->list(""));
    EXPECT_THAT(s3.state().authorization, HasSubstr("Credential=second/"));
  }
}

}  // namespace
}  // namespace pledger::bucket::s3_replies_test
