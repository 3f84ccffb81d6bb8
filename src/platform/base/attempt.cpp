#include "base/attempt.h"

#include <boost/core/demangle.hpp>
#include <typeinfo>

#include "base/check.h"

namespace pledger {
namespace {

// It is no std::exception, so that code which catches a library's errors lets it pass.
struct BrokenInvariant {};

thread_local bool is_within_attempt = false;

}  // namespace

void halt(const char* what, const char* file, int line) {
  std::fprintf(stderr, "broken invariant at %s:%d: %s\n", file, line, what);
  if (is_within_attempt) throw BrokenInvariant();
  std::abort();
}

Result<> attempt(absl::FunctionRef<void()> work) {
  const bool was_within = std::exchange(is_within_attempt, true);
  bool has_ended = false;
  try {
    work();
    has_ended = true;
  } catch (const BrokenInvariant&) {  // NOLINT(bugprone-empty-catch): `halt` has logged it.
  } catch (const std::exception& thrown) {
    // Its text may quote a private value.
    std::fprintf(stderr, "unexpected %s\n", boost::core::demangle(typeid(thrown).name()).c_str());
  }
  is_within_attempt = was_within;
  if (has_ended) return {};
  return fail("internal", "pledger made a mistake over this call; tell whoever runs it");
}

}  // namespace pledger
