#include "wallet/link/obstacles.h"

#include "wallet/link/times.h"

namespace pledger::wallet {

void Obstacles::on_failure(const Response& response, Instant now) {
  const auto& [code, detail] = response.failure;
  if (response.status == Response::kNotForThisLedger) {
    note(Stage::validator,
         {"wrong_ledger",
          "the validators cannot open this wallet's calls: its charter is of another ledger than "
          "the one that the relay serves"},
         now);
  } else if (response.status == Response::kBarred) {
    note(Stage::relay,
         {"barred", "the relay has barred this member's certificate; ask the office why"}, now);
  } else if (response.status == Response::kTooManyCalls) {
    note(Stage::relay, {"too_many_calls", "the relay says that this member is past its limit"},
         now);
  } else if (response.status != Response::kNone) {
    note(Stage::connection,
         {"no_quorum", "the relay answers, but does not reach a quorum of validators"}, now);
  } else if (code == "certificate_expired") {
    note(Stage::tls,
         {code,
          "this member's certificate has expired; ask the office to renew it (" + detail + ")"},
         now);
  } else if (code == "certificate_rejected") {
    note(Stage::tls, {code, "the relay does not accept this member's certificate (" + detail + ")"},
         now);
  } else if (code == "untrusted_certificate") {
    note(Stage::tls,
         {"relay_certificate", "the relay's certificate cannot be accepted (" + detail + ")"}, now);
  } else if (!detail.empty()) {
    note(Stage::connection, {"unreachable", "no relay answers (" + detail + ")"}, now);
  }
}

void Obstacles::on_declined(protocol::Answer answer, Instant now) {
  if (answer == protocol::Answer::busy) busy_at_ = now;
  note(Stage::quorum,
       answer == protocol::Answer::busy
           ? all_busy()
           : Error{"no_quorum", "validators answer, but are waiting for a quorum"},
       now);
}

void Obstacles::note(Stage stage, Error error, Instant now) {
  if (furthest_ && furthest_->stage > stage && now - furthest_->met_at < kShortMemory) return;
  furthest_ = {stage, std::move(error), now};
}

Error Obstacles::explain(Instant now) const {
  if (furthest_ && now - furthest_->met_at < kShortMemory) return furthest_->error;
  // Another call's answer has cleared the rest, and the refused one is between two tries.
  if (busy_at_ && now - *busy_at_ < kTimeout) return all_busy();
  return {"unreachable", "no relay answers"};
}

}  // namespace pledger::wallet
