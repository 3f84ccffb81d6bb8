#include "archive/config.h"

namespace pledger::archive {

config::Settings settings_of(Config& config) {
  config::Settings settings{
      {"genesis", &config.genesis, "The ledger's genesis file."},
      {"validators", &config.validators,
       "Each founder's HTTPS address, in the charter's order, as \"HOST:PORT\". Those who joined "
       "later are found through these, and may be listed after them.",
       config::kRequired},
      {"archives", &config.archives,
       "Other archives, which it asks for seals that no validator can give."},
      {"data", &config.data,
       "A folder for the ledger's nullifiers and state. It can make them again from the objects."},
      {"listen", &config.listen,
       "HTTPS for validators, recoveries and audits. It serves anyone who can reach it."},
      {"metrics_listen", &config.metrics_listen,
       "Serves /livez, /readyz and /metrics over plain HTTP, to anyone who can reach it."},
      {"check_mib_per_second", &config.check_mib_per_second,
       "How fast it reads its objects back, which it begins once a day. With 0 it mends only what "
       "a "
       "reader finds lost."}};
  std::ranges::copy(settings_of(config.storage), std::back_inserter(settings));
  return settings;
}

}  // namespace pledger::archive
