#include "sim/stragglers.h"

#include "crypto/random.h"
#include "ledger/sample.h"
#include "sim/old_format.h"

namespace pledger::sim {
namespace {

// A transaction of format 2 under the same root, from before the switch. It is nobody's.
ledger::Statement in_new_format(const ledger::Statement& old) {
  ledger::Statement statement =
      ledger::sample::transaction(0, old.anchor, {}, ledger::Format::v2).statement;
  statement.contract = old.contract;
  return statement;
}

}  // namespace

Stragglers::Stragglers(World& world, Relays& relays, CallCheck& calls, Duration span)
    : world_(world),
      calls_(calls),
      span_(span),
      process_(world.start_process("late")),
      transport_(relays.connect(process_)),
      client_(process_, *transport_,
              wallet::Client::Validators::of(world.founding.genesis->charter)) {
  calls.on_commit = std::bind_front(&Stragglers::copy_sometimes, this);
  // Most race the switch, which the first leader makes. Each comes again later.
  for (const OldRequest& old : world.founding.old_requests) {
    send_after(world.dice.up_to(world.dice.any_of<Duration>({100ms, 600ms})), old.transaction);
    send_after(world.dice.up_to(span), old.transaction);
  }
  if (!world.founding.old_requests.empty()) {
    const ledger::Statement& old = world.founding.old_requests.front().transaction.statement;
    send_after(world.dice.up_to(span), with_proof(world.founding.id, in_new_format(old)));
  }
}

// The copy has the same requests and root but other notes, so only its request keys can stop it.
// No wallet knows its tags, so that if it commits the final check reports that, and no wallet stops
// first.
void Stragglers::copy_sometimes(const ledger::Statement& committed) {
  if (committed.format == ledger::Format::v1 || !world_.dice.one_in(8)) return;
  ledger::Statement copy = committed;
  std::ranges::generate(copy.nullifiers, crypto::random<ledger::Nullifier>);
  copy.delivery.own_tag = {};
  copy.delivery.peer_tag = crypto::random<ledger::Tag>();
  const ledger::Transaction transaction = with_proof(world_.founding.id, copy);
  if (world_.dice.one_in(2)) return send_after(world_.dice.up_to(span_), transaction);
  send_at_seal(copy.anchor.seal + ledger::kWindowSeals - 1, transaction);
}

void Stragglers::send_at_seal(ledger::SealNumber number, const ledger::Transaction& transaction) {
  if (calls_.newest_seal() >= number) return send_after({}, transaction);
  if (!world_.is_calm) process_.after(100ms, [=, this] { send_at_seal(number, transaction); });
}

void Stragglers::send_after(Duration delay, const ledger::Transaction& transaction) {
  process_.after(delay, [this, transaction] {
    if (world_.is_calm) return;
    ++unanswered_;
    client_.submit(transaction, [this](const protocol::Reply&) { --unanswered_; });
  });
}

}  // namespace pledger::sim
