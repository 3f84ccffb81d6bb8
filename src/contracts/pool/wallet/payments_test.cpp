// A stop or a cut objects to any number of payments at once, and a crash forgets none of them.
#include <gtest/gtest.h>

#include <ranges>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/wallet/line_book.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;

constexpr int64_t kPayments = 3'000;

class ManyPayments : public ::testing::Test {
 protected:
  // The mill and the press take turns to pay the bank, 3 and then 1.
  ManyPayments() {
    restart();
    for (const MemberId borrower : {kMill, kPress}) own(Operation::grant, 2 * kPayments, borrower);
    for (int64_t each = 0; each < 2 * kPayments; ++each) {
      apply(wallet::Transfer{
          each % 2 == 0 ? kMill : kPress, to_wallet(Operation::pay), {each % 4 < 2 ? 3 : 1}, "R"});
    }
    loop.run_for(2s);
    storage->take_work();
  }

  void restart() {
    book.reset();
    storage = storage->after_power_cut();
    ASSERT_TRUE(book.emplace(store.emplace(loop, loop, storage)).load());
    book->begin(kAlder);
  }
  void apply(wallet::Event what) {
    wallet::HistoryLine line{std::move(what)};
    book->apply({ledger.state()->registry(), ledger::kCurrentFormat, ++position}, {&line, 1});
  }
  void own(Operation operation, int64_t cents, MemberId borrower) {
    apply(wallet::Decision{{to_wallet(operation), "OWN", {cents}, borrower}});
  }
  size_t count(PaymentStatus status) const {
    return book->payments().list({true, status}, {}, 2 * kPayments).value().size();
  }

  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  std::shared_ptr<wallet::MemoryStorage> storage = std::make_shared<wallet::MemoryStorage>();
  std::optional<wallet::Store> store;
  std::optional<LineBook> book;
  ledger::Position position = 0;
};

TEST_F(ManyPayments, AStopHoldsAtOnceAndIsWrittenInSmallBatches) {
  own(Operation::stop, 0, kMill);
  EXPECT_EQ(count(PaymentStatus::returning), kPayments);
  EXPECT_EQ(count(PaymentStatus::awaiting), kPayments);
  EXPECT_EQ(book->count_awaiting(true), kPayments);
  EXPECT_EQ(book->payments_to_return().size(), kPayments);
  loop.run_for(2s);
  EXPECT_LT(storage->take_work().largest_batch, kPayments / 2);
  // A member of release 0.2 reads only the payments' own rows.
  EXPECT_TRUE(storage->list("objected_payments.1", {}).value().empty());
  restart();
  EXPECT_EQ(count(PaymentStatus::returning), kPayments);
}

TEST_F(ManyPayments, EachKeepsItsObjectionThroughACrashWhileRowsAreRewritten) {
  // What is left has room for one more of 1 after the first of 3 that does not fit.
  own(Operation::cut, kPayments - 1, kMill);
  own(Operation::stop, 0, kMill);
  own(Operation::resume, 0, kMill);
  own(Operation::grant, 1, kPress);
  apply(wallet::Transfer{kPress, to_wallet(Operation::pay), {1}, "LATER"});
  const std::map<Place, Payment> expected = book->payments().open();
  for (const Objection objection : {Objection::over_line, Objection::stopped}) {
    EXPECT_GT(std::ranges::count(std::views::values(expected), objection, &Payment::objection),
              1'000);
  }
  for (int crash = 0; crash < 4; ++crash) {
    ASSERT_TRUE(
        loop.run_until([&, before = storage->syncs()] { return storage->syncs() > before; }, 2s));
    restart();
    ASSERT_TRUE(book->payments().open() == expected);
    ASSERT_EQ(book->payments_to_return().size(), kPayments);
  }
}

}  // namespace
}  // namespace pledger::pool
