// Plays a workload through the wallets' planners alone, on virtual time, to compare policies.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <set>

#include "bench/check.h"
#include "bench/report.h"
#include "bench/roster.h"
#include "cluster/note_values.h"
#include "contracts/pool/rules/cut.h"
#include "contracts/pool/wallet/plan/testing/rehearsal.h"

namespace pledger::bench {
namespace {

using pool::plan::Job;
using pool::plan::Rehearsal;

// Waits of up to one, two and three rounds of proving end about here.
constexpr std::array kRoundEndsS{1.3, 2.8, 4.1};

struct Options {
  std::string workload;
  std::string results;
  std::string traced;
  size_t notes = 0;  // Notes for each party, or 0 for the cut of a test genesis.
  double spread = cluster::kUsualSpread;
  double idle_s = 0;    // Before the first request.
  bool floods = false;  // A file's rows are entered singly.
  RosterOptions roster;
  Rehearsal::Settings settings;
};

std::vector<pool::Balances> cut(Amount total, pool::Balances (*side)(Amount), size_t notes,
                                const Options& options, uint64_t seed) {
  std::vector<pool::Balances> all;
  if (notes == 0) {
    for (const pool::Output& note : pool::cut(total, pool::kOpeningNotes, side)) {
      all.push_back(note.balances);
    }
    return all;
  }
  for (const Amount value : cluster::note_values(total, notes, seed, options.spread)) {
    all.push_back(side(value));
  }
  return all;
}

// They never reach the planner.
void drop_repeats(Workload& workload) {
  std::set<std::tuple<MemberId, Operation, std::string>> refs;
  std::erase_if(workload.requests, [&](const Request& request) {
    return !refs.emplace(request.party, request.operation, request.ref).second;
  });
}

// Room, debt and cash, in cents.
std::string describe(const pool::Balances& note) {
  return fmt::format(" {}/{}/{}", note.room.cents, note.drawn.cents, note.cash.cents);
}

class Play {
 public:
  Play(const Workload& workload, const Options& options, const Roster& roster)
      : workload_(workload), options_(options), results_(workload) {
    std::vector<notes::Role> roles;
    roles.reserve(workload.opening.members.size());
    for (const auto& member : workload.opening.members) roles.push_back(member.role);
    const auto registry = pool::plan::registry_of(roles);
    for (const pool::Balances& opening : opening_balances(workload)) {
      Rehearsal::Settings settings = options.settings;
      settings.registry = registry;
      settings.seed = parties_.size() + 1;
      settings.cores = roster.cores.at(parties_.size());
      Rehearsal& party = parties_.emplace_back(loop_, settings);
      const size_t notes = options.notes / (opening.drawn > Amount{} ? 2 : 1);
      for (const auto& [total, side] :
           {std::pair{opening.room, &pool::as_room}, {opening.drawn, &pool::as_debt}}) {
        for (const auto& note : cut(total, side, notes, options, settings.seed)) party.open(note);
      }
    }
  }

  // Prints each of the party's jobs: its requests, counted from 1 and with ! for a refusal, its
  // inputs and its outputs.
  void trace(MemberId party) {
    parties_[party].on_start = [this](const Job& job) {
      std::string line = fmt::format("{:.3f}", now_s());
      for (const auto& [rank, outcome, only_pays] : job.items) {
        line += fmt::format(" {}{}", outcome == pool::Outcome::committed ? '#' : '!', rank.value);
      }
      for (const auto& input : job.inputs) line += describe(input.balances);
      line += " ->";
      for (const auto& [balances, pieces] : job.outputs) {
        line += describe(balances) + (pieces > 1 ? fmt::format(" in {}", pieces) : "");
      }
      fmt::print("{}\n", line);
    };
  }

  void run() {
    loop_.run_for(Duration(std::llround(options_.idle_s * 1e6)));
    while_idle_ = counts();
    for (size_t index = 0; index < workload_.requests.size(); ++index) {
      const auto at = Duration(std::llround(workload_.requests[index].at_s * 1e6));
      loop_.after(at, [this, index] { enter(index); });
    }
    loop_.run_until([&] { return answered_ == workload_.requests.size(); }, std::chrono::hours(24));
    loop_.run_until([&] { return std::ranges::all_of(parties_, &Rehearsal::has_sealed_all); },
                    std::chrono::hours(1));
    loop_.run_for(std::chrono::seconds(1));
    for (MemberId party = 0; party < parties_.size(); ++party) {
      const pool::Balances& balances = parties_[party].balances();
      if (!workload_.is_bank(party)) results_.closings[party] = {balances.limit(), balances.drawn};
    }
  }

  const Results& results() const { return results_; }

  void print() const {
    for (const auto& [kind, waits] : waits_) {
      std::string late;
      for (const double end_s : kRoundEndsS) {
        const auto count = std::ranges::count_if(waits, [&](double wait) { return wait > end_s; });
        late += fmt::format("  {:.2f}% over {} s", 100.0 * count / waits.size(), end_s);
      }
      fmt::print("{:<16}{}{}\n", kind, describe_spread(waits, 1, "s"), late);
    }
    const Rehearsal::Counts all = counts();
    const double transactions = all.transactions - while_idle_.transactions;
    const double requests = workload_.requests.size();
    fmt::print("{:.3f} transactions and {:.3f} proofs a request; {:.1f}% merges; {:.2f}% refused\n",
               transactions / requests, (all.proofs - while_idle_.proofs) / requests,
               100 * (all.merges - while_idle_.merges) / transactions, 100 * refused_ / requests);
    if (while_idle_.merges == 0) return;
    fmt::print("{:.1f} merges a party while idle\n", 1.0 * while_idle_.merges / parties_.size());
  }

