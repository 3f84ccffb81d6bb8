#pragma once

#include "store/spent_audit.h"
#include "validator/history/seal_reader.h"

namespace pledger::validator {

// The disk's nullifiers must be given up, and never taken back.
inline constexpr const char* kFalseNullifiers = "false_nullifiers";

// Checks nullifiers that came from a peer against all the seals, slowly and while the validator
// serves. Those who vouched for a set may have been given it by the same liar, so this takes
// nobody's word.
class SpentAuditor {
 public:
  SpentAuditor(Context& context, std::shared_ptr<store::StoredLedger> stored,
               const store::SpentAudit& audit, ReadSeals read, Callback<const Error&> fault);

  void tick();  // Only while it may take time from other work on history.

 private:
  void read_seals();
  void add(std::vector<ledger::SealFiles> seals);
  void read_portion();
  void compare();
  void rest_after(size_t bytes);

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  store::SpentAudit audit_;
  ReadSeals read_;
  Callback<const Error&> fault_;
  uint32_t next_portion_ = 0;
  ledger::SpentHash own_sum_;  // Of the portions before that.
  Instant step_at_;            // Never, while a step is under way.
  Instant report_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
