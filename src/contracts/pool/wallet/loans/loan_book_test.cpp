// The books of a lender and its borrower, with no ledger between them. Position N is on day N.
#include "contracts/pool/wallet/loans/loan_book.h"

#include <gmock/gmock.h>

#include <random>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/wallet/line_book.h"
#include "testing/seeds.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool::loan_book_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using ::testing::ElementsAre;
using enum Operation;

constexpr uint64_t kDayMs = 86'400'000;

using Standings = std::map<Place, LoanStanding>;

struct Side {
  explicit Side(MemberId self) { lines.begin(self); }

  void read(ledger::Position position, wallet::Event event) {
    static const consortium::TestLedger kLedger;
    wallet::HistoryLine line{std::move(event)};
    lines.apply({kLedger.state()->registry(), ledger::Format::v3, position, position * kDayMs},
                {&line, 1}, [this](Posting posting) { return loans->apply(std::move(posting)); });
    if (position % 5 == 0 && !is_slow) rest();
  }
  void rest() { loop.run_for(2 * wallet::Store::kLinger); }

  // From now on a slice takes one posting, and runs only when the test lets time pass.
  void restart_slow() {
    is_slow = true;
    ASSERT_TRUE(loans.emplace(store, 1).load());
  }

  void expect_spells_to_match_loans(uint64_t day) const {
    using Open = std::tuple<Place, Amount, std::optional<Date>>;
    std::multiset<Open> by_loans;
    std::multiset<Open> by_spells;
    for (const auto& [id, loan] : before(day)) {
      if (loan.outstanding > Amount{}) by_loans.emplace(id, loan.outstanding, loan.due);
    }
    for (const auto& line : loans->open().of_lines(true, {})) {
      for (const auto& [turn, brief] : line.second) {
        if (brief.since_ms < day * kDayMs)
          by_spells.emplace(turn.id(), brief.outstanding, turn.due());
      }
    }
    const auto add = [&](const Spell& spell) {
      by_spells.emplace(spell.turn.id(), spell.outstanding, spell.turn.due());
    };
    EndedSpells::Reader ended = loans->open().ended().lasting_at(day * kDayMs).value();
    for (bool has_more = true; has_more;) has_more = ended.read_some(*storage, add).value();
    EXPECT_EQ(by_spells, by_loans) << "on day " << day;
  }

  // As they were known just before that day, without those that had been cancelled.
  Standings before(uint64_t day) const {
    Standings all;
    const auto stored = store.list_as<Loan>(LoanBook::kTable);
    for (const Loan& loan : stored.value()) {
      const auto standing =
          standing_of(with_all_instalments(loan, store).value(), Viewpoint::at_end(day * kDayMs));
      if (standing && standing->status != LoanStatus::cancelled) all.emplace(loan.id, *standing);
    }
    return all;
  }

  Amount listed_as_open(bool is_lent) const {
    Amount sum;
    for (const auto& line : loans->open().of_lines(is_lent, {})) {
      for (const auto& [turn, brief] : line.second) sum += brief.outstanding;
    }
    return sum;
  }

  testing::VirtualLoop loop;
  std::shared_ptr<wallet::MemoryStorage> storage = std::make_shared<wallet::MemoryStorage>();
  wallet::Store store{loop, loop, storage};
  LineBook lines{store};
  std::optional<LoanBook> loans{std::in_place, store};
  bool is_slow = false;
};

