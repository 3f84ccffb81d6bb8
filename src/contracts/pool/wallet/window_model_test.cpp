// A model of one line's window of keys, with no notes, proofs or judge. Two copies book at random,
// restart, and are put back to old images. The network delays, reorders and loses.
#include <gtest/gtest.h>

#include <bitset>
#include <random>

#include "contracts/pool/wallet/booking_windows.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool::window_model_test {
namespace {

enum class Flaw : uint8_t { none, keeps_the_pen, misses_a_chain, awaits_no_receipt };

using Bookings = std::bitset<256>;

struct Booking {
  size_t id = 0;
  int run = 0;
  bool must_be_alone = false;
  std::vector<WindowKey> keys;
  Bookings rests_on;  // Those that its wallet had read, or had on their way.
  bool is_sent = false;
  bool has_receipt = false;
};

class Model {
 public:
  Model(uint64_t seed, Flaw flaw) : random_(seed), flaw_(flaw) {
    for (Copy& copy : copies_) restart(copy);
  }

  // Whether every booking knew of each other one, or was known to it.
  bool play() {
    while (planned_ < Bookings().size()) {
      Copy& copy = copies_.at(roll(8) == 0 ? 1 - busier_ : busier_);
      const size_t what = roll(100);
      if (what < 25) plan(copy);
      if (what >= 25 && what < 50) send(copy);
      if (what >= 50 && what < 75) deliver();
      if (what >= 75 && what < 97) read(copy);
      if (what == 97) restart(copy);
      if (what == 98) restart(copy, /*seals_forgotten=*/roll(copy.read + 1));
      if (what == 99) busier_ = 1 - busier_;
    }
    for (size_t later = 0; later < ledger_.size(); ++later) {
      for (const Booking& first : std::span(ledger_).first(later)) {
        if (ledger_[later].rests_on[first.id]) continue;
        if (first.must_be_alone || ledger_[later].must_be_alone ||
            !first.rests_on[ledger_[later].id])
          return false;
        ++overtakings;
      }
    }
    return true;
  }

  size_t overtakings = 0;

 private:
  struct Copy {
    std::unique_ptr<wallet::Store> store;
    std::optional<BookingWindows> windows;
    int run = 0;
    size_t read = 0;
    std::vector<Booking> jobs;
  };

  size_t roll(size_t sides) { return random_() % sides; }

  // What it had sent may still commit.
  void restart(Copy& copy, size_t seals_forgotten = 0) {
    copy.store =
        std::make_unique<wallet::Store>(loop_, loop_, std::make_shared<wallet::MemoryStorage>());
    copy.windows.emplace(*copy.store);
    copy.jobs.clear();
    copy.read -= seals_forgotten;
    for (const Booking& old : std::span(ledger_).first(copy.read))
      take(copy, old, flaw_ == Flaw::keeps_the_pen && old.run == copy.run);
    copy.run = ++runs_;
  }

  static void take(Copy& copy, const Booking& booking, bool is_own) {
    Effects effects;
    for (const WindowKey& key : booking.keys) effects.keys.push_back(key_of(key));
    copy.windows->on_read(effects, /*position=*/0, is_own);
  }

  void plan(Copy& copy) {
    Booking next{planned_++, copy.run, roll(12) == 0};
    std::vector<WindowKey> keys;
    keys.reserve(kWindowChains);
    for (uint64_t chain = 0; chain < kWindowChains; ++chain)
      keys.push_back({0, chain, copy.windows->next_turn(0, chain)});
    for (const Booking& old : std::span(ledger_).first(copy.read)) next.rests_on.set(old.id);
    for (const Booking& job : copy.jobs) {
      next.rests_on.set(job.id);
      for (const WindowKey& key : job.keys) ++keys[key.chain].turn;
    }
    const bool has_the_pen = copy.windows->holds_the_pen(0) || !copy.jobs.empty();
    if (has_the_pen && !next.must_be_alone) {
      keys = {std::ranges::min(keys, {}, &WindowKey::turn)};
    } else if (flaw_ == Flaw::misses_a_chain) {
      keys.pop_back();
    }
    next.keys = std::move(keys);
    copy.jobs.push_back(std::move(next));
  }

  void send(Copy& copy) {
    std::bitset<kWindowChains> busy;
    for (Booking& job : copy.jobs) {
      const auto is_busy = [&](const WindowKey& key) { return busy[key.chain]; };
      if (!job.is_sent &&
          (flaw_ == Flaw::awaits_no_receipt || std::ranges::none_of(job.keys, is_busy))) {
        job.is_sent = true;
        network_.push_back(job);
      }
      for (const WindowKey& key : job.keys) busy[key.chain] = busy[key.chain] || !job.has_receipt;
    }
  }

  void deliver() {
    if (network_.empty()) return;
    std::swap(network_[roll(network_.size())], network_.back());
    const Booking booking = std::move(network_.back());
    network_.pop_back();
    const auto is_spent = [&](const WindowKey& key) { return spent_.contains(key_of(key).number); };
    if (roll(20) == 0 || std::ranges::any_of(booking.keys, is_spent)) return give_up(booking);
    for (const WindowKey& key : booking.keys) spent_.insert(key_of(key).number);
    ledger_.push_back(booking);
    for (Copy& copy : copies_) {
      for (Booking& job : copy.jobs) job.has_receipt |= job.id == booking.id;
    }
  }

  // The later jobs that have not left go with it.
  void give_up(const Booking& failed) {
    for (Copy& copy : copies_) {
      if (copy.run != failed.run) continue;
      std::erase_if(copy.jobs, [&](const Booking& job) {
        return job.id == failed.id || (job.id > failed.id && !job.is_sent);
      });
    }
  }

  void read(Copy& copy) {
    if (copy.read == ledger_.size()) return;
    const Booking& next = ledger_[copy.read++];
    take(copy, next, next.run == copy.run);
    // Another's booking moves a chain under each job, or takes the pen from it.
    std::erase_if(copy.jobs,
                  [&](const Booking& job) { return job.id == next.id || next.run != copy.run; });
  }

  std::mt19937_64 random_;
  Flaw flaw_;
  testing::VirtualLoop loop_;
  std::array<Copy, 2> copies_;
  size_t busier_ = 0;
  int runs_ = 0;
  size_t planned_ = 0;
  std::vector<Booking> network_;
  std::vector<Booking> ledger_;
  std::set<uint64_t> spent_;
};

TEST(WindowModel, NoTwoBookingsAreMadeWithoutEachOther) {
  size_t overtakings = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Model model(seed, Flaw::none);
    ASSERT_TRUE(model.play()) << "seed " << seed;
    overtakings += model.overtakings;
  }
  EXPECT_GT(overtakings, 1'000U);
}

TEST(WindowModel, EachRuleIsNeeded) {
  for (const Flaw flaw : {Flaw::keeps_the_pen, Flaw::misses_a_chain, Flaw::awaits_no_receipt}) {
    uint64_t seed = 0;
    while (seed < 300 && Model(seed, flaw).play()) ++seed;
    EXPECT_LT(seed, 300U) << int(flaw);
  }
}

}  // namespace
}  // namespace pledger::pool::window_model_test
