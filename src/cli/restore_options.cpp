#include "cli/restore_options.h"

#include <fmt/format.h>

#include "service/check.h"

namespace pledger::cli {

service::Repair RestoreOptions::occasion(const service::Config& config) const {
  service::Repair repair{.is_restore = is_restore || is_beside};
  if (is_beside) repair.new_copy = is_unsaid ? wallet::CopyId::unsaid : wallet::random_copy_id();
  if (const auto end = service::ask_ledgers_end(config)) {
    repair.issued_at = *end;
  } else {
    fmt::print(stderr,
               "warning: the ledger could not be asked to date the new credentials: {}\n"
               "If the wallet refuses them once it has caught up, run `pledger wallet reset-admin` "
               "then.\n",
               end.error().message);
  }
  return repair;
}

}  // namespace pledger::cli
