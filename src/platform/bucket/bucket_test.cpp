// Both kinds of bucket keep the same promises. S3 is played by MinIO on the loopback interface.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <thread>

#include "base/files.h"
#include "base/parallel.h"
#include "base/temp_dir.h"
#include "bucket/s3.h"
#include "net/identity.h"
#include "net/ports.h"
#include "process/process.h"
#include "testing/eventually.h"

namespace pledger::bucket {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
namespace fs = std::filesystem;

Bytes bytes_of(std::string_view text) { return to_bytes(as_bytes(text)); }

void expect_objects_are_written_once(Bucket& bucket) {
  EXPECT_THAT(bucket.list("").value(), IsEmpty());
  EXPECT_EQ(bucket.get("a/b").error().code, kNoObject);
  ASSERT_TRUE(bucket.put("a/b", bytes_of("first")));
  EXPECT_EQ(bucket.put("a/b", bytes_of("second")).error().code, kExists);
  EXPECT_EQ(bucket.get("a/b").value(), bytes_of("first"));

  Bytes large(5 << 20);
  for (size_t at = 0; at < large.size(); ++at) large[at] = at * at >> 7;
  ASSERT_TRUE(bucket.put("a/c/large.1", large));
  ASSERT_TRUE(bucket.put("a-empty", {}));
  EXPECT_EQ(bucket.get("a/c/large.1").value(), large);
  EXPECT_THAT(bucket.get("a-empty").value(), IsEmpty());
  EXPECT_THAT(bucket.list("").value(), ElementsAre("a", "a-empty"));
  EXPECT_THAT(bucket.list("a").value(), ElementsAre("b", "c"));
  EXPECT_THAT(bucket.list("none").value(), IsEmpty());

  std::atomic<int> winners = 0;
  for_each_index(4, 4,
                 [&](size_t one) { winners += bucket.put("race", Bytes(one + 1)).has_value(); });
  EXPECT_EQ(winners, 1);
}

TEST(AFolder, WritesEachObjectOnce) {
  const TempDir folder;
  expect_objects_are_written_once(*open_folder(folder.path() / "new"));
}

TEST(AFolder, HidesWhatAnInterruptedWriteLeft) {
  const TempDir folder;
  ASSERT_TRUE(write_file(folder.path() / ".1f.draft", bytes_of("half")));
  EXPECT_THAT(open_folder(folder.path())->list("").value(), IsEmpty());
}

TEST(AName, CannotLeaveItsBucket) {
  for (const char* name : {"", "/a", "a/", "a//b", "..", "a/../b", "a?b", "a b", "a%2Fb"})
    EXPECT_FALSE(is_valid_name(name)) << name;
}

// None of these is ever reached: opening only reads the settings.
TEST(ThePlace, HasNoDefaultEndpointAndNoCredentialsButItsFile) {
  const TempDir folder;
  const fs::path key = folder.path() / "key";
  ASSERT_TRUE(write_file(key, bytes_of("id:secret\r\n")));
  const auto refusal = [](const Place& place) {
    const auto opened = open(place);
    return opened ? "" : opened.error().message;
  };
  const Place sound{.s3_endpoint = "https://s3.invalid", .s3_bucket = "b/p", .s3_key_file = key};
  EXPECT_EQ(refusal(sound), "");
  EXPECT_THAT(refusal({.folder = "f", .s3_bucket = "b"}), HasSubstr("no default"));
  EXPECT_THAT(refusal({.s3_endpoint = sound.s3_endpoint, .s3_bucket = "b"}),
              HasSubstr("s3_key_file"));
  for (const char* endpoint : {"s3.invalid", "http://s3.invalid", "ftp://s3.invalid", "https://",
                               "https://s3.invalid/bucket", "http://localhost@s3.invalid"}) {
    Place place = sound;
    place.s3_endpoint = endpoint;
    EXPECT_THAT(refusal(place), HasSubstr("s3_endpoint")) << endpoint;
  }
  ASSERT_TRUE(write_file(key, bytes_of("only-a-secret")));
  EXPECT_THAT(refusal(sound), HasSubstr("ACCESS_KEY:SECRET_KEY"));
  EXPECT_THAT(refusal(sound), Not(HasSubstr("only-a-secret")));
}

class Minio : public ::testing::Test {
 protected:
  void SetUp() override {
    const char* program = std::getenv("PLEDGER_MINIO");
    if (program == nullptr || *program == '\0')
      GTEST_SKIP() << "MinIO could not be installed; scripts/install-minio says why";
    const net::Identity authority = net::make_authority("test");
    const net::Identity server = net::issue(authority, {.name = "minio"}).value();
    const fs::path& top = folder.path();
    ASSERT_TRUE(write_file(top / "certs/public.crt", as_bytes(server.certificate_pem)));
    ASSERT_TRUE(write_file(top / "certs/private.key", as_bytes(server.key_pem)));
    ASSERT_TRUE(write_file(place.s3_authority, as_bytes(authority.certificate_pem)));
    ASSERT_TRUE(write_file(place.s3_key_file, bytes_of("tester:a/long+secret=")));
    ASSERT_TRUE(make_folders(top / "data/ledger"));
    minio =
        process::Process::spawn(
            {"/usr/bin/env", "HOME=" + top.string(), "MINIO_ROOT_USER=tester",
             "MINIO_ROOT_PASSWORD=a/long+secret=", "MINIO_UPDATE=off", "MINIO_BROWSER=off", program,
             "server", "--quiet", "--certs-dir", top / "certs", "--address", address, top / "data"},
            top / "log", process::Tie::dies_with_us)
            .value();
    bucket = open(place).value();
    ASSERT_TRUE(pledger::testing::eventually([&] { return bucket->list("").has_value(); }))
        << bucket->list("").error().message << process::end_of_log(top / "log");
  }

