#include "passphrase/passphrase.h"

#include <gmock/gmock.h>

#include "passphrase/command.h"

namespace pledger::passphrase {
namespace {

using ::testing::HasSubstr;

Result<std::string> from(const std::string& line) { return read({.command = {line}}); }

TEST(Passphrase, IsWhatItsCommandPrints) {
  EXPECT_EQ(from("printf ' first half, '; sleep 0.05; echo second").value(), "first half, second");
  EXPECT_EQ(from("cat; echo it has no input").value(), "it has no input");
}

TEST(Passphrase, IsNeverTheOutputOfACommandThatFailed) {
  const Error error = from("echo an error that is long enough; exit 3").error();
  EXPECT_EQ(error.message, "the passphrase's command exited with 3");
  EXPECT_THAT(from("echo half of a passphrase; kill -9 $$").error().message, HasSubstr("killed"));
  EXPECT_EQ(from("true").error().code, "weak_password");
  EXPECT_THAT(from("yes").error().message, HasSubstr("too much"));
  EXPECT_THAT(output_of({"sleep 600"}, std::chrono::milliseconds(20)).error().message,
              HasSubstr("in time"));
}

TEST(Passphrase, ThatChangesEachTimeSealsNothing) {
  EXPECT_EQ(read_to_seal({.command = {"echo that of process $$"}}).error().code, "command_failed");
}

TEST(Passphrase, HasExactlyOneSource) {
  EXPECT_EQ(read({}).error().code, "bad_config");
  EXPECT_EQ(read({"file", {"command"}}).error().code, "bad_config");
}

}  // namespace
}  // namespace pledger::passphrase
