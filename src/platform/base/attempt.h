// Turns a mistake of ours into an error, where the process has others to serve.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/result.h"

namespace pledger {

// Runs `work`. If that throws or breaks an invariant, it logs the kind of mistake and fails with
// `internal`. Whatever `work` was changing is then half changed, and must be thrown away.
Result<> attempt(absl::FunctionRef<void()> work);

// The same for work that gives a value.
template <class Work, class Value = std::invoke_result_t<Work>>
Result<Value> attempt_to_get(Work&& work) {
  std::optional<Value> value;
  PLEDGER_TRY(attempt([&] { value.emplace(work()); }));
  return Result<Value>(tl::in_place, std::move(*value));
}

// And for work that has errors of its own.
template <class Work>
std::invoke_result_t<Work> attempt_to_answer(Work&& work) {
  return attempt_to_get(work).and_then([](auto answer) { return answer; });
}

}  // namespace pledger
