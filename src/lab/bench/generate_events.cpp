#include "bench/generate_events.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>

namespace pledger::bench {
namespace {

constexpr double kFileDrawShare = 0.8;
constexpr int kRacingClerks = 50;
constexpr double kRaceSeconds = 0.1;
constexpr int kSmallRequests = 500;
constexpr double kSmallSeconds = 5;
constexpr double kPauseSeconds = 2.5;  // Until the last small request has its answer, at worst.
constexpr int kBurstRequests = 300;
constexpr int kPaybacks = 200;
constexpr double kPaybackSeconds = 10;
constexpr double kAcceptanceSeconds = 6;  // Until a bank has accepted a payment, at worst.
constexpr double kArrivalSeconds = 1.7;   // Until a payment is in its receiver's wallet.
constexpr double kFreshSeconds = 2.1;     // A second after a grant is usually final.
constexpr int kEchoes = 30;
constexpr int kProgramsOfParty = 4;

class EventMaker {
 public:
  EventMaker(const Traffic& traffic, std::mt19937_64& random, Workload& workload)
      : traffic_(traffic), random_(random), workload_(workload) {}

  // Rows at once, with single requests meanwhile from the same clerk and from a colleague.
  void file() {
    const MemberId party = add_member(notes::Role::exporter);
    const double at_s = any_time(0);
    pool::Balances needs;
    for (uint32_t row = 0; row < traffic_.events.file_rows; ++row) {
      const bool draws = !traffic_.events.file_repays || uniform(1) < kFileDrawShare;
      (draws ? needs.room : needs.drawn) +=
          add(at_s, draws ? Operation::draw : Operation::repay, party, 1, "FILE", amount());
    }
    for (const double later_s : {0.3, 0.9, 1.5, 3.4, 4.0, 4.6, 7.6, 8.2, 8.8}) {
      needs.room += add(at_s + later_s, Operation::draw, party, 2, "BESIDE", amount());
    }
    needs.room += add(at_s + 2, Operation::draw, party, 1, "OWN", amount());
    open(party, with_headroom(needs.room), with_headroom(needs.drawn));
  }

  void bank_file() {
    const MemberId bank = add_member(notes::Role::bank);
    const double at_s = any_time(0);
    Amount need;
    for (uint32_t row = 0; row < traffic_.events.file_rows; ++row) {
      const MemberId to = traffic_.banks + row % traffic_.exporters;
      need += add(at_s, Operation::grant, bank, 1, "GRANTS", amount(), to);
    }
    const MemberId last = traffic_.banks + traffic_.exporters - 1;
    for (const double later_s : {0.3, 5.0, 15.0, 25.0, 30.0, 35.0, 40.0, 50.0}) {
      need += add(at_s + later_s, Operation::grant, bank, 2, "BESIDE", amount(), last);
    }
    need += add(at_s + 2, Operation::grant, bank, 1, "OWN", amount(), last);
    workload_.opening.members[bank].share = with_headroom(need);
  }

  // Either half of the draws fit, or all of them to the cent. They come at once, or nearly.
  void race(bool to_the_cent) {
    const MemberId party = add_member(notes::Role::exporter);
    const double at_s = any_time(kRaceSeconds);
    Amount sum;
    const double spread_s = uniform(1) < 0.5 ? 0 : kRaceSeconds;
    for (int clerk = 1; clerk <= kRacingClerks; ++clerk) {
      sum += add(at_s + uniform(spread_s), Operation::draw, party, clerk,
                 to_the_cent ? "FILL" : "RACE", amount());
    }
    open(party, to_the_cent ? sum : Amount{sum.cents / 2}, {});
  }

  // Within a second, draws that mostly need the room that the repayments among them yield.
  void swing() {
    const MemberId party = add_member(notes::Role::exporter);
    const double at_s = any_time(1);
    const double spread_s = uniform(1) < 0.5 ? kRaceSeconds : 1;
    Amount repaid;
    for (int clerk = 1; clerk <= kRacingClerks; ++clerk) {
      const Operation operation = clerk % 2 == 0 ? Operation::draw : Operation::repay;
      const Amount sum = add(at_s + uniform(spread_s), operation, party, clerk, "SWING", amount());
      if (operation == Operation::repay) repaid += sum;
    }
    open(party, {repaid.cents / 10}, repaid);
  }

