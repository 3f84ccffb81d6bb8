#include "bench/phases.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/files.h"
#include "proof/mock.h"

namespace pledger::bench {
namespace {

double seconds_in(int64_t microseconds) { return microseconds / 1e6; }

using Commits = absl::flat_hash_map<std::pair<MemberId, uint64_t>, const Commit*>;

Commits by_party_and_position(const Measures& measures) {
  Commits commits;
  for (const Commit& commit : measures.commits) commits[{commit.party, commit.position}] = &commit;
  return commits;
}

Trace trace_through(const Commit& commit, double at_s, double entered_s, double answered_s) {
  const double started_s = seconds_in(commit.at_us - commit.wait_us - commit.making_us);
  const double proof_s = std::min(seconds_in(commit.making_us),
                                  std::chrono::duration<double>(proof::kProvingCost).count());
  // Without a verdict, all the time from sending counts as the origin's.
  const uint32_t held_us =
      commit.verdict ? std::min(commit.verdict->held_us, commit.wait_us) : commit.wait_us;
  Trace trace{
      .wait_s = answered_s - at_s,
      .phases_s = {entered_s - at_s, started_s - entered_s, proof_s,
                   seconds_in(commit.making_us) - proof_s, seconds_in(commit.wait_us - held_us),
                   seconds_in(held_us), answered_s - seconds_in(commit.at_us)}};
  if (commit.verdict) trace.origin = commit.verdict->origin;
  if (commit.seal) {
    trace.phases_s[kPhasesOfWait] = seconds_in(commit.seal->closed_us - commit.at_us);
    trace.phases_s[kPhasesOfWait + 1] = seconds_in(commit.seal->read_us - commit.seal->closed_us);
  }
  return trace;
}

}  // namespace

std::vector<Trace> traces_of(const Workload& workload, const Results& results,
                             const Measures& measures) {
  const Commits commits = by_party_and_position(measures);
  std::vector<Trace> traces;
  for (const auto& [index, position] : measures.receipts) {
    const Request& request = workload.requests.at(index);
    const auto& answer = results.answers[index];
    const auto found = commits.find({request.party, position});
    if (!answer || found == commits.end()) continue;
    traces.push_back(
        trace_through(*found->second, request.at_s, answer->entered_s, answer->answered_s));
    traces.back().request = index;
  }
  return traces;
}

std::map<MemberId, std::vector<Trace>> traces_of_acceptances(const Measures& measures) {
  const Commits commits = by_party_and_position(measures);
  std::map<MemberId, std::vector<Trace>> traces;
  for (const Decided& each : measures.acceptances) {
    const auto found = commits.find({each.bank, each.position});
    if (found == commits.end() || !found->second->seal) continue;
    const double seen_s = each.seen_ms / 1e3;
    std::vector<Trace>& own = traces[each.bank];
    own.push_back(trace_through(*found->second, seen_s, seen_s, seconds_in(found->second->at_us)));
    own.back().wait_s = seconds_in(each.wait_us);
  }
  return traces;
}

Result<> write_traces(const std::filesystem::path& file, std::span<const Trace> traces,
                      const Workload& workload, const Placement& placement) {
  std::string text =
      fmt::format("at,member,region,validator,its_region,wait,{}\n", fmt::join(kPhaseNames, ","));
  for (const Trace& trace : traces) {
    const Request& request = workload.requests[trace.request];
    text += fmt::format("{:.4f},{},{},", request.at_s, request.party,
                        placement.world.name_of(placement.members[request.party]));
    text += trace.origin
                ? fmt::format("{},{}", *trace.origin,
                              placement.world.name_of(placement.validators.at(*trace.origin)))
                : ",";
    text += fmt::format(",{:.4f}", trace.wait_s);
    for (const auto& phase_s : trace.phases_s)
      text += phase_s ? fmt::format(",{:.4f}", *phase_s) : ",";
    text += '\n';
  }
  return write_file(file, as_bytes(text));
}

}  // namespace pledger::bench
