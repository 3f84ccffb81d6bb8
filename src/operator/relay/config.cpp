#include "relay/config.h"

#include "base/files.h"
#include "discovery/discovery.h"

namespace pledger::relay {

config::Settings settings_of(Config& config) {
  using config::kRequired;
  return {
      {"listen", &config.listen, "Where members' wallets connect, over TLS."},
      {"metrics_listen", &config.metrics_listen,
       "Serves /livez, /readyz and /metrics over plain HTTP, to anyone who can reach it."},
      {"certificate", &config.certificate,
       "The certificate that wallets see, followed by its key. It must name this relay's host.",
       kRequired},
      {"member_authority", &config.member_authority,
       "The certificate of the authority that issues members' certificates.", kRequired},
      {"charter", &config.charter, "The ledger's charter, which vouches for each validator.",
       kRequired},
      {"validators", &config.validators,
       "Each founder's HTTPS address, in the charter's order, as \"HOST:PORT\". Those who joined "
       "later are found through these, and may be listed after them.",
       kRequired},
      {"scratch", &config.scratch, "A folder in which the relay notes who the validators are."},
      {"calls_per_second", &config.calls_per_second,
       "The most that one member may send to validators. More get status 429. A wallet sends about "
       "one for each of its cores, and may fetch as many rows besides."},
      {"feed_mib_per_second", &config.feed_mib_per_second,
       "The most that one member may read of the feed, as it does in a restore."},
      {"hosts", &config.hosts, "Names of the certificates of hosts, which call for many members."},
      {"members_in_a_host", &config.members_in_a_host,
       "Each of those may send and read as much as this many members."},
      // A cap keeps the link's queue empty. It is off by default, since only the operator knows the
      // link's rate. Set it wherever the feed can fill the link. See journal/feed-on-full-links.md.
      {"feed_mbit", &config.feed_mbit,
       "The most megabits of feed that it sends in a second. Set it a little below the link's "
       "rate, so that calls never wait behind the feed. With 0 it follows the demand."},
      // With this, no call waits behind seals, and an operator with a validator can run the relay.
      // It is off by default, since a small consortium's two relays must take calls. Turn it on
      // once other relays take those. See journal/feed-on-full-links.md.
      {"feed_only", &config.feed_only,
       "Refuse calls. Wallets then list this relay under `feed_relays`."},
      {"barred", &config.barred,
       "Names of certificates to refuse, such as a stolen one's. Issue its successor under a new "
       "name."},
      {"threads", &config.threads,
       "How many threads send the feed. A third as many more take calls. 0 is one for each core.",
       !config::kRequired, config::kMostThreads}};
}

Result<ledger::SharedSet> load_validators(const Config& config) {
  const auto charter = read_file(config.charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  PLEDGER_TRY(discovery::check_count(*charter, config.validators));
  return discovery::load_set(*charter, config.scratch / kSetFile);
}

}  // namespace pledger::relay
