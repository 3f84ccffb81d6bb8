#include "bench/generate.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "bench/generate_events.h"

namespace pledger::bench {
namespace {

constexpr Amount kLeastBalance{1'000'00};
constexpr Amount kBeyondAnyLimit{notes::kMaxAmount.cents / 2};

std::discrete_distribution<uint32_t> zipf(uint32_t count, double exponent) {
  std::vector<double> weights(count);
  for (uint32_t rank = 0; rank < count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  return {weights.begin(), weights.end()};
}

class Generator {
 public:
  explicit Generator(const Traffic& traffic)
      : traffic_(traffic),
        random_(traffic.seed),
        exporter_(zipf(traffic.exporters, traffic.zipf)),
        needs_(traffic.banks + traffic.exporters) {}

  Workload run() {
    add_members();
    std::exponential_distribution gap(traffic_.rate);
    double at_s = gap(random_);
    while (at_s < traffic_.seconds) {
      const double into_pulse_s = std::fmod(at_s, traffic_.pulse_s);
      workload_.requests.push_back(
          next_request(at_s - into_pulse_s + into_pulse_s / traffic_.pulse_s));
      at_s += gap(random_);
    }
    open_limits();
    add_events(traffic_, random_, workload_);
    for (Request& request : workload_.requests) request.at_s += traffic_.idle_s;
    return std::move(workload_);
  }

 private:
  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  size_t below(size_t bound) {
    return std::uniform_int_distribution<size_t>(0, bound - 1)(random_);
  }
  MemberId bank_of(MemberId exporter) const { return exporter % traffic_.banks; }

  void add_members() {
    for (uint32_t bank = 1; bank <= traffic_.banks; ++bank) {
      workload_.opening.members.push_back({fmt::format("bank-{:02}", bank), notes::Role::bank});
    }
    for (uint32_t exporter = 1; exporter <= traffic_.exporters; ++exporter) {
      workload_.opening.members.push_back(
          {fmt::format("exporter-{:04}", exporter), notes::Role::exporter});
    }
  }

  // Busy parties have more clerks, and each has one at least.
  std::string any_clerk(uint32_t rank) {
    const double spare = std::max<double>(0, double(traffic_.clerks) - traffic_.exporters);
    return fmt::format("c{}", 1 + below(1 + size_t(spare * shares_[rank])));
  }

  // A shift makes the middle ranks, which are nearly dormant, the busiest.
  MemberId exporter_at(uint32_t rank, double at_s) const {
    const size_t shifts = traffic_.shift_s > 0 ? size_t(at_s / traffic_.shift_s) : 0;
    return traffic_.banks + (rank + shifts * (traffic_.exporters * 3 / 7)) % traffic_.exporters;
  }

  Request next_request(double at_s) {
    if (!workload_.requests.empty() && chance(traffic_.repeat_share)) return repeat(at_s);
    const uint32_t rank = exporter_(random_);
    Request request{at_s,
                    chance(0.55) ? Operation::draw : Operation::repay,
                    exporter_at(rank, at_s),
                    any_clerk(rank),
                    "INV",
                    any_amount(traffic_, random_)};
    if (chance(traffic_.refusal_share)) {
      request.operation = Operation::draw;
      request.ref = "OVER";
      request.amount += kBeyondAnyLimit;
    } else if (chance(traffic_.grant_share)) {
      request.operation = Operation::grant;
      request.ref = "GRANT";
      request.to = std::exchange(request.party, bank_of(request.party));
      needs_[request.party].room += request.amount;
    } else if (traffic_.payment_share > 0 &&
               chance(std::min(1.0, traffic_.payment_share / (1 - traffic_.grant_share)))) {
      request.operation = Operation::pay;
      request.ref = "PAY";
      request.to = bank_of(request.party);
      needs_[request.party].drawn += request.amount;  // An opening holds its debt as cash.
    } else {
      auto& need = needs_[request.party];
      (request.operation == Operation::draw ? need.room : need.drawn) += request.amount;
    }
    request.ref = traffic_.ref(request.ref, workload_.requests.size());
    return request;
  }

  // Half of the repeats come while the original is still being proved.
  Request repeat(double at_s) {
    const size_t count = workload_.requests.size();
    const size_t reach = chance(0.5) ? std::min(count, size_t(traffic_.rate) + 1) : count;
    Request request = workload_.requests[count - 1 - below(reach)];
    request.at_s = at_s;
    request.clerk += "b";
    if (chance(0.1)) request.amount += Amount{1};
    return request;
  }

  void open_limits() {
    auto& members = workload_.opening.members;
    for (MemberId party = 0; party < members.size(); ++party) {
      const Amount room = traffic_.with_headroom(needs_[party].room);
      if (workload_.is_bank(party)) {
        members[party].share += room;
        continue;
      }
      const Amount drawn = traffic_.with_headroom(needs_[party].drawn);
      auto& bank = members[bank_of(party)];
      bank.share += room + drawn;
      workload_.opening.limits.push_back({members[party].name, bank.name, room + drawn, drawn});
    }
  }

  Traffic traffic_;
  std::mt19937_64 random_;
  std::discrete_distribution<uint32_t> exporter_;
  std::vector<double> shares_ = exporter_.probabilities();
  std::vector<pool::Balances> needs_;
  Workload workload_;
};

}  // namespace

Amount Traffic::with_headroom(Amount need) const {
  return std::max(kLeastBalance, Amount{std::llround(std::ceil(need.cents * headroom))});
}

std::string Traffic::ref(std::string_view kind, size_t number) const {
  const size_t digits = ref_length - std::min<size_t>(ref_length, kind.size() + 1);
  return fmt::format("{}-{:0{}}", kind, number, digits);
}

Workload generate(const Traffic& traffic) { return Generator(traffic).run(); }

}  // namespace pledger::bench
