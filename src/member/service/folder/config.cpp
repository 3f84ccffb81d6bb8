#include "service/folder/config.h"

namespace pledger::service {

config::Settings settings_of(Config& config) {
  using config::kRequired;
  return {
      {"listen", &config.listen, "Where clerks reach the page and the API, over HTTPS."},
      {"proxies", &config.proxies,
       "The IP addresses of proxies in front, which say by the PROXY protocol who each client is."},
      {"certificate", &config.certificate,
       "The certificate that clerks' browsers see, followed by its key.", kRequired},
      {"data", &config.data, "The folder for the seed and the store, both encrypted, and backups.",
       kRequired},
      {"passphrase_file", &config.passphrase_file,
       "Holds the passphrase that decrypts the seed. Keep it apart from the data and its backups."},
      // It keeps the passphrase off the disk. It is off by default, since it needs a KMS or an HSM.
      // Use it wherever there is one. See journal/wrapped-keys.md.
      {"passphrase_command", &config.passphrase_command,
       "In place of that file: a line for the shell that prints the passphrase, as from a KMS or "
       "an HSM."},
      // Backups keep the clerks, approvals and unanswered requests, which the seed cannot restore.
      // They are off by default, since no folder on this disk would outlive it. Set one for every
      // wallet in real use. See journal/scheduled-backups.md.
      {"backup_folder", &config.backups.folder,
       "An existing folder on another disk or machine, for scheduled backups. Empty makes none."},
      {"backup_interval_ms", &config.backups.interval, "The time from one backup to the next."},
      {"backups_kept", &config.backups.kept, "How many of the newest backups are kept there."},
      {"charter", &config.charter, "The ledger's charter, which names its validators' keys.",
       kRequired},
      {"relays", &config.relays, "The consortium's relays. The wallet fails over between them."},
      {"feed_relays", &config.feed_relays, "More relays, which serve only the feed."},
      {"validators", &config.validators,
       "Only without relays: each validator, in the charter's order. They then see who sends "
       "what."},
      {"relay_authority", &config.relay_authority, "The certificate that vouches for the relays."},
      {"relay_certificate", &config.relay_certificate,
       "The certificate by which the relays know this member, followed by its key."},
      // Light is off by default for the loss of privacy that its text names. See
      // journal/light-wallets.md and journal/privacy-of-light-wallets.md.
      {"feed", &config.feed,
       "\"full\", or \"light\" for a small exporter on a slow line. Light reads a twentieth as "
       "much, but a relay and a validator that collude could in time learn which banks it deals "
       "with."},
      {"provers", &config.provers,
       "The most proofs to make at once. 0 is one for each usable core."},
      // Each remote core adds a transaction a second. There are none by default, since a prover
      // sees the spending key. Add them once requests queue. See journal/remote-provers.md.
      {"remote_provers", &config.remote_provers,
       "The party's machines that run `pledger prover run`."},
      {"prover_key", &config.prover_key,
       "The key by which they know this wallet, from `pledger prover key`."},
      {"prover_certificates", &config.prover_certificates,
       "The certificates of their keys, in one file."},
      {"proving_ms", &config.proving_time, "The CPU time that the mock prover spends on a proof."},
      // It keeps the lead near the clerks and the provers. It is off, since each return costs a
      // takeover, and only the operator knows which machine that is. Set it on one member of a
      // group that spans regions. See journal/a-replicated-host.md.
      {"group_home", &config.is_home,
       "In a group: the lead returns to this member once it has been able to lead for a minute."}};
}

}  // namespace pledger::service
