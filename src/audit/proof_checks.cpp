#include "audit/proof_checks.h"

#include <fmt/format.h>

#include "base/cores.h"

namespace pledger::audit {
namespace {

constexpr size_t kLotSize = 32;  // Long enough that starting a thread costs little.

}  // namespace

Result<> ProofChecks::add(ledger::SealNumber seal, const ledger::Transaction& transaction) {
  lot_.emplace_back(seal, transaction);
  if (lot_.size() < kLotSize) return {};
  start_lot();
  return wait_until_at_most(usable_cores());
}

Result<> ProofChecks::finish() {
  start_lot();
  return wait_until_at_most(0);
}

void ProofChecks::start_lot() {
  running_.push_back(std::async(std::launch::async,
                                [this, lot = std::exchange(lot_, {})] { return verify(lot); }));
}

Result<> ProofChecks::verify(const Lot& lot) const {
  for (const auto& [seal, transaction] : lot) {
    if (!verifier_.verify(ledger_, transaction)) {
      return fail("bad_proof", fmt::format("seal {} holds transaction {}, whose proof fails", seal,
                                           to_hex(id_of(transaction.statement))));
    }
  }
  return {};
}

Result<> ProofChecks::wait_until_at_most(size_t running) {
  while (running_.size() > running) {
    const Result<> oldest = running_.front().get();
    running_.pop_front();
    PLEDGER_TRY(oldest);
  }
  return {};
}

}  // namespace pledger::audit
