#include "wallet/outbox/false_aborts.h"

#include "ledger/transcript_runner.h"

namespace pledger::wallet {
namespace {

constexpr uint32_t kTooMany = 3;
// Longer than a pause after a fault, and a proof.
constexpr Duration kCountsFor = std::chrono::minutes(1);

bool still_holds(const ledger::Statement& statement, const ledger::Fields& fields) {
  ledger::Transcript fallible = statement.transcript;
  std::erase_if(fallible, [](const ledger::Query& query) {
    return std::holds_alternative<ledger::AddToSum>(query);
  });
  std::span<const crypto::Ciphertext> no_addends;
  return ledger::TranscriptRunner(fields).run(statement.contract, fallible, no_addends);
}

}  // namespace

bool explains(const SealView& seal, ledger::Verdict abort, const ledger::Statement& statement) {
  if (abort == ledger::Verdict::transcript_failed) return !still_holds(statement, seal.fields);
  if (abort != ledger::Verdict::stale_root) return false;
  // The last seals before the abort may have been empty, and so still be unread.
  return seal.header.number >= statement.anchor.seal + ledger::kWindowSeals / 2 ||
         seal.anchor().format != statement.format;
}

void FalseAborts::on_unexplained(Instant now) {
  count_ = now < counts_until_ ? count_ + 1 : 1;
  counts_until_ = now + kCountsFor;
}

Client::First FalseAborts::first(Instant now) const {
  return count_ >= kTooMany && now < counts_until_ ? Client::First::any : Client::First::quick;
}

}  // namespace pledger::wallet
