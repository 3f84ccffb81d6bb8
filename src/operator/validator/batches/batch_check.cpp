#include "validator/batches/batch_check.h"

namespace pledger::validator {

void BatchCheck::add(Records records) {
  PLEDGER_CHECK(batch_.records.size() + records.size() <= kMaxBatchRecords);
  const auto first = static_cast<uint32_t>(batch_.records.size());
  batch_.records.insert(batch_.records.end(), records.begin(), records.end());
  ++parts_unchecked_;
  checks_.verify(std::move(records),
                 lifetime_.guard([this, first](const Records&, const Places& bad) {
                   for (const uint32_t place : bad) bad_.push_back(first + place);
                   if (--parts_unchecked_ > 0 || !done_) return;
                   std::ranges::sort(bad_);
                   std::exchange(done_, {})(std::move(bad_));
                 }));
}

void BatchCheck::close(Records last, Callback<Places> done) {
  PLEDGER_CHECK(!done_);
  done_ = std::move(done);
  add(std::move(last));
}

}  // namespace pledger::validator
