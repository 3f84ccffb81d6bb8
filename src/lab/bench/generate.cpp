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

// The members of one region, or all of them.
struct Community {
  std::vector<MemberId> banks;
  std::vector<MemberId> exporters;  // The busiest first.
  std::discrete_distribution<uint32_t> rank;
  std::vector<double> shares;  // By rank.
};

class Generator {
 public:
  explicit Generator(const Traffic& traffic)
      : traffic_(traffic), random_(traffic.seed), needs_(traffic.banks + traffic.exporters) {}

  Workload run() {
    add_members();
    form_communities();
    std::exponential_distribution gap(traffic_.rate);
    double at_s = gap(random_);
    while (at_s < traffic_.seconds) {
      const double into_pulse_s = std::fmod(at_s, traffic_.pulse_s);
      workload_.requests.push_back(
          next_request(at_s - into_pulse_s + into_pulse_s / traffic_.pulse_s));
      at_s += gap(random_);
    }
    if (traffic_.near_limit_share > 0) crowd_limits();
    open_limits();
    add_events(traffic_, random_, workload_);
    if (traffic_.world) name_regions();
    for (Request& request : workload_.requests) request.at_s += traffic_.idle_s;
    return std::move(workload_);
  }

 private:
  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  size_t below(size_t bound) {
    return std::uniform_int_distribution<size_t>(0, bound - 1)(random_);
  }
  MemberId bank_of(MemberId exporter) const { return banks_.at(exporter); }

  void add_members() {
    for (uint32_t bank = 1; bank <= traffic_.banks; ++bank) {
      workload_.opening.members.push_back({fmt::format("bank-{:02}", bank), notes::Role::bank});
    }
    for (uint32_t exporter = 1; exporter <= traffic_.exporters; ++exporter) {
      workload_.opening.members.push_back(
          {fmt::format("exporter-{:04}", exporter), notes::Role::exporter});
    }
  }

  void form_communities() {
    const auto homes_of = [&](size_t count) {
      return traffic_.world ? traffic_.world->place_members(count)
                            : std::vector<regions::RegionId>(count);
    };
    communities_.resize(traffic_.world ? traffic_.world->size() : 1);
    homes_ = homes_of(traffic_.banks);
    std::ranges::copy(homes_of(traffic_.exporters), std::back_inserter(homes_));
    banks_.resize(homes_.size());
    for (MemberId party = 0; party < homes_.size(); ++party) {
      Community& home = communities_[homes_[party]];
      const size_t turn = traffic_.banks + home.exporters.size();
      banks_[party] =
          home.banks.empty() ? turn % traffic_.banks : home.banks[turn % home.banks.size()];
      (workload_.is_bank(party) ? home.banks : home.exporters).push_back(party);
    }
    std::erase_if(communities_, [](const Community& each) { return each.exporters.empty(); });
    for (Community& each : communities_) {
      each.rank = zipf(each.exporters.size(), traffic_.zipf);
      each.shares = each.rank.probabilities();
    }
  }

  // The parties of events go to one region after another, so that five of a kind try five regions.
  void name_regions() {
    for (MemberId party = 0; party < workload_.opening.members.size(); ++party) {
      const MemberId neighbour = party < homes_.size()
                                     ? party
                                     : communities_[party % communities_.size()].exporters.front();
      workload_.regions[party] = traffic_.world->name_of(traffic_.home.value_or(homes_[neighbour]));
    }
  }

  Community& any_community(double at_s) {
    if (communities_.size() == 1) return communities_.front();
    std::vector<double> weights(communities_.size());
    std::ranges::transform(communities_, weights.begin(),
                           [](const Community& each) { return each.exporters.size(); });
    if (traffic_.peak_s > 0) {
      const size_t peak = size_t(at_s / traffic_.peak_s) % communities_.size();
      if (chance(traffic_.peak_share)) return communities_[peak];
      weights[peak] = 0;
    }
    return communities_[std::discrete_distribution<size_t>(weights.begin(),
                                                           weights.end())(random_)];
  }

