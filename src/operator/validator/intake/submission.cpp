#include "validator/intake/submission.h"

#include "crypto/hash.h"

namespace pledger::validator {

Result<Submission> submission_of(const ledger::LedgerId& ledger, ledger::Record record) {
  auto prepared = ledger::prepare(ledger, std::move(record));
  PLEDGER_TRY(prepared);
  Submission submission{.key = crypto::hash<SubmissionKey>("pledger.submission", prepared->record),
                        .bytes = encoded_size(prepared->record),
                        .cost = std::max<size_t>(prepared->transactions.size(), 1)};
  if (std::holds_alternative<ledger::Transaction>(prepared->record)) {
    submission.effects = prepared->transactions.front();
  }
  submission.record = std::move(prepared->record);
  return submission;
}

}  // namespace pledger::validator