  // All the room that is left after hundreds of small draws, or that hundreds of grants make.
  void whole_balance(bool after_grants) {
    const MemberId party = add_member(notes::Role::exporter);
    const double at_s = any_time(kSmallSeconds + kPauseSeconds);
    Amount sum;
    for (int count = 0; count < kSmallRequests; ++count) {
      const double when_s = at_s + uniform(kSmallSeconds);
      if (after_grants) {
        const MemberId bank = count % traffic_.banks;
        const Amount grant = add(when_s, Operation::grant, bank, 1, "SMALL", amount(), party);
        workload_.opening.members[bank].share += with_headroom(grant);
        sum += grant;
      } else {
        sum += add(when_s, Operation::draw, party, 1 + count % 8, "SMALL", amount());
      }
    }
    const Amount room = with_headroom(sum);
    open(party, room, {});
    add(at_s + kSmallSeconds + kPauseSeconds, Operation::draw, party, 1, "WHOLE",
        after_grants ? room + sum : room - sum);
  }

  void burst() {
    const MemberId party = add_member(notes::Role::exporter);
    const double at_s = any_time(1);
    pool::Balances needs;
    for (int count = 0; count < kBurstRequests; ++count) {
      const bool draws = uniform(1) < kFileDrawShare;
      (draws ? needs.room : needs.drawn) +=
          add(at_s + uniform(1), draws ? Operation::draw : Operation::repay, party,
              1 + count % kRacingClerks, "BURST", amount());
    }
    open(party, with_headroom(needs.room), with_headroom(needs.drawn));
  }

  // A borrower pays all its cash to its bank, gets it back in parts, and repays with each part.
  void payback() {
    const MemberId party = add_member(notes::Role::exporter);
    const MemberId bank = party % traffic_.banks;
    const double at_s = any_time(kAcceptanceSeconds + kPaybackSeconds + kArrivalSeconds);
    Amount sum;
    for (int count = 0; count < kPaybacks; ++count) {
      const double when_s = at_s + kAcceptanceSeconds + uniform(kPaybackSeconds);
      const Amount part = add(when_s, Operation::pay, bank, 1, "BACK", amount(), party);
      sum += add(when_s + kArrivalSeconds, Operation::repay, party, 1 + count % 8, "CASH", part);
    }
    add(at_s, Operation::pay, party, 1, "PAY", sum, bank);
    open(party, with_headroom({}), sum);
  }

  void fresh_draw() {
    const MemberId party = add_member(notes::Role::exporter);
    const MemberId bank = party % traffic_.banks;
    const double at_s = any_time(kFreshSeconds);
    const Amount grant = add(at_s, Operation::grant, bank, 1, "GRANT", amount(), party);
    workload_.opening.members[bank].share += with_headroom(grant);
    add(at_s + kFreshSeconds, Operation::draw, party, 1, "FRESH", grant);
  }

  // One ref from several clerks: at once, while it is proved, and until the run ends.
  void echo() {
    const MemberId party = add_member(notes::Role::exporter);
    const double at_s = uniform(traffic_.seconds / 4);
    open(party, with_headroom(add(at_s, Operation::draw, party, 1, "ECHO", amount())), {});
    Request request = workload_.requests.back();
    for (int count = 0; count < kEchoes; ++count) {
      const std::array spans_s{0.0, std::min(1.5, traffic_.seconds / 2), traffic_.seconds - at_s};
      request.at_s = at_s + uniform(spans_s.at(count % spans_s.size()));
      request.clerk = fmt::format("c{}", 1 + count % 5);
      workload_.requests.push_back(request);
    }
  }

  // Each program is one clerk, so its requests must commit in their order.
  void programs() {
    const MemberId party = add_member(notes::Role::exporter);
    std::exponential_distribution gap(traffic_.events.program_rate);
    pool::Balances needs;
    double at_s = gap(random_);
    while (at_s < traffic_.seconds) {
      const bool draws = uniform(3) < 2;
      (draws ? needs.room : needs.drawn) +=
          add(at_s, draws ? Operation::draw : Operation::repay, party,
              1 + int(uniform(kProgramsOfParty)), "PROGRAM", amount());
      at_s += gap(random_);
    }
    open(party, with_headroom(needs.room), with_headroom(needs.drawn));
  }

