#include "service/folder/seed_file.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/files.h"
#include "base/temp_dir.h"
#include "crypto/random.h"

namespace pledger::service {
namespace {

TEST(SeedFile, OneThatWasSealedWithAByteOrderMarkOpensWithOrWithoutIt) {
  const TempDir folder;
  const Config config{.data = folder.path(), .passphrase_file = folder.path() / "passphrase"};
  const std::string seed = notes::export_seed(notes::random_seed());
  const auto salt = crypto::random<passphrase::Salt>();
  const Bytes sealed =
      encode(uint8_t{1}, passphrase::seal("\uFEFFa long passphrase", salt, as_bytes(seed)));
  ASSERT_TRUE(write_file(config.data / kSeedFile, sealed));

  for (const std::string_view typed : {"\uFEFFa long passphrase\r\n", "a long passphrase\n"}) {
    ASSERT_TRUE(write_file(config.passphrase_file, as_bytes(typed)));
    EXPECT_EQ(notes::export_seed(load_seed(config).value()), seed);
  }
  ASSERT_TRUE(write_file(config.passphrase_file, as_bytes("another passphrase")));
  EXPECT_EQ(load_seed(config).error().code, "wrong_passphrase");
}

}  // namespace
}  // namespace pledger::service
