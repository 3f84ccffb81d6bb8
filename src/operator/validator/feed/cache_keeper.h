#pragma once

#include "base/alarm.h"
#include "store/row_cache.h"
#include "validator/commit/replay.h"

namespace pledger::validator {

using SharedCacheView = std::shared_ptr<const store::CacheView>;

// Keeps the cache of rows up with the ledger, on threads for which no commit waits. For the feed's
// loop.
class CacheKeeper {
 public:
  CacheKeeper(Context& context, Task on_new_view);

  void reset(std::shared_ptr<const store::Archive> archive, const store::SealedTree& head);
  void add(std::vector<SharedSealed> seals, ledger::SealNumber coded_through);

  const SharedCacheView& view() const { return view_; }

 private:
  struct Outcome;

  void work();
  void on_worked(Outcome outcome);

  Context& context_;
  Task on_new_view_;
  std::shared_ptr<store::RowCache> cache_;
  std::vector<SharedSealed> unnoted_;
  SharedCacheView view_;
  ledger::SealNumber coded_through_ = 0;
  bool is_working_ = false;
  bool has_failed_ = false;
  Instant disk_due_at_ = Instant::min();
  Alarm alarm_;
};

}  // namespace pledger::validator
