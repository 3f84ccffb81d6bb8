// `pledger wallet pledge`.
#include "contracts/list.h"
#include "service/cli/request_verbs.h"

void pledger::pledge::add_verbs(CLI::App& app) {
  cli::add_entry(*app.get_subcommand("wallet"), "pledge", "Pledge an invoice to one bank only",
                 true);
}
