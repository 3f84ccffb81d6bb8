#include "cli/seed_calls.h"

#include "cli/member_files.h"
#include "service/clerks/clerk.h"

namespace pledger::cli {

void on_call_by_clerk_or_seed(CLI::App& verb, std::function<Result<>(const Caller&)> action) {
  auto file = std::make_shared<std::string>();
  verb.add_option("--seed-file", *file, "Holds the party's seed, which stands in for the token");
  on_call(verb, [file, action = std::move(action)](Caller caller) -> Result<> {
    if (!file->empty()) {
      const auto seed = read_seed(*file);
      PLEDGER_TRY(seed);
      caller.api.use_token(service::token_of(*seed));
    }
    return action(caller);
  });
}

}  // namespace pledger::cli