  // Every request rests on those just before it, and all must commit.
  void rollover() {
    constexpr int64_t kUsualCents = 5'000'00;
    constexpr Amount kLimit{30 * kUsualCents};
    const auto any_draw = [this] {
      return Amount{std::llround(kUsualCents * (0.3 + uniform(1.4)))};
    };
    const MemberId party = add_member(notes::Role::exporter);
    std::deque<Amount> financed;
    Amount room = kLimit;
    Amount wanted = any_draw();
    const auto draw = [&] {
      room -= financed.emplace_back(std::exchange(wanted, any_draw()));
      return financed.back();
    };
    while (wanted <= room) draw();
    open(party, room, kLimit - room);
    // A workload's times are in milliseconds, and the checker takes equal ones in any order.
    constexpr double kLeastGapS = 0.001;
    std::exponential_distribution gap(
        1 / std::max(1 / traffic_.events.program_rate - kLeastGapS, kLeastGapS / 10));
    for (double at_s = 0; (at_s += kLeastGapS + gap(random_)) < traffic_.seconds;) {
      if (wanted <= room) {
        add(at_s, Operation::draw, party, 1, "ROLL", draw());
        continue;
      }
      room += add(at_s, Operation::repay, party, 1, "ROLL", financed.front());
      financed.pop_front();
    }
  }

 private:
  double uniform(double bound) { return std::uniform_real_distribution(0.0, 1.0)(random_) * bound; }
  double any_time(double length_s) { return uniform(std::max(0.0, traffic_.seconds - length_s)); }
  Amount amount() { return any_amount(traffic_, random_); }
  Amount with_headroom(Amount need) const { return traffic_.with_headroom(need); }

  MemberId add_member(notes::Role role) {
    auto& members = workload_.opening.members;
    members.push_back({fmt::format("{}-x{}", notes::to_string(role), members.size()), role});
    return members.size() - 1;
  }

  void open(MemberId party, Amount room, Amount drawn) {
    auto& bank = workload_.opening.members[party % traffic_.banks];
    bank.share += room + drawn;
    workload_.opening.limits.push_back({workload_.name_of(party), bank.name, room + drawn, drawn});
  }

  Amount add(double at_s, Operation operation, MemberId party, int clerk, std::string_view kind,
             Amount amount, std::optional<MemberId> to = {}) {
    workload_.requests.push_back({at_s, operation, party, fmt::format("c{}", clerk),
                                  traffic_.ref(kind, workload_.requests.size()), amount, to});
    return amount;
  }

  const Traffic& traffic_;
  std::mt19937_64& random_;
  Workload& workload_;
};

}  // namespace

Amount any_amount(const Traffic& traffic, std::mt19937_64& random) {
  std::lognormal_distribution cents(std::log(5'000'00.0), traffic.amount_spread);
  return {1 + std::llround(cents(random))};
}

void add_events(const Traffic& traffic, std::mt19937_64& random, Workload& workload) {
  EventMaker maker(traffic, random, workload);
  const Events& events = traffic.events;
  for (uint32_t count = 0; count < events.files; ++count) maker.file();
  for (uint32_t count = 0; count < events.bank_files; ++count) maker.bank_file();
  for (uint32_t count = 0; count < events.races; ++count) maker.race(count % 2 == 1);
  for (uint32_t count = 0; count < events.wholes; ++count) maker.whole_balance(count % 2 == 1);
  for (uint32_t count = 0; count < events.swings; ++count) maker.swing();
  for (uint32_t count = 0; count < events.echoes; ++count) maker.echo();
  for (uint32_t count = 0; count < events.bursts; ++count) maker.burst();
  for (uint32_t count = 0; count < events.paybacks; ++count) maker.payback();
  for (uint32_t count = 0; count < events.fresh_draws; ++count) maker.fresh_draw();
  for (uint32_t count = 0; count < events.programs; ++count) maker.programs();
  for (uint32_t count = 0; count < events.rollovers; ++count) maker.rollover();
  std::ranges::stable_sort(workload.requests, {}, &Request::at_s);
}

}  // namespace pledger::bench
