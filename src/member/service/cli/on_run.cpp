#include "service/cli/on_run.h"

#include <fmt/format.h>

namespace pledger::cli {

void on_run(CLI::App& verb, std::function<Result<>()> action) {
  verb.callback([action = std::move(action)] {
    if (const Result<> done = action(); !done) {
      std::fflush(stdout);
      fmt::print(stderr, "pledger: {}\n", done.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace pledger::cli