struct Books {
  explicit Books(MemberId borrower = kMill) : other(borrower), theirs(borrower) {
    by_bank(grant, "G", 1'000'000'000);
  }

  Place deal(bool is_banks, Operation operation, const std::string& ref, int64_t cents,
             const Details& details) {
    ++day;
    const auto [from, to] = is_banks ? std::pair(kAlder, other) : std::pair(other, kAlder);
    (is_banks ? bank : theirs)
        .read(day, wallet::Decision{{to_wallet(operation), ref, {cents}, to, 0, pack(details)}});
    if (is_addressed({{operation}})) {
      (is_banks ? theirs : bank)
          .read(day, wallet::Transfer{from, to_wallet(operation), {cents}, ref, pack(details)});
    }
    return {day};
  }
  Place by_bank(Operation operation, const std::string& ref, int64_t cents,
                const Details& details = {}) {
    return deal(true, operation, ref, cents, details);
  }
  Place lend(const std::string& ref, int64_t cents, const Details& details = {},
             bool is_back = false) {
    const Place id = deal(is_back, pay, ref, cents, details);
    deal(!is_back, accept, to_string(id), 0, {});
    return id;
  }
  CreditLine line() const { return bank.lines.lent_to(other); }
  std::vector<int64_t> outstanding() const {
    EXPECT_EQ(bank.before(day + 1), theirs.before(day + 1));
    std::vector<int64_t> cents;
    for (const auto& [id, standing] : bank.before(day + 1))
      cents.push_back(standing.outstanding.cents);
    return cents;
  }
  Parts split(int64_t wired, Details details) const {
    details.wired = {wired};
    const Posting payback{.account = {true, other},
                          .step = {day + 1},
                          .unix_time_ms = (day + 1) * kDayMs,
                          .amount = {wired},
                          .details = pack(details)};
    const auto booked = bank.loans->complete(payback, payback.unix_time_ms, {});
    return {booked.details.fees, booked.details.interest, booked.principal};
  }
  Parts wire(const std::string& ref, int64_t wired, Details details = {}) {
    const Parts parts = split(wired, details);
    details.fees = parts.fees;
    details.interest = parts.interest;
    by_bank(pay, ref, parts.principal.cents, details);
    return parts;
  }

  MemberId other;
  Side bank{kAlder};
  Side theirs;
  uint64_t day = 0;
};

TEST(LoanBook, APaybackGoesToItsLoanAndThenToTheEarliestDueDate) {
  Books books;
  const Place undated = books.lend("A", 100);
  books.lend("B", 100, {.due = Date{90}});
  books.lend("C", 100, {.due = Date{60}});
  books.lend("D", 100, {.due = Date{60}});
  books.by_bank(pay, "W1", 130);
  EXPECT_THAT(books.outstanding(), ElementsAre(100, 100, 0, 70));
  books.by_bank(pay, "W2", 180, {.loan = undated});
  EXPECT_THAT(books.outstanding(), ElementsAre(0, 90, 0, 0));
}

TEST(LoanBook, AWireSettlesOneLoanBeforeTheNext) {
  Books books;
  books.by_bank(terms, "T", 0, {.terms = LineTerms{.rate = {360'000}, .fee = {10'000}}});
  const Place first = books.lend("A", 100'000);  // A dollar a day from day 4, and a fee of ten.
  const Place second = books.lend("B", 100'000);
  books.day = 13;
  EXPECT_EQ(books.wire("W1", 1'500), (Parts{{1'000}, {500}, {}}));
  books.by_bank(pay, "W2", 100'000);
  EXPECT_EQ(books.bank.loans->find_unsettled({true, kMill}, "A").value().value().id, first);
  EXPECT_EQ(books.wire("W3", 3'000), (Parts{{1'000}, {600 + 1'000}, {400}}));
  EXPECT_EQ(books.theirs.before(17).at(first).owed(), Charge{});
  EXPECT_EQ(books.bank.loans->find_unsettled({true, kMill}, "A").value(), std::nullopt);
  EXPECT_EQ(books.split(99'700, {.value_date = Date{17}, .loan = second}),
            (Parts{{}, {100}, {99'600}}));
}

TEST(LoanBook, TermsHoldForLaterPaymentsAndReturnThoseBeyondThem) {
  Books books;
  const Place early = books.deal(false, pay, "EARLY", 100, {.due = Date{500}});
  books.by_bank(terms, "T", 0,
                {.terms = LineTerms{.rate = {1}, .tenor_days = 30, .expiry = Date{6}}});
  std::vector<std::optional<Objection>> objections;
  for (const std::optional<Date> due : {std::optional(Date{34}), {Date{36}}, {}, {}}) {
    const Place id = books.deal(false, pay, "I" + std::to_string(books.day), 100, {.due = due});
    objections.push_back(books.theirs.lines.payments().open().at(id).objection);
  }
  EXPECT_THAT(objections,
              ElementsAre(std::nullopt, Objection::over_tenor, std::nullopt, Objection::expired));
  for (const Place& id : {early, Place{6}}) books.by_bank(accept, to_string(id), 0);
  EXPECT_EQ(books.bank.loans->find({true, kMill}, early).value()->terms, std::nullopt);
  EXPECT_EQ(books.theirs.before(99).at({6}).due, Date{36});
}

TEST(LoanBook, ABankCannotCorrectWhatNeverHappenedOrAnythingTwice) {
  Books books;
  const Place loan = books.lend("A", 1'000, {.due = Date{90}});
  const Place payback = books.by_bank(pay, "W", 100);
  books.by_bank(reverse, "W", 101, {.payback = payback});
  books.by_bank(reverse, "X", 100, {.payback = payback});
  books.by_bank(reverse, "A", 1'000, {.payback = loan});
  books.by_bank(cancel, to_string(loan), 1);
  books.by_bank(extend, "SOONER", 0, {.due = Date{89}, .loan = loan});
  EXPECT_THAT(books.outstanding(), ElementsAre(900));
  EXPECT_EQ(books.theirs.before(99).at(loan).due, Date{90});
  for (int time = 0; time < 2; ++time) books.by_bank(reverse, "W", 100, {.payback = payback});
  EXPECT_THAT(books.outstanding(), ElementsAre(1'000));
  EXPECT_EQ(books.line().reversing, Amount{100});
}

TEST(LoanBook, APaymentThatPaysAnotherBankBackIsNoLoan) {
  Books books(kBirch);
  books.lend("A", 100);
  const Place named = books.lend("B", 100);
  const Place back = books.lend("BACK", 130, {.loan = named}, /*is_back=*/true);
  EXPECT_THAT(books.outstanding(), ElementsAre(70, 0));
  books.deal(false, cancel, to_string(back), 130, {});
  EXPECT_THAT(books.outstanding(), ElementsAre(100, 100));
  EXPECT_EQ(books.line().paid_out, Amount{200});
}

TEST(LoanBook, ACorrectionLeavesAloneTheLaterLoansThatNoPaybackHasReached) {
  Books books;
  books.lend("A", 1'000);
  const Place mistake = books.by_bank(pay, "W1", 100);
  books.by_bank(pay, "W2", 100);
  for (int later = 0; later < 200; ++later)
    books.lend(std::to_string(later), 100, {.due = Date{900}});
  books.bank.loop.run_for(2 * wallet::Store::kLinger);
  books.bank.storage->take_work();
  books.by_bank(reverse, "W1", 100, {.payback = mistake});
  books.bank.loop.run_for(2 * wallet::Store::kLinger);
  const wallet::MemoryStorage::Work work = books.bank.storage->take_work();
  EXPECT_LT(work.gets + work.largest_batch, 50);
  EXPECT_EQ(books.outstanding().front(), 900);
}

// Two histories, of which one also has mistakes, each corrected at some later time. Paybacks may
// exceed the line, as release 0.4 let them.
class Twins {
 public:
  explicit Twins(uint32_t seed) : random_(seed) {}

  void step() {
    if (!corrections_.empty() && below(5) == 0) return correct_one();
    const std::string ref = "R" + std::to_string(erring.day);
    const int64_t cents = 1'000 * (1 + below(300));
    const bool is_mistake = below(4) == 0;
    const Details dated{.due = below(5) == 0 ? std::nullopt
                                             : std::optional(Date{uint16_t(below(300))})};
    const auto named =
        loans_.empty() ? std::nullopt : std::optional(loans_[below(std::ssize(loans_))]);
    const int64_t kind = below(10);
    if (kind < 4) {
      const Place id =
          play(is_mistake, [&](Books& books) { return books.lend(ref, cents, dated); });
      loans_.push_back(id);
      if (is_mistake)
        corrections_.emplace_back([=, this] { erring.by_bank(cancel, to_string(id), cents); });
    } else if (kind < 7) {
      const Details details{.loan = below(2) == 0 ? named : std::nullopt,
                            .interest = {below(2) * below(900)},
                            .fees = {below(2) * below(900)}};
      const Place id =
          play(is_mistake, [&](Books& books) { return books.by_bank(pay, ref, cents, details); });
      if (!is_mistake) return;
      corrections_.emplace_back([=, this] {
        erring.by_bank(reverse, ref, cents, {.payback = id});
        erring.deal(false, refund, to_string(id), cents, {});
      });
    } else if (kind == 7) {
      play(is_mistake, [&](Books& books) { return books.by_bank(write_off, ref, cents); });
      if (is_mistake)
        corrections_.emplace_back([=, this] { erring.by_bank(write_back, ref, cents); });
    } else if (kind == 8 && named && dated.due) {
      play(false, [&](Books& books) {
        return books.by_bank(extend, ref, 0, {.due = dated.due, .loan = named});
      });
    } else {
      const LineTerms newer{
          {uint32_t(cents)}, DayCount(below(2)), {20'000}, {uint32_t(below(5'000))}};
      play(false, [&](Books& books) { return books.by_bank(terms, ref, 0, {.terms = newer}); });
    }
  }

  void correct_the_rest() {
    while (!corrections_.empty()) correct_one();
  }

  Books erring;
  Books clean;

 private:
  int64_t below(int64_t bound) { return int64_t(random_() % bound); }
  Place play(bool is_mistake, auto deed) {
    clean.day = erring.day;
    if (!is_mistake) deed(clean);
    return deed(erring);
  }
  void correct_one() {
    std::swap(corrections_[below(std::ssize(corrections_))], corrections_.back());
    corrections_.back()();
    corrections_.pop_back();
  }

  std::mt19937_64 random_;
  std::vector<Place> loans_;
  std::vector<std::function<void()>> corrections_;
};

TEST(LoanBook, AHistoryWithMistakesAndTheirCorrectionsEndsLikeOneWithNeither) {
  for (const uint32_t seed : test_seeds(1, 300)) {
    SCOPED_TRACE(seed);
    Twins twins(seed);
    const Books& books = twins.erring;
    std::map<uint64_t, Standings> reports;
    for (int step = 0; step < 60; ++step) {
      twins.step();
      const Standings& report = reports[books.day + 1] = books.bank.before(books.day + 1);
      Amount outstanding;
      for (const auto& [id, standing] : report) outstanding += standing.outstanding;
      ASSERT_EQ(outstanding, std::max(Amount{}, books.line().paid_out));
      ASSERT_EQ(books.bank.listed_as_open(true), outstanding);
      ASSERT_EQ(books.theirs.listed_as_open(false), outstanding);
    }
    twins.correct_the_rest();
    ASSERT_EQ(books.line(), twins.clean.line());
    ASSERT_EQ(books.bank.before(400), twins.clean.bank.before(400));
    ASSERT_EQ(books.theirs.before(400), twins.clean.bank.before(400));
    for (const auto& [day, report] : reports) {
      ASSERT_EQ(books.bank.before(day), report) << "a closed report has changed";
      ASSERT_EQ(books.theirs.before(day), report);
    }
  }
}

// The borrower's wallet does each correction at once.
TEST(LoanBook, CorrectionsInSlicesAndThroughRestartsGiveTheSameLoansAndSpells) {
  size_t steps_while_mending = 0;
  for (const uint32_t seed : test_seeds(1, 100)) {
    SCOPED_TRACE(seed);
    Twins twins(seed);
    Books& books = twins.erring;
    Side& slow = books.bank;
    std::mt19937 random(seed);
    uint64_t settled_day = 0;
    for (int step = 0; step < 60; ++step) {
      if (step % 3 == 0) slow.restart_slow();
      twins.step();
      slow.loop.run_for(std::chrono::microseconds(random() % 2'000));
      slow.loans->is_mending() ? void(++steps_while_mending) : void(settled_day = books.day + 1);
      ASSERT_EQ(slow.before(settled_day), books.theirs.before(settled_day));
    }
    slow.rest();
    ASSERT_FALSE(slow.loans->is_mending());
    slow.restart_slow();
    for (uint64_t day = 0; day <= books.day + 1; ++day) {
      ASSERT_EQ(slow.before(day), books.theirs.before(day));
      slow.expect_spells_to_match_loans(day);
    }
  }
  EXPECT_GT(steps_while_mending, 0);
}

TEST(LoanBook, ALongCorrectionHoldsUpOnlyItsOwnLine) {
  Books books;
  for (int loan = 0; loan < 600; ++loan) books.lend(std::to_string(loan), 100);
  const Place mistake = books.by_bank(pay, "W", 100);
  for (int payback = 1; payback < 600; ++payback) books.by_bank(pay, std::to_string(payback), 100);
  books.bank.rest();
  books.bank.storage->take_work();
  books.by_bank(reverse, "W", 100, {.payback = mistake});
  EXPECT_LT(books.bank.storage->take_work().gets, 200);
  EXPECT_TRUE(books.bank.loans->is_mending({true, kMill}));
  EXPECT_FALSE(books.bank.loans->is_mending({true, kBirch}));
  books.bank.rest();
  books.theirs.rest();
  EXPECT_EQ(books.outstanding().front(), 0);
  EXPECT_EQ(books.outstanding().back(), 100);
  for (const uint64_t day : {books.day - 590, books.day, books.day + 1})
    books.bank.expect_spells_to_match_loans(day);
}

TEST(LoanBook, ASpellThatEndsWhileAPastDayIsReadCountsOnce) {
  Books books;
  for (int loan = 0; loan < 60; ++loan) books.lend(std::to_string(loan), 100);
  books.by_bank(pay, "W", 5'000);
  const uint64_t time_ms = books.day * kDayMs;
  EndedSpells ended(books.bank.store);
  EndedSpells::Reader reader = ended.lasting_at(time_ms).value();
  for (int later = 0; later < 30; ++later) ended.add({}, time_ms + 1);
  books.bank.rest();
  size_t count = 0;
  EXPECT_EQ(reader.read_some(*books.bank.storage, [&](const Spell&) { ++count; }), false);
  EXPECT_EQ(count, 50);
}

TEST(Credits, OneThatIsBookedAgainTakesTheDayOfTheLastPaybackThatStands) {
  Books books;
  books.by_bank(terms, "T", 0, {.terms = LineTerms{.fee = {10'000}}});
  const Place loan = books.lend("A", 100);
  books.by_bank(pay, "MOST", 95, {.fees = {6}});
  const Date covered{uint16_t(books.day)};
  const Place slip = books.by_bank(pay, "SLIP", 0, {.fees = {10}});
  books.by_bank(pay, ref_of_credit(CreditKind::fee, loan, 1), 5, {.loan = loan});
  books.by_bank(reverse, "SLIP", 0, {.payback = slip});
  EXPECT_EQ(books.bank.loans->find({true, kMill}, loan).value().value().last_paid_on(), covered);
}

// To release 0.5, a payback that passes over loans is a plain one.
TEST(LoanBookUpgrade, BooksAgainWhatAnOlderReleaseTookForAPlainPayback) {
  Books books;
  books.lend("A", 100);
  books.lend("B", 100);
  const Date its_day{uint16_t(books.day)};
  books.lend("NEW", 100, {.due = Date{50}});
  const Place late = books.by_bank(pay, "LATE", 150, {.value_date = its_day});
  books.by_bank(pay, "NEXT", 10);
  ASSERT_THAT(books.outstanding(), ElementsAre(40, 100, 0));

  for (Side* side : {&books.bank, &books.theirs}) {
    const Account account = side == &books.bank ? Account{true, kMill} : Account{false, kAlder};
    Postings postings(side->store);
    Posting payback = postings.find_payback(account, late.position, "LATE").value().value();
    payback.details = pack({.value_date = its_day, .passing = Passing::newer_loans});
    postings.put(payback);
    ASSERT_TRUE(side->loans->upgrade(/*has_loans=*/true));
  }
  books.by_bank(pay, "MEANWHILE", 1);
  for (Side* side : {&books.bank, &books.theirs}) side->rest();
  EXPECT_THAT(books.outstanding(), ElementsAre(0, 50, 89));
}

}  // namespace
}  // namespace pledger::pool::loan_book_test
