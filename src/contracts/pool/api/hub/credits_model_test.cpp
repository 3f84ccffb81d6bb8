// Makes true wires, and tells the wallet of them as banks and clerks do, in any order. Each is then
// booked once and on its own loan, or waits for a clerk. Money that repays nothing is never booked.
#include <fmt/format.h>

#include <random>

#include "contracts/pool/api/hub/test_credits.h"
#include "testing/seeds.h"

namespace pledger::service {
namespace {

using iso20022::xml;

// How a bank refers to its entries. A tidy one notifies each payback before its statement, and
// passes on all that the payer has said. Nothing of its borrower's may wait.
enum class Habit : uint8_t { tidy, drops_fields, refs_by_file, refs_by_run, no_refs };
constexpr std::array kHabits{"tidy", "drops_fields", "refs_by_file", "refs_by_run", "no_refs"};

struct TrueWire {
  enum Kind : uint8_t { payback, returned_payout, reversed, strangers, part_of_a_sum };

  size_t number = 0;
  Kind kind{};
  size_t loan = 0;
  int cents = 0;
  int day = 0;
  bool is_typed = false;
};

class WireWorld : public CreditDesk {
 public:
  struct Tally {
    int paybacks = 0;
    int waiting = 0;  // And not booked.
    int faults = 0;
  };

  WireWorld(Habit habit, unsigned seed) : habit_(habit), dice_(seed) {
    for (const char* invoice : kInvoices) loans_.push_back(lend_earlier(invoice, "175"));
    for (size_t number = 0; number < kWires; ++number) {
      const int kind = roll(12);
      wires_.push_back({number, kind < 5 ? TrueWire::Kind(kind) : TrueWire::payback,
                        size_t(roll(kInvoices.size())), 500 * (1 + roll(5)), 3 + roll(13)});
      // A credit waits if a reversal has just its sum, whatever the bank.
      if (habit == Habit::tidy && kind == TrueWire::reversed) ++wires_.back().cents;
    }
  }

  void play() {
    std::vector<std::function<void()>> steps;
    const auto send = [&](const std::string& file) {
      for (int times = 1 + roll(2); times > 0; --times)
        steps.emplace_back([=, this] { read(file); });
    };
    std::map<std::pair<int, int>, std::string> pages;  // By the day and the page.
    for (TrueWire& wire : wires_) {
      pages[{wire.day, 1 + roll(2)}] += render(wire, /*is_notified=*/false);
      if (wire.kind != TrueWire::payback) continue;
      if (roll(2) == 0 || habit_ == Habit::tidy)
        send(iso20022::notification(render(wire, true), fmt::format("N{}", wire.number)));
      if (habit_ != Habit::tidy && roll(5) == 0) steps.emplace_back([&] { type(wire); });
    }
    const size_t before_statements = steps.size();
    for (const auto& [place, lines] : pages) {
      send(iso20022::statement(xml("StmtPgntn/PgNb", std::to_string(place.second)) + lines,
                               fmt::format("S{}", place.first)));
    }
    const auto shuffle = [&](size_t first, size_t end) {
      for (; end > first + 1; --end) std::swap(steps[end - 1], steps[first + roll(end - first)]);
    };
    shuffle(0, before_statements);
    shuffle(habit_ == Habit::tidy ? before_statements : 0, steps.size());
    for (const auto& step : steps) step();
  }

  void check(Tally& tally) {
    const json all = entries();
    for (const TrueWire& wire : wires_) {
      int bookings = wire.is_typed ? 1 : 0;
      bool waits = false;
      bool is_on_its_loan = true;
      for (const json& entry : all) {
        if (entry["movement"]["remark"] != label_of(wire)) continue;
        waits |= entry["status"] == "waiting";
        for (const json& payback : entry["paybacks"]) {
          bookings += payback["status"] == "committed" ? 1 : 0;
          is_on_its_loan &= payback["details"]["loan"] == loans_[wire.loan];
        }
      }
      const bool is_true = wire.kind == TrueWire::payback;
      const bool is_right =
          is_on_its_loan && bookings <= (is_true ? 1 : 0) && (bookings > 0 || waits);
      EXPECT_TRUE(is_right) << label_of(wire) << " of kind " << int(wire.kind) << " has "
                            << bookings << " bookings";
      tally.faults += is_right ? 0 : 1;
      tally.paybacks += is_true ? 1 : 0;
      tally.waiting += is_true && bookings == 0 && waits ? 1 : 0;
    }
  }

 private:
  static constexpr std::array kInvoices{"INV-7", "INV-7-2", "101", "2027"};
  static constexpr size_t kWires = 12;

