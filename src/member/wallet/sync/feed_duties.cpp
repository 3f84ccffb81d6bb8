#include "wallet/sync/feed_duties.h"

#include "ledger/system_fields.h"

namespace pledger::wallet {

Result<> learn_from_seal(Client& client, const SealView& seal) {
  PLEDGER_TRY(client.validators().learn(seal.fields));
  if (is_known(ledger::format_of(seal.fields))) return {};
  return fail(ledger::kNeedsUpgrade, "the ledger has a newer format; install the newest release");
}

void look_for_recovery(Client& client, const ledger::SealHeader& last_read,
                       const protocol::Reply& reply, Instant now) {
  if (reply.receipt.position < ledger::first_position_after(last_read.end, 0, 0)) return;
  FeedSources& sources = client.feed_sources();
  client.validators().ask(sources.transport(),
                          sources.of_lane(client.counts().calls % FeedSources::kLanes), now);
}

}  // namespace pledger::wallet
