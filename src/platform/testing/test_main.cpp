// Runs a part's tests. Keys, nonces and random timers follow from the round of seeds, so a test
// that has one thread runs alike every time, and a failure can be replayed.
#include <gmock/gmock.h>

#include <optional>

#include "testing/seeded_random.h"
#include "testing/seeds.h"

namespace {

class Seeding final : public testing::EmptyTestEventListener {
  void OnTestStart(const testing::TestInfo&) override {
    random_.emplace(kApartFromTestsOwnSeeds + pledger::test_seed(0));
  }
  void OnTestEnd(const testing::TestInfo&) override { random_.reset(); }

  // A test with a generator of its own must not draw the same keys twice.
  static constexpr uint64_t kApartFromTestsOwnSeeds = uint64_t{1} << 40;
  std::optional<pledger::testing::SeededRandom> random_;
};

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  testing::UnitTest::GetInstance()->listeners().Append(new Seeding);
  return RUN_ALL_TESTS();
}