 private:
  Rehearsal::Counts counts() const {
    Rehearsal::Counts all;
    for (const Rehearsal& party : parties_) {
      all.proofs += party.counts().proofs;
      all.transactions += party.counts().transactions;
      all.merges += party.counts().merges;
    }
    return all;
  }

  double now_s() const {
    return std::chrono::duration<double>(loop_.now().time_since_epoch()).count();
  }

  void enter(size_t index) {
    const Request& request = workload_.requests[index];
    const bool in_file = request.is_row() && !options_.floods;
    const pool::plan::Want want{
        .request = {request.operation, request.ref, request.amount, request.to},
        .lane = {in_file ? 1 : std::hash<std::string>{}(request.clerk), in_file}};
    parties_[request.party].enter(want, [this, &request, index,
                                         at_s = now_s()](pool::Outcome outcome) {
      const bool committed = outcome == pool::Outcome::committed;
      ++answered_;
      results_.answers[index] = {committed ? Outcome::committed : Outcome::refused, at_s, now_s()};
      const std::string kind = request.ref.substr(0, request.ref.find('-'));
      waits_[committed ? kind : kind + " refused"].push_back(now_s() - at_s);
      if (!request.is_row()) waits_["all but rows"].push_back(now_s() - at_s);
      if (is_small_[request.party]) waits_["small firms"].push_back(now_s() - at_s);
      refused_ += committed ? 0 : 1;
      if (!committed || !request.to) return;
      parties_[*request.to].receive(pool::change_for_receiver(request.operation, request.amount));
    });
  }

  const Workload& workload_;
  const Options& options_;
  testing::VirtualLoop loop_;
  std::deque<Rehearsal> parties_;
  Results results_;
  std::map<std::string, std::vector<double>> waits_;  // By the first word of the ref.
  Rehearsal::Counts while_idle_;
  std::vector<bool> is_small_ = small_firms_of(workload_);
  size_t answered_ = 0;
  size_t refused_ = 0;
};

Result<> play(const Options& options) {
  auto workload = read_workload(options.workload);
  PLEDGER_TRY(workload);
  drop_repeats(*workload);
  const auto roster = make_roster(*workload, options.roster);
  PLEDGER_TRY(roster);
  Play play(*workload, options, *roster);
  if (!options.traced.empty()) {
    const auto party = Directory(*workload).find(options.traced);
    PLEDGER_TRY(party);
    play.trace(*party);
  }
  play.run();
  play.print();
  const auto problems = check(*workload, play.results());
  if (!problems.empty()) return fail("wrong_answer", problems.front());
  fmt::print("every answer is right\n");
  if (options.results.empty()) return {};
  return write_results(options.results, *workload, play.results());
}

}  // namespace
}  // namespace pledger::bench

int main(int argc, char** argv) {
  using namespace pledger;
  bench::Options options;
  auto& settings = options.settings;
  CLI::App app("Plays a workload through the note planner on virtual time");
  app.add_option("workload", options.workload)->required();
  app.add_option("--results", options.results, "Where to write the answers, without repeats");
  app.add_option("--trace", options.traced, "A party whose transactions to print");
  app.add_option("--notes", options.notes, "Opens each party with so many heavy-tailed notes");
  app.add_option("--spread", options.spread, "The sigma of their values; 0 makes them equal")
      ->check(CLI::Range(0.0, cluster::kMaxSpread));
  app.add_option("--idle", options.idle_s, "Seconds before the first request");
  app.add_flag("--floods", options.floods, "Enters a file's rows singly, as one clerk's flood");
  app.add_option("--wallet-cores", options.roster.wallet_cores, "Of an exporter; default 8")
      ->check(CLI::PositiveNumber);
  app.add_option("--bank-cores", options.roster.bank_cores, "Of a bank; default 32")
      ->check(CLI::PositiveNumber);
  app.add_flag("--cores-by-traffic", options.roster.cores_by_traffic, "As in `pledger bench`");
  app.add_option("--requests", settings.most_requests, "The most in one transaction")
      ->check(CLI::Range(size_t{1}, pool::kMaxRequestsPerTx));
  app.add_option("--commit-us", settings.commit, "From a proof to its receipt");
  app.add_option("--seal-us", settings.seal_interval, "From one seal to the next");
  app.add_option("--pace-us", settings.pace, "The pace that the validators publish");
  app.add_option("--feed-us", settings.feed, "From a seal to the wallet");
  app.add_option("--commit-spread", settings.commit_spread, "The sigma of log-normal commits")
      ->check(CLI::Range(0.0, 3.0));
  app.add_option("--feed-spread", settings.feed_spread, "The same for the feed")
      ->check(CLI::Range(0.0, 3.0));
  CLI11_PARSE(app, argc, argv);

  const auto played = bench::play(options);
  if (!played) fmt::print(stderr, "{}\n", played.error().message);
  return played ? 0 : 1;
}