  void TearDown() override {
    if (minio) minio->kill();
  }

  const TempDir folder;
  const net::ReservedPorts port = net::ReservedPorts::reserve(1).value();
  const std::string address = fmt::format("127.0.0.1:{}", port.first());
  Place place{.s3_endpoint = "https://" + address,
              .s3_bucket = "ledger/an/archive",
              .s3_key_file = folder.path() / "key",
              .s3_authority = folder.path() / "authority.pem"};
  std::optional<process::Process> minio;
  std::unique_ptr<Bucket> bucket;
};

TEST_F(Minio, WritesEachObjectOnce) { expect_objects_are_written_once(*bucket); }

TEST_F(Minio, ListsMoreThanOnePage) {
  constexpr size_t kObjects = 1010;
  for_each_index(kObjects, 4,
                 [&](size_t at) { EXPECT_TRUE(bucket->put(fmt::format("many/{:04}", at), {})); });
  const auto words = bucket->list("many");
  ASSERT_TRUE(words) << words.error().message;
  EXPECT_EQ(words->size(), kObjects);
}

TEST_F(Minio, NeverTakesARefusalForAMissingObject) {
  const auto expect_refusal = [](const Place& wrong, const char* word) {
    const auto other = open(wrong).value();
    for (const Error& error : {other->get("a").error(), other->list("").error()}) {
      EXPECT_EQ(error.code, "io");
      EXPECT_THAT(error.message, HasSubstr(word));
    }
  };
  Place wrong = place;
  wrong.s3_bucket = "another";
  expect_refusal(wrong, "NoSuchBucket");
  wrong = place;
  wrong.s3_authority.clear();
  expect_refusal(wrong, "certificate");
  ASSERT_TRUE(write_file(place.s3_key_file, bytes_of("tester:another")));
  expect_refusal(place, "SignatureDoesNotMatch");
}

}  // namespace
}  // namespace pledger::bucket
