// Plays a workload through the wallets' planners alone, on virtual time, to compare policies.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "bench/report.h"
#include "contracts/pool/cut.h"
#include "wallet/plan/testing/rehearsal.h"

namespace pledger::bench {
namespace {

using wallet::plan::Policy;
using wallet::plan::Rehearsal;

class Play {
 public:
  Play(const Workload& workload, const Policy& policy) : workload_(workload) {
    for (const pool::Balances& opening : opening_balances(workload)) {
      Rehearsal& party = parties_.emplace_back(loop_, policy, Rehearsal::Timing{});
      for (const auto& note : pool::cut(opening.room, pool::kOpeningPieces, pool::as_room)) {
        party.open(note);
      }
      for (const auto& note : pool::cut(opening.drawn, pool::kOpeningPieces, pool::as_debt)) {
        party.open(note);
      }
    }
  }

  void run() {
    std::set<std::tuple<MemberId, Operation, std::string>> refs;
    for (const Request& request : workload_.requests) {
      if (!refs.emplace(request.party, request.operation, request.ref).second) continue;
      ++entered_;
      loop_.after(Duration(std::llround(request.at_s * 1e6)), [&] { enter(request); });
    }
    loop_.run_until([&] { return answered_ == entered_; }, std::chrono::hours(24));
  }

  void print() const {
    for (const auto& [kind, waits] : waits_) {
      fmt::print("{:<10}{}\n", kind, describe_spread(waits, 1, "s"));
    }
    Rehearsal::Counts all;
    for (const Rehearsal& party : parties_) {
      all.proofs += party.counts().proofs;
      all.housekeeping_proofs += party.counts().housekeeping_proofs;
    }
    fmt::print("{:.3f} proofs a request, {} for housekeeping; {} refused, {} unanswered\n",
               double(all.proofs) / entered_, all.housekeeping_proofs, refused_,
               entered_ - answered_);
  }

 private:
  void enter(const Request& request) {
    const wallet::plan::Want want{.operation = request.operation,
                                  .amount = request.amount,
                                  .to = request.to,
                                  .lane = std::hash<std::string>{}(request.clerk)};
    parties_[request.party].enter(want, [this, &request, at = loop_.now()](bool committed) {
      ++answered_;
      refused_ += committed ? 0 : 1;
      waits_[request.ref.substr(0, request.ref.find('-'))].push_back(
          std::chrono::duration<double>(loop_.now() - at).count());
      if (!committed || !request.to) return;
      parties_[*request.to].receive({pool::change_for_receiver(request.operation, request.amount)});
    });
  }

  const Workload& workload_;
  testing::VirtualLoop loop_;
  std::deque<Rehearsal> parties_;
  std::map<std::string, std::vector<double>> waits_;  // By the first word of the ref.
  size_t entered_ = 0;
  size_t answered_ = 0;
  size_t refused_ = 0;
};

}  // namespace
}  // namespace pledger::bench

int main(int argc, char** argv) {
  using namespace pledger;
  std::string file;
  wallet::plan::Policy policy{.slots = 1 << 20};
  CLI::App app("Plays a workload through the note planner on virtual time");
  app.add_option("workload", file)->required();
  app.add_option("--slots", policy.slots, "Proofs at once for each party");
  app.add_option("--spare-slots", policy.spare_slots, "More, for single requests beside a file");
  app.add_option("--pieces", policy.max_pieces_in_note, "The most in one note; 1 is plain notes");
  app.add_flag("!--no-sharing", policy.share_transactions, "One request for each transaction");
  CLI11_PARSE(app, argc, argv);

  const auto workload = bench::read_workload(file);
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error().message);
    return 1;
  }
  bench::Play play(*workload, policy);
  play.run();
  play.print();
}
