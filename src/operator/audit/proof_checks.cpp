#include "audit/proof_checks.h"

#include <fmt/format.h>

#include "base/cores.h"

namespace pledger::audit {
namespace {

// Long enough that starting a thread costs little. An archive waits for each seal's last lot.
constexpr size_t kLotSize = 4;

}  // namespace

Result<> ProofChecks::add(const ledger::SealHeader& seal, size_t row,
                          const ledger::Transaction& transaction) {
  lot_.push_back({seal, row, transaction});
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
                                [this, lot = std::exchange(lot_, {})] { return first_bad(lot); }));
}

std::optional<ProofChecks::Item> ProofChecks::first_bad(const Lot& lot) const {
  for (const Item& item : lot) {
    if (!verifier_.verify(ledger_, item.transaction)) return item;
  }
  return std::nullopt;
}

Result<> ProofChecks::wait_until_at_most(size_t running) {
  while (running_.size() > running) {
    const std::optional<Item> bad = running_.front().get();
    running_.pop_front();
    if (!bad) continue;
    return fail("bad_proof",
                fmt::format("seal {} holds transaction {}, whose proof fails{}", bad->seal.number,
                            to_hex(id_of(bad->transaction.statement)),
                            name_attesters_(bad->seal, bad->row)));
  }
  return {};
}

}  // namespace pledger::audit
