#include <fmt/format.h>

#include "validator/commit/replay.h"
#include "validator/recovery/drafter.h"
#include "validator/recovery/log_choice.h"
#include "validator/recovery/log_tail.h"
#include "validator/recovery/stale_act.h"

namespace pledger::validator {

// A request that the act drops is excused only at the witness that showed it. Otherwise a liar
// could show a true commit in a log that loses, and so silence its sound holders when they
// return.
void Drafter::note_seen_requests(const Testimonies& logs) {
  std::set<EntryHash> hashes = kept_requests_;
  for (const auto& [id, log] : logs) {
    if (log.blank) continue;
    for (const EntryHash& hash : requests_after(findings_.newest_entry, log)) {
      if (!kept_requests_.contains(hash)) hashes.insert(dropped_at(id, hash));
    }
  }
  findings_.later_requests.assign(hashes.begin(), hashes.end());
}

Result<bool> Drafter::replay(ValidatorId holder, const Testimony& log) {
  kept_requests_ = requests_after(findings_.newest_entry, log);
  return replay_log_tail(setup_, verifier_, storage_.ledger,
                         {holder, log, testimonies_.at(setup_.self), inquiry_.unix_time_ms});
}

Result<> Drafter::replay_best_log() {
  const order::Point head = point_of(ledger().head());
  const LogChoice choice = choose_log(known(), testimonies_, head);
  const ValidatorId holder = choice.holder.value_or(setup_.self);
  const Testimony* best = choice.holder ? &testimonies_.at(holder) : nullptr;
  if (best != nullptr && best->base.index > head.index) {
    return fail("draft_elsewhere",
                fmt::format("this validator is too far behind; draft the act at {0}. If its log "
                            "is a lie, add --without {0}",
                            name_of(holder)));
  }
  findings_.disputed = choice.opponents.empty() ? std::nullopt : std::optional(name_of(holder));
  count_logs(best, head);
  if (best == nullptr) return {};
  auto whole = ask({holder}, head.index);
  PLEDGER_TRY(whole);
  Testimony& log = (*whole)[holder];
  const bool is_same = log.passes_through(head) && log.passes_through(best->last()) &&
                       !first_difference(log, *best, head.index);
  const Result<bool> is_whole =
      is_same ? replay(holder, log) : fail(kLogIsNotWhole, "it has changed");
  if (!is_whole && is_whole.error().code == kLogIsNotWhole) {
    return fail("no_testimony",
                fmt::format("{0} has not given its whole log, since {1}. Try again, or add "
                            "--without {0}",
                            name_of(holder), is_whole.error().message));
  }
  if (!is_whole && is_whole.error().code == kLogIsFalse) {
    // It may be a sound log of the other side, which shares only a term and an index with this.
    if (has_met_fork() && holder != setup_.self) {
      testimonies_.at(holder).entries.clear();
      testimonies_.at(holder).base = {};
      return replay_best_log();
    }
    return fail(kLogIsFalse, fmt::format("the log of {0} is refused, since {1}. If it is a lie, "
                                         "add --without {0}",
                                         name_of(holder), is_whole.error().message));
  }
  PLEDGER_TRY(is_whole);
  findings_.met_bad_proof |= !*is_whole;
  return have_others_gone_on() ? keep_only_committed(holder, std::move(log), head.index)
                               : Result<>();
}

bool Drafter::has_met_fork() const {
  return std::ranges::any_of(certificates_, [this](const ledger::Certificate& one) {
    return one.seal.number >= archive().first() && one.seal.number <= ledger().head().number &&
           !is_kept(one);
  });
}

bool Drafter::have_others_gone_on() const {
  return findings_.could_all_miss_a_commit() && !is_kept(certificates_.front());
}

// The log's end may never have committed, and then the others have given its positions, which are
// also payments' ids, to other records.
Result<> Drafter::keep_only_committed(ValidatorId holder, Testimony log, order::Index sealed) {
  const auto certified = newest_kept().and_then(
      [this](const ledger::Certificate& one) { return archive().header(one.seal.number); });
  PLEDGER_TRY(certified);
  const size_t committed = std::max(sealed, point_of(*certified).index) - log.base.index;
  log.entries.resize(std::min(log.entries.size(), committed));
  PLEDGER_TRY(open());
  return replay(holder, log).map([](bool) {});
}

void Drafter::count_logs(const Testimony* best, order::Point head) {
  findings_.voters = known().voters().size();
  findings_.logs = findings_.other_logs = 0;
  // A disk that `init` has just made is not blank, and yet has none of the ledger.
  const auto has_voted = [](const auto& one) {
    return !one.second.blank && one.second.last().term > 0;
  };
  if (std::ranges::none_of(testimonies_, has_voted)) return;
  for (const auto& [id, log] : testimonies_) {
    if (log.blank || known().phase_of(id) != ledger::Phase::voting) continue;
    ++findings_.logs;
    const order::Point last = log.last();
    findings_.other_logs +=
        best != nullptr && last.index >= best->base.index
            ? !best->passes_through(last) || first_difference(*best, log, head.index).has_value()
            : order::is_behind(head, last);
  }
}

}  // namespace pledger::validator
