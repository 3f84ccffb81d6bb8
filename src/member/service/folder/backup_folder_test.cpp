#include "service/folder/backup_folder.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "service/folder/seed_file.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;

constexpr uint64_t kNoon = 1'800'014'400'123;

class BackupFolderTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (size_t at = 0; at < store.size(); ++at) store[at] = at % 251;
    ASSERT_TRUE(write_file(data / kSeedFile, as_bytes("encrypted")));
    ASSERT_TRUE(write_file(data / kStoreFile, store));
    fs::create_directory(place);
  }

  TempDir temp;
  fs::path data = temp.path() / "data";
  fs::path place = temp.path() / "place";
  Bytes store = Bytes(5'000'001);
  BackupFolder folder{place, to_bytes(as_bytes("encrypted"))};
};

TEST_F(BackupFolderTest, KeepsTheNewestAndAlwaysTheOneJustMade) {
  for (const uint64_t time : {kNoon, kNoon + 1, kNoon + 2})
    ASSERT_TRUE(folder.add(data, time, 2, {}));
  EXPECT_THAT(folder.times().value(), ElementsAre(kNoon + 1, kNoon + 2));
  ASSERT_TRUE(folder.add(data, kNoon - 1, 2, {}));  // The clock was set back.
  EXPECT_THAT(folder.times().value(), ElementsAre(kNoon - 2, kNoon - 1));
  EXPECT_TRUE(read_file(place / backup_name(kNoon - 1) / kStoreFile).value() == store);
}

TEST_F(BackupFolderTest, TheLastNameIsTheLastMadeThoughTheClockWasOnceAhead) {
  const std::array times{kNoon, kNoon + 9'000, kNoon + 9'001, kNoon + 10};
  for (uint8_t made = 0; const uint64_t time : times) {
    ASSERT_TRUE(write_file(data / kStoreFile, Bytes{made++}));
    ASSERT_TRUE(folder.add(data, time, 3, {}));
  }
  Bytes in_order_of_name;
  for (const auto kept = folder.times(); const uint64_t time : kept.value()) {
    in_order_of_name.push_back(read_file(place / backup_name(time) / kStoreFile).value().at(0));
  }
  EXPECT_THAT(in_order_of_name, ElementsAre(1, 2, 3));
}

TEST_F(BackupFolderTest, AStoreThatMayBeOldPushesNoneOutAndFollowsOnlyItsOwn) {
  Descent descent;
  descent.note(kNoon, /*has_caught_up=*/true);
  ASSERT_TRUE(folder.add(data, kNoon, 1, {}));
  Descent of_image = descent;
  for (const uint64_t time : {kNoon + 10, kNoon + 20}) {
    descent.note(time, /*has_caught_up=*/false);
    ASSERT_TRUE(folder.add(data, time, 1, {}, descent));
  }
  ASSERT_TRUE(write_file(data / kStoreFile, as_bytes("an old image")));
  for (const uint64_t time : {kNoon + 30, kNoon + 40}) {
    of_image.note(time, /*has_caught_up=*/false);
    EXPECT_FALSE(folder.add(data, time, 1, {}, of_image));
  }
  EXPECT_THAT(folder.times().value(), ElementsAre(kNoon, kNoon + 20));
  EXPECT_TRUE(read_file(place / backup_name(kNoon + 20) / kStoreFile).value() == store);
}

TEST_F(BackupFolderTest, AnImagesOwnBackupDoesNotHideTheOnesThatItLacks) {
  Descent of_image{kNoon, {kNoon + 20, kNoon + 30}};
  for (const uint64_t time : {kNoon + 10, kNoon + 20}) ASSERT_TRUE(folder.add(data, time, 2, {}));
  EXPECT_FALSE(folder.add(data, kNoon + 30, 2, {}, of_image));
  EXPECT_THAT(folder.times().value(), ElementsAre(kNoon + 10, kNoon + 20));
}

TEST_F(BackupFolderTest, ACopyThatFailsOrIsStoppedLeavesNothingAndRemovesNothing) {
  ASSERT_TRUE(folder.add(data, kNoon, 1, {}));
  std::stop_source stopping;
  stopping.request_stop();
  EXPECT_EQ(folder.add(data, kNoon + 1, 1, stopping.get_token()).error().code, "stopped");
  fs::remove(data / kStoreFile);
  EXPECT_FALSE(folder.add(data, kNoon + 2, 1, {}));
  EXPECT_THAT(folder.times().value(), ElementsAre(kNoon));
  EXPECT_EQ(std::distance(fs::directory_iterator(place), {}), 1);
}

}  // namespace
}  // namespace pledger::service
