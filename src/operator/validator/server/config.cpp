#include "validator/server/config.h"

namespace pledger::validator {

config::Settings settings_of(Config& config) {
  return {
      {"genesis", &config.genesis, "The ledger's genesis file, which lists its validators."},
      {"keys", &config.keys, "The folder that `pledger validator keys` made."},
      // With one, a copy of the folder cannot sign or read envelopes. There is none by default,
      // since a file on the same machine adds little. Use a KMS or an HSM. See
      // journal/wrapped-keys.md.
      {"passphrase_file", &config.passphrase.file,
       "Holds the passphrase of those keys, if they have one."},
      {"passphrase_command", &config.passphrase.command,
       "In place of that file: a line for the shell that prints the passphrase, as from a KMS or "
       "an HSM."},
      {"data", &config.data, "The folder for the ledger."},
      {"peer_listen", &config.peer_listen, "Where other validators connect."},
      {"client_listen", &config.client_listen, "HTTPS for relays, feed readers and monitoring."},
      {"peers", &config.peers,
       "Every founder's peer address, this one's too, in the order of the genesis. The ledger has "
       "those of validators that joined later.",
       config::kRequired},
      {"join", &config.join,
       "The validators' HTTPS addresses, in the order of `peers`, or just a few of them. One that "
       "is not in the genesis asks them who the "
       "validators are, when its disk is empty."},
      {"archives", &config.archives,
       "Each archive's address. A recovery takes the longest chain that any of them has, and "
       "history "
       "that the validators have lost is mended from them."},
      {"cores", &config.cores, "The cores to plan for. With 0, all that the process may use.",
       !config::kRequired, config::kMostThreads},
      {"validators_on_machine", &config.validators_on_machine,
       "Above 1 only in a test cluster. They then share the cores, and batch more slowly."},
      {"disk_reserve_mib", &config.disk_reserve_mib,
       "With less free space, new transactions get `busy`."},
      {"filter_memory_mib", &config.filter_memory_mib,
       "Memory for the nullifiers' filters. Beyond it, more and more lookups read the disk."},
      {"warm_memory_mib", &config.warm_memory_mib,
       "Memory that is taken at the start, so that a sudden load does not wait for it. At most an "
       "eighth of the machine's is taken."},
      {"whole_history_mib", &config.whole_history_mib,
       "Among 7 or more validators, seals older than so many MiB are coded. Keep it the same on "
       "all."},
      {"cached_rows", &config.cached_rows,
       "How many of the newest rows stay on the disk for light wallets after they are coded. Each "
       "takes 3.4 kB, and more than the default is of no use."},
  };
}

}  // namespace pledger::validator
