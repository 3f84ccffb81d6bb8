#include "host/core/bulkhead.h"

#include "base/attempt.h"

namespace pledger::host {

void Bulkhead::contain(absl::FunctionRef<void()> work) {
  // Only the outermost call catches, or the rest of its task would go on from a half-made change.
  thread_local const Bulkhead* entered = nullptr;
  if (entered == this) return work();
  if (is_breached_) return;
  const Bulkhead* outer = std::exchange(entered, this);
  const Result<> ran = attempt(work);
  entered = outer;
  if (!ran && !is_breached_.exchange(true)) shared_.post(lifetime_.guard(on_breach_));
}

Task Bulkhead::contained(Task task) {
  return lifetime_.guard([this, task = std::move(task)]() mutable { contain([&] { task(); }); });
}

void ContainedWorkers::run(Task work) {
  shared_.run([&loop = loop_, work = std::move(work)]() mutable {
    bool has_ended = false;
    loop.contain([&] {
      work();
      has_ended = true;
    });
    // It still holds what it would have handed to the loop, which only the loop may destroy.
    if (!has_ended) loop.post([dropped = std::move(work)] {});
  });
}

}  // namespace pledger::host
