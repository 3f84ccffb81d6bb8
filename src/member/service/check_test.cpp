#include "service/check.h"

#include <gmock/gmock.h>

namespace pledger::service {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(Check, NamesTheSettingsThatAreMeantForTests) {
  EXPECT_THAT(warnings_about({}, {.test = false}), ElementsAre());
  EXPECT_THAT(warnings_about({.proving_time = {}}, {.test = false}),
              ElementsAre(HasSubstr("proving_ms")));
  EXPECT_THAT(warnings_about({}, {.test = true}), ElementsAre(HasSubstr("test ledger")));
}

}  // namespace
}  // namespace pledger::service
