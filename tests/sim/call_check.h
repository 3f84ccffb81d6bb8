// Checks what validators tell their callers, as it happens and then against the final ledger.
#pragma once

#include "protocol/call.h"
#include "sim/final_ledger.h"

namespace pledger::sim {

class CallCheck {
 public:
  // A call, as it reaches a validator.
  struct Arrival {
    crypto::Key reply_key;
    bool is_confirm = false;
    bool is_fetch = false;
    std::optional<ledger::RecordId> transaction;
    bool is_first_copy = false;
    ledger::Position told_end = 0;
  };

  explicit CallCheck(World& world) : world_(world), report_(world.report) {}

  // Hears of each transaction when some caller is first told that it committed.
  std::function<void(const ledger::Statement&)> on_commit;

  // Every position below this has been told to some caller as committed.
  ledger::Position told_end() const { return told_end_; }

  ledger::SealNumber newest_seal() const {
    return seal_hashes_.empty() ? 0 : seal_hashes_.rbegin()->first;
  }

  Arrival on_call(size_t validator, ByteView envelope);
  // `in_minority_for` is how long before the call its validator was cut off, if it still is.
  void on_reply(const Arrival& call, ByteView envelope, std::optional<Duration> in_minority_for);
  void on_seal(ledger::SealNumber number, const ledger::SealHash& hash);

  bool is_covered_by(const std::vector<ledger::Seal>& seals) const;
  void check_against(const std::vector<ledger::Seal>& seals, const FinalLedger& final);

 private:
  struct Sent {
    ledger::Statement statement;
    std::vector<ledger::Receipt> receipts;  // Each different one.
    size_t copies_taken = 0;                // Those not answered `unavailable` or `busy`.
  };

  void on_receipt(const ledger::RecordId& id, const ledger::Receipt& receipt);
  void check_receipt(const FinalLedger& final, const Sent& sent, const ledger::Receipt& receipt);

  World& world_;
  Report& report_;
  ledger::Position told_end_ = 0;
  std::map<ledger::RecordId, Sent> sent_;
  std::map<ledger::SealNumber, ledger::SealHash> seal_hashes_;
};

}  // namespace pledger::sim
