// What a seed did, and which promises it broke.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace pledger::sim {

enum class Promise : uint8_t {
  commit_survives,   // What a client was told is committed stays so, at that position.
  history_survives,  // Whole seals go only once every majority has their shards, which mend.
  one_history,       // Every copy of a seal is the same.
  nullifier_once,    // No nullifier is accepted twice.
  key_once,          // A request key is accepted again only under a root that covers its last use.
  verdict_is_right,  // A transaction is refused only for its stated reason, and for good.
  root_window,       // The last 64 roots are accepted, and no older one.
  reads_are_fresh,   // A confirmed position covers every commit told before the call.
  minority_refuses,  // A minority judges and confirms nothing, and soon says so.
  exactly_once,      // A request takes effect once, as entered, with one answer for ever.
  refusal_is_true,   // A request is refused only if its party was short.
  saved_is_kept,     // A request that a wallet called saved outlasts a crash.
  decision_holds,    // The approval or withdrawal that a group saved decides its request.
  reads_own_writes,  // A wallet shows a prefix of its history, with all that it has answered.
  books_balance,     // Each wallet ends with the balances that the ledger implies.
  lines_hold,        // A bank takes only what fits a line when it asks, and returns the rest.
  lines_agree,       // Each wallet ends with the lines and payments that the ledger implies.
  loans_agree,       // Both sides and the seed give the same loans, as if no mistake had been made.
  locks_hold,        // A locked member, or a replaced key, commits nothing. That key reads no more.
  acts_bind_at_once,  // A freeze or suspension holds from its own commit to that of its lifting.
  time_is_true,       // Seals' times rise, and a minority of clocks cannot advance them.
  nothing_leaks,      // No amount or reference is in a log, a message or a validator's disk.
  all_are_answered,   // Soon after the faults end, no request is open and all have recovered.
  majority_serves,    // A minority's hung disks, bad sectors or poor links do not stop commits.
  health_is_true,     // A validator whose disk hangs is not ready, and counts in no margin.
  archive_is_whole,  // An archive refuses no seal, never goes back, and in the end serves them all.
  rows_prove_history,  // A wallet can prove each entry of its history to a stranger.
  // The rest are kept while one validator lies.
  certified_is_valid,  // No majority signs a seal with anything that clients and banks did not ask.
  signs_one_chain,     // All that a sound validator signs lies on one chain.
  no_rivals,           // An even number of voters with sound disks certify one chain.
  rivals_name_liar,    // The evidence of a fork names the liar, and nobody who is sound.
  nothing_is_erased,   // A sound validator keeps each seal that it has synced, until it is coded.
  serves_certified,    // It serves a seal, or passes on a certificate, only once a majority signed.
  audit_is_right,      // The audit passes one history, and reports a fork.
  rest_go_on,  // Without the liar, they need an operator only if it has split their history.
};

inline constexpr std::array kPromiseNames{
    "commit_survives",  "history_survives", "one_history",        "nullifier_once",
    "key_once",         "verdict_is_right", "root_window",        "reads_are_fresh",
    "minority_refuses", "exactly_once",     "refusal_is_true",    "saved_is_kept",
    "decision_holds",   "reads_own_writes", "books_balance",      "lines_hold",
    "lines_agree",      "loans_agree",      "locks_hold",         "acts_bind_at_once",
    "time_is_true",     "nothing_leaks",    "all_are_answered",   "majority_serves",
    "health_is_true",   "archive_is_whole", "rows_prove_history", "certified_is_valid",
    "signs_one_chain",  "no_rivals",        "rivals_name_liar",   "nothing_is_erased",
    "serves_certified", "audit_is_right",   "rest_go_on"};

// Counts that show what the seeds reached.
enum class Count : uint8_t {
  requests,
  refusals,
  conflicts,
  faults,
  transactions,
  seals,
  spent,
  repeated_keys,
  old_commits,
  stale_roots,
  failed_transcripts,
  acts,
  terms,
  spoiled_disks,
  segments,
  dropped_seals,
  snapshots,
  wallet_restores,
  slots,
  takeovers,
  store_copies,
  withdrawals,
  acceptances,
  returns,
  cancellations,
  stops,
  cuts,
  write_offs,
  loans_checked,
  corrections_checked,
  servicing_checked,
  locks,
  new_keys,
  carried_stores,
  archived_seals,
  rows_proved,
  auction_moves,
  auction_crashes,
  set_updates,
  lies,
  lying_leaders,
  split_histories,
  rivals,
  proven_forks,
  recoveries,
  virtual_seconds,
  steps,
};

inline constexpr std::array kCountNames{"requests",
                                        "refusals",
                                        "conflicts",
                                        "faults",
                                        "transactions",
                                        "seals",
                                        "spent",
                                        "repeated_keys",
                                        "old_commits",
                                        "stale_roots",
                                        "failed_transcripts",
                                        "acts",
                                        "terms",
                                        "spoiled_disks",
                                        "segments",
                                        "dropped_seals",
                                        "snapshots",
                                        "wallet_restores",
                                        "slots",
                                        "takeovers",
                                        "store_copies",
                                        "withdrawals",
                                        "acceptances",
                                        "returns",
                                        "cancellations",
                                        "stops",
                                        "cuts",
                                        "write_offs",
                                        "loans_checked",
                                        "corrections_checked",
                                        "servicing_checked",
                                        "locks",
                                        "new_keys",
                                        "carried_stores",
                                        "archived_seals",
                                        "rows_proved",
                                        "auction_moves",
                                        "auction_crashes",
                                        "set_updates",
                                        "lies",
                                        "lying_leaders",
                                        "split_histories",
                                        "rivals",
                                        "proven_forks",
                                        "recoveries",
                                        "virtual_seconds",
                                        "steps"};

struct Report {
  std::map<Promise, std::string> violations;  // The first of each.
  std::array<uint64_t, kCountNames.size()> counts{};

  void require(bool holds, Promise promise, std::string_view otherwise) {
    if (!holds) violations.try_emplace(promise, otherwise);
  }
  uint64_t& operator[](Count count) { return counts[static_cast<size_t>(count)]; }
  bool operator==(const Report&) const = default;
};

}  // namespace pledger::sim
