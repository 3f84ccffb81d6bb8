#include "validator/server/config.h"

namespace pledger::validator {

config::Settings settings_of(Config& config) {
  return {
      {"genesis", &config.genesis, "The ledger's genesis file, which lists its validators."},
      {"keys", &config.keys, "The folder that `pledger validator keys` made."},
      {"data", &config.data, "The folder for the ledger."},
      {"peer_listen", &config.peer_listen, "Where other validators connect."},
      {"client_listen", &config.client_listen, "HTTPS for relays, feed readers and monitoring."},
      {"peers", &config.peers,
       "Every validator's peer address, this one's too, in the order of the genesis.",
       config::kRequired},
      {"cores", &config.cores,
       "The cores to plan for. With 0, the machine's, shared among the peers on this host."},
      {"disk_reserve_mib", &config.disk_reserve_mib,
       "With less free space, new transactions get `busy`."},
  };
}

}  // namespace pledger::validator
