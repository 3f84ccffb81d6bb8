#include "bench/commit_tracer.h"

namespace pledger::bench {

void CommitTracer::on_verdict(notes::MemberId party, uint32_t validator, ledger::Position position,
                              uint32_t held_us) {
  verdicts_[party] = {.position = position, .verdict = Verdict{validator, held_us}};
}

void CommitTracer::on_commit(Commit commit) {
  if (const auto verdict = verdicts_.extract(commit.party)) {
    commit.position = verdict.mapped().position;
    commit.verdict = verdict.mapped().verdict;
    placed_[{commit.party, commit.position}] = commits_.size();
  } else {
    without_verdict_[commit.party].push_back(commits_.size());
  }
  commits_.push_back(commit);
}

void CommitTracer::on_history(notes::MemberId party, const wallet::HistoryEntry& entry,
                              int64_t closed_us, int64_t now_us) {
  // A transaction has an entry for each of its requests.
  if (!std::holds_alternative<wallet::Decision>(entry.what) ||
      std::exchange(last_read_[party], entry.position) == entry.position)
    return;
  Commit* commit = nullptr;
  if (const auto placed = placed_.extract({party, entry.position}))
    commit = &commits_[placed.mapped()];
  // One that was found before this seal had closed was a merge, which has no entry.
  for (auto& found = without_verdict_[party]; commit == nullptr && !found.empty();
       found.pop_front()) {
    if (commits_[found.front()].at_us >= closed_us) commit = &commits_[found.front()];
  }
  if (commit == nullptr) return;
  commit->position = entry.position;
  commit->seal = Sealing{closed_us, now_us};
}

}  // namespace pledger::bench