  // Busy parties have more clerks, and each has one at least.
  std::string any_clerk(const Community& community, uint32_t rank) {
    const double spare = std::max<double>(0, double(traffic_.clerks) - traffic_.exporters) *
                         community.exporters.size() / traffic_.exporters;
    return fmt::format("c{}", 1 + below(1 + size_t(spare * community.shares[rank])));
  }

  // A shift makes the middle ranks, which are nearly dormant, the busiest.
  MemberId exporter_at(const Community& community, uint32_t rank, double at_s) const {
    const size_t shifts = traffic_.shift_s > 0 ? size_t(at_s / traffic_.shift_s) : 0;
    const size_t count = community.exporters.size();
    return community.exporters[(rank + shifts * (count * 3 / 7)) % count];
  }

  Request next_request(double at_s) {
    if (!workload_.requests.empty() && chance(traffic_.repeat_share)) return repeat(at_s);
    Community& community = any_community(at_s);
    const uint32_t rank = community.rank(random_);
    Request request{at_s,
                    chance(0.55) ? Operation::draw : Operation::repay,
                    exporter_at(community, rank, at_s),
                    any_clerk(community, rank),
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

  // The last tenth of such a limit holds what its exporter draws in a second, or a few draws. Its
  // clerks know roughly how much is left, so most draws that would not fit become repayments.
  void crowd_limits() {
    constexpr Amount kLeastTenth{50'000'00};
    constexpr double kShareThatTriesAnyway = 0.2;
    std::vector<Amount> tenths(needs_.size());
    std::vector<Amount> rooms(needs_.size());
    for (const Community& community : communities_) {
      for (const MemberId party : community.exporters) {
        if (party != community.exporters.front() && !chance(traffic_.near_limit_share)) continue;
        tenths[party] = std::max(kLeastTenth,
                                 Amount{std::llround(needs_[party].room.cents / traffic_.seconds)});
        rooms[party] = {int64_t(below(tenths[party].cents))};
        crowded_[party] = {rooms[party], Amount{10 * tenths[party].cents} - rooms[party]};
      }
    }
    for (Request& request : workload_.requests) {
      if (request.operation == Operation::grant) rooms[*request.to] += request.amount;
      if (!crowded_.contains(request.party) || !request.ref.starts_with("INV")) continue;
      Amount& room = rooms[request.party];
      const Amount most_repaid = tenths[request.party] - room;
      bool draws = request.operation == Operation::draw || request.amount > most_repaid;
      if (draws && request.amount > room && most_repaid > Amount{} &&
          !chance(kShareThatTriesAnyway)) {
        draws = false;
        request.amount = std::min(request.amount, most_repaid);
      }
      request.operation = draws ? Operation::draw : Operation::repay;
      if (!draws) room += request.amount;
      if (draws && request.amount <= room) room -= request.amount;
    }
  }

  void open_limits() {
    auto& members = workload_.opening.members;
    for (MemberId party = 0; party < members.size(); ++party) {
      const bool is_crowded = crowded_.contains(party);
      const Amount room =
          is_crowded ? crowded_[party].room : traffic_.with_headroom(needs_[party].room);
      if (workload_.is_bank(party)) {
        members[party].share += room;
        continue;
      }
      const Amount drawn =
          is_crowded ? crowded_[party].drawn : traffic_.with_headroom(needs_[party].drawn);
      auto& bank = members[bank_of(party)];
      bank.share += room + drawn;
      workload_.opening.limits.push_back({members[party].name, bank.name, room + drawn, drawn});
    }
  }

  Traffic traffic_;
  std::mt19937_64 random_;
  std::vector<Community> communities_;
  // These three are by member id.
  std::vector<regions::RegionId> homes_;
  std::vector<MemberId> banks_;
  std::vector<pool::Balances> needs_;
  std::map<MemberId, pool::Balances> crowded_;  // The openings of those that are near their limits.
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
