#include "contracts/pool/wallet/cancellation_gate.h"

#include "wallet/recovery/request_replay.h"
#include "wallet/requests/overtaken.h"

namespace pledger::pool {

Result<> CancellationGate::check(const wallet::Request& request) const {
  if (!check_ || request.operation != to_wallet(Operation::cancel)) return {};
  const std::optional<Place> payment = parse_place(request.ref);
  Result<> allowed = payment ? check_(*payment) : Result<>();
  return allowed || allowed.error().code == "conflict" ? allowed : Result<>();
}

wallet::Review CancellationGate::review(const plan::Job& job, const plan::Jobs& in_flight) {
  for (const plan::Job::Item& item : job.items) {
    const judging::Want& want = judge_.entry_of(item.rank).want;
    if (item.outcome != Outcome::committed || want.request.operation != Operation::cancel) continue;
    const wallet::RequestRecord& record = *open_.at(item.rank);
    // One that had committed before a recovery passed then, and its clerk has been told so.
    if (!check_ || host_.replay().repeats(record)) continue;
    const Result<> allowed = check_(parse_place(want.request.ref).value());
    if (allowed) continue;
    if (allowed.error().code != "conflict") return wallet::Review::wait;
    host_.rule(record, wallet::Outcome::withdrawn, wallet::kMayHaveBeenWired);
    judge_.withdraw(item.rank);
    return wallet::Review::drop;
  }
  return next_.review(job, in_flight);
}

}  // namespace pledger::pool
