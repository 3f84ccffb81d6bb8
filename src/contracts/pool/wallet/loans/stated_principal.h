// The paybacks that a clerk entered as principal alone. Release 0.6 writes one with a value date
// just as it does a wire that paid no charge, yet no wire may be taken for its repeat. So the
// serial of its transaction tells the wallet's other copies. A newer one also says so itself: see
// wire.h.
#pragma once

#include "contracts/pool/rules/serial.h"
#include "wallet/history/history.h"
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

  // Gives the mark of a newer one to the answer of each such payback in a transaction of format 3,
  // so that no wire which is already waiting takes that answer. `is_wired` is asked of one that
  // failed, since only those that commit have a bit.
  void mark_answers(std::span<wallet::HistoryLine> lines,
                    absl::FunctionRef<bool(const wallet::Request&)> is_wired) const;

  bool contains(const wallet::RequestState& payback) const;

 private:
  bool is_noted(const LedgerRequest& payback) const;

  wallet::Store& store_;
};

}  // namespace pledger::pool
