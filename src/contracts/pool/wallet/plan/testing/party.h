// For the planner's tests: a member that notes how long its requests wait.
#pragma once

#include <numeric>
#include <random>

#include "contracts/pool/rules/cut.h"
#include "contracts/pool/wallet/plan/testing/rehearsal.h"

namespace pledger::wallet::plan {

using namespace std::chrono_literals;

inline constexpr size_t kManySlots = 1 << 20;

inline constexpr Duration kSealWait = 300ms;

// A round is a proof, a commit and at most one seal's wait.
constexpr Duration rounds(int count) { return count * 1300ms - 250ms; }

class Party {
 public:
  explicit Party(const Policy& policy = {.slots = kManySlots}, const Rehearsal::Timing& timing = {})
      : rehearsal(loop, policy, timing) {}

  void open_room(int64_t cents, uint16_t pieces = pool::kOpeningPieces) {
    for (const auto& note : pool::cut({cents}, pieces, pool::as_room)) rehearsal.open(note);
  }
  void enter(Want want) {
    ++unanswered_;
    rehearsal.enter(want, [this, want, at = loop.now()](bool committed) {
      --unanswered_;
      refused += committed ? 0 : 1;
      if (committed) change += want.change();
      Duration& slowest =
          !committed ? slowest_refusal : (want.in_file ? slowest_row : slowest_single);
      slowest = std::max(slowest, loop.now() - at);
      late += loop.now() - at > rounds(1) ? 1 : 0;
    });
  }
  void draw(int64_t cents, bool in_file = false) {
    enter({.operation = Operation::draw, .amount = {cents}, .in_file = in_file});
  }
  bool settle() {
    const bool answered = loop.run_until([&] { return unanswered_ == 0; }, 3600s);
    loop.run_for(2s);
    return answered;
  }

  testing::VirtualLoop loop;
  Rehearsal rehearsal;
  Balances change;
  size_t refused = 0;
  size_t late = 0;  // Answered after more than one round.
  Duration slowest_row{};
  Duration slowest_single{};
  Duration slowest_refusal{};

 private:
  size_t unanswered_ = 0;
};

inline std::vector<int64_t> uneven_amounts(size_t count, uint32_t seed = 1) {
  std::mt19937 random(seed);
  std::lognormal_distribution cents(13.0, 1.5);
  std::vector<int64_t> amounts;
  while (amounts.size() < count) amounts.push_back(1 + std::llround(cents(random)));
  return amounts;
}

inline int64_t sum(const std::vector<int64_t>& amounts) {
  return std::accumulate(amounts.begin(), amounts.end(), int64_t{0});
}

}  // namespace pledger::wallet::plan
