// Times what a bank's wallet does for one wire, on a loan with ever more paybacks behind it.
#include <fmt/format.h>

#include <chrono>

#include "base/check.h"
#include "contracts/pool/wallet/loans/loan_book.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool {
namespace {

constexpr uint64_t kDayMs = 86'400'000;
constexpr uint64_t kFirstDay = 20'000;
constexpr uint64_t kDays = 90;  // Over which the paybacks come.

class Line {
 public:
  Line() {
    const LineTerms terms{.rate = {65'000}};
    post(
        {.kind = Posting::payout, .amount = {1'000'000'000'00}, .details = pack({.terms = terms})});
  }

  Posting plan(uint64_t day) const {
    constexpr Amount kWired{1'000'00};
    Posting wire{.account = kAccount,
                 .step = {UINT64_MAX},
                 .unix_time_ms = (kFirstDay + day) * kDayMs,
                 .kind = Posting::payback,
                 .amount = kWired,
                 .details = pack({.wired = kWired}),
                 .goes_by_value_dates = true};
    LoanBook::Draft draft;
    LoanBook::Completion split = book_.complete(wire, wire.unix_time_ms, draft);
    wire.amount = split.principal;
    wire.details = pack(split.details);
    split.details.shares = book_.shares_to_state(wire, draft);
    PLEDGER_CHECK(split.details.shares.size() == 1);
    wire.details = pack(split.details);
    book_.expect(wire, draft);
    return wire;
  }

  void post(Posting posting) {
    posting.account = kAccount;
    posting.id = posting.step = {++position_};
    posting.unix_time_ms = std::max(posting.unix_time_ms, kFirstDay * kDayMs);
    posting.after.paid_out = paid_out_ += posting.change_of_paid_out();
    book_.apply(std::move(posting));
    if (position_ % 1'000 == 0) loop_.run_for(2 * wallet::Store::kLinger);
  }

 private:
  static constexpr Account kAccount{true, 1};

  testing::VirtualLoop loop_;
  wallet::Store store_{loop_, loop_, std::make_shared<wallet::MemoryStorage>()};
  LoanBook book_{store_};
  ledger::Position position_ = 0;
  Amount paid_out_;
};

double microseconds_each(auto work) {
  constexpr int kTimes = 500;
  const auto start = std::chrono::steady_clock::now();
  for (int count = 0; count < kTimes; ++count) work();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start)
             .count() /
         kTimes;
}

void time_one_after(uint64_t paybacks) {
  Line line;
  for (uint64_t count = 0; count < paybacks; ++count)
    line.post(line.plan(count * kDays / paybacks));
  Posting wire;
  const double planning = microseconds_each([&] { wire = line.plan(kDays); });
  fmt::print("{:>7} paybacks before it: planning {:.1f} us, planning and booking {:.1f} us\n",
             paybacks, planning, microseconds_each([&] { line.post(line.plan(kDays)); }));
}

}  // namespace
}  // namespace pledger::pool

int main() {
  for (const uint64_t paybacks : {100, 1'000, 10'000, 100'000})
    pledger::pool::time_one_after(paybacks);
}
