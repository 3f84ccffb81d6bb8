#include "config/settings.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "base/temp_dir.h"

namespace pledger::config {
namespace {

using ::testing::HasSubstr;

struct Example {
  uint32_t id = 0;
  bool loud = false;
  std::chrono::milliseconds wait{250};
  std::string name;
  std::filesystem::path data = "default";
  std::vector<net::Address> peers;
};

Settings settings_of(Example& example) {
  return {{"id", &example.id, "Who.", kRequired}, {"loud", &example.loud, "Whether."},
          {"wait_ms", &example.wait, "When."},    {"name", &example.name, "What."},
          {"data", &example.data, "Where."},      {"peers", &example.peers, "With whom."}};
}

class SettingsTest : public ::testing::Test {
 protected:
  Result<Example> load_text(std::string_view text) {
    EXPECT_TRUE(write_file(folder.path() / "a.toml", as_bytes(text)));
    return load<Example>(folder.path() / "a.toml");
  }
  TempDir folder;
};

TEST_F(SettingsTest, ReadsBackWhatItWrote) {
  const Example written{7,
                        true,
                        std::chrono::milliseconds(9),
                        "a \"b\"\n\\é",
                        "data",
                        {{"node-1", 80}, {"::1", 65535}}};
  const Example read = load_text(to_toml(written)).value();
  EXPECT_EQ(std::tie(read.id, read.loud, read.wait, read.name, read.peers),
            std::tie(written.id, written.loud, written.wait, written.name, written.peers));
  EXPECT_EQ(read.data, folder.path() / "data");
}

TEST_F(SettingsTest, AnAbsentKeyKeepsItsDefault) {
  EXPECT_EQ(load_text("id = 1").value().wait.count(), 250);
  EXPECT_EQ(load_text("id = 1").value().data, folder.path() / "default");
}

TEST_F(SettingsTest, AFileOfALaterVersionIsRefused) {
  EXPECT_THAT(to_toml(Example{}), HasSubstr("\nversion = 1\n"));
  EXPECT_THAT(load_text("version = 2\nid = 1").error().message, HasSubstr("only version 1"));
}

TEST_F(SettingsTest, TakesChangesFromACommandLine) {
  Example example;
  for (const char* change : {"id=7", "loud=true", "name=12=x", "peers=a:1,b:2"}) {
    EXPECT_TRUE(change_setting(change, settings_of(example)));
  }
  EXPECT_EQ(std::tuple(example.id, example.loud, example.name, example.peers.size()),
            std::tuple(7, true, "12=x", 2));
  for (const char* change : {"id=x", "id", "loud=1", "other=1", "peers=a"}) {
    EXPECT_FALSE(change_setting(change, settings_of(example))) << change;
  }
}

TEST_F(SettingsTest, NamesEveryProblemWithItsLine) {
  const std::string message =
      load_text("lowd = true\nwait_ms = -1\npeers = ['a:70000']").error().message;
  EXPECT_THAT(message, HasSubstr("a.toml:1: lowd: there is no such setting"));
  EXPECT_THAT(message, HasSubstr("a.toml:2: wait_ms: must be a whole number"));
  EXPECT_THAT(message, HasSubstr("a.toml:3: peers: 'a:70000' is not HOST:PORT"));
  EXPECT_THAT(message, HasSubstr("id is missing"));
  EXPECT_THAT(load_text("\nid = = 1").error().message, HasSubstr("a.toml:2: "));
}

}  // namespace
}  // namespace pledger::config