  int roll(size_t sides) { return int(dice_() % sides); }
  static std::string label_of(const TrueWire& wire) { return fmt::format("wire {}", wire.number); }
  static std::string sum(int cents) { return to_string(notes::Amount{cents}); }
  static std::string date(int day) { return fmt::format("2027-01-{:02}", std::min(day, 15)); }

  // The wallet reads nothing into the bank's remark, so that tells the check whose entry it is.
  std::string render(const TrueWire& wire, bool is_notified) {
    const bool may_drop = habit_ == Habit::drops_fields || habit_ == Habit::refs_by_file;
    const auto drops = [&] { return may_drop && roll(5) == 0; };
    const std::array refs{fmt::format("B{}", wire.number), fmt::format("B{}", wire.number),
                          fmt::format("{}{}", is_notified ? "N" : "B", wire.number),
                          fmt::format("RUN{}", wire.day), std::string()};
    const std::string invoice = kInvoices.at(wire.loan);
    const std::array texts{"Invoice " + invoice, "Part 2 of invoice " + invoice + " of 4 Jan 2027"};
    // Where the bank's references tell no wires apart, something else must.
    const bool has_own_id = !may_drop && habit_ != Habit::tidy;
    TestEntry entry{.amount = sum(wire.cents - (!is_notified && drops() ? 5 : 0)),
                    .ref = refs.at(size_t(habit_)),
                    .text = drops() ? "" : texts.at(wire.number % 2),
                    .date = date(wire.day + (is_notified && drops() ? 1 : 0)),
                    .payer = wire.kind == TrueWire::strangers ? iso20022::kBanksIban
                             : drops()                        ? ""
                                                              : iso20022::kMillsIban,
                    .refs = ((wire.number % 3 == 0 || habit_ == Habit::tidy) && !drops()
                                 ? xml("EndToEndId", fmt::format("E{}", wire.number))
                                 : "") +
                            (has_own_id ? xml("TxId", fmt::format("T{}", wire.number)) : ""),
                    .beside = xml("AddtlNtryInf", label_of(wire))};
    if (wire.kind == TrueWire::returned_payout) entry.beside += xml("BkTxCd/Prtry/Cd", "NRTI");
    if (wire.kind == TrueWire::part_of_a_sum) {
      entry.details = xml("TxDtls", iso20022::money("Amt", "1") + xml("Refs", entry.refs) +
                                        xml("RltdPties/DbtrAcct/Id/IBAN", entry.payer) +
                                        xml("RmtInf/Ustrd", entry.text));
    }
    if (wire.kind != TrueWire::reversed) return entry;
    TestEntry back = entry;
    back.ref = fmt::format("D{}", wire.number);
    back.way = "DBIT";
    back.beside = xml("RvslInd", "true");
    return roll(2) == 0 ? std::string(entry) + std::string(back)
                        : std::string(back) + std::string(entry);
  }

  // A clerk who is asked whether it is a wire that has been booked leaves it to the statement.
  void type(TrueWire& wire) {
    json details{{"wired", sum(wire.cents)}, {"value_date", date(wire.day - 1 + roll(3))}};
    if (roll(2) == 0) details["invoice"] = kInvoices.at(wire.loan);
    const Response reply = type_in(fmt::format("TYPED-{}", wire.number), details);
    wire.is_typed = reply.code() != "lookalike";
    EXPECT_TRUE(!wire.is_typed || reply.json()["status"] == "committed") << reply.text;
  }

  const Habit habit_;
  std::mt19937 dice_;
  std::vector<std::string> loans_;
  std::vector<TrueWire> wires_;
};

class CreditsModel : public ::testing::TestWithParam<Habit> {};

TEST_P(CreditsModel, EachWireIsBookedOnceAndRightlyOrWaits) {
  WireWorld::Tally tally;
  for (const uint32_t seed : test_seeds(1, 5)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    WireWorld world(GetParam(), seed);
    world.play();
    world.check(tally);
  }
  fmt::print("{}: {} of {} paybacks wait, and {} wires went wrong\n",
             kHabits.at(size_t(GetParam())), tally.waiting, tally.paybacks, tally.faults);
  if (GetParam() == Habit::tidy) {
    EXPECT_EQ(tally.waiting, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Banks, CreditsModel,
                         ::testing::Values(Habit::tidy, Habit::drops_fields, Habit::refs_by_file,
                                           Habit::refs_by_run, Habit::no_refs),
                         [](const auto& one) { return kHabits.at(size_t(one.param)); });

}  // namespace
}  // namespace pledger::service
