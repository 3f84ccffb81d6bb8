#include "bench/phases.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/files.h"
#include "proof/mock.h"

namespace pledger::bench {
namespace {

double seconds_in(int64_t microseconds) { return microseconds / 1e6; }

}  // namespace

std::vector<Trace> traces_of(const Workload& workload, const Results& results,
                             const Measures& measures) {
  absl::flat_hash_map<std::pair<MemberId, uint64_t>, const Commit*> commits;
  for (const Commit& commit : measures.commits) commits[{commit.party, commit.position}] = &commit;
  std::vector<Trace> traces;
  for (const auto& [index, position] : measures.receipts) {
    const Request& request = workload.requests.at(index);
    const auto& answer = results.answers[index];
    const auto found = commits.find({request.party, position});
    if (!answer || found == commits.end()) continue;
    const Commit& commit = *found->second;
    const double started_s = seconds_in(commit.at_us - commit.wait_us - commit.making_us);
    const double proof_s = std::min(seconds_in(commit.making_us),
                                    std::chrono::duration<double>(proof::kProvingCost).count());
    // Without a verdict, all the time from sending counts as the origin's.
    const uint32_t held_us =
        commit.verdict ? std::min(commit.verdict->held_us, commit.wait_us) : commit.wait_us;
    Trace& trace = traces.emplace_back(
        Trace{index,
              answer->answered_s - request.at_s,
              {answer->entered_s - request.at_s, started_s - answer->entered_s, proof_s,
               seconds_in(commit.making_us) - proof_s, seconds_in(commit.wait_us - held_us),
               seconds_in(held_us), answer->answered_s - seconds_in(commit.at_us)}});
    if (commit.verdict) trace.origin = commit.verdict->origin;
    if (commit.seal) {
      trace.phases_s[kPhasesOfWait] = seconds_in(commit.seal->closed_us - commit.at_us);
      trace.phases_s[kPhasesOfWait + 1] = seconds_in(commit.seal->read_us - commit.seal->closed_us);
    }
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
