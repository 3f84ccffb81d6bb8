// The paybacks that a clerk entered as principal alone. On the ledger one with a value date is the
// same as a wire that paid no charge, yet no wire may be taken for its repeat. The serial of its
// transaction tells the wallet's other copies, and the borrower learns nothing.
#pragma once

#include "contracts/pool/rules/serial.h"
#include "wallet/requests/record.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class StatedPrincipal {
 public:
  explicit StatedPrincipal(wallet::Store& store) : store_(store) {}

  void on_entered(const wallet::RequestRecord& record);
  // For a transaction with these decisions, the requests of which were entered as `records` say.
  void mark(Serial& serial, std::span<const Decision> decisions,
            std::span<const wallet::RecordView> records);
  void on_read(const Serial& serial, std::span<const Decision> decisions);

  bool contains(const wallet::RequestState& payback) const;

 private:
  bool is_noted(const LedgerRequest& payback) const;

  wallet::Store& store_;
};

}  // namespace pledger::pool
