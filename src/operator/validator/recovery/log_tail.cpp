#include "validator/recovery/log_tail.h"

#include "net/event_loop.h"
#include "store/memory_file_system.h"
#include "validator/commit/replay.h"
#include "validator/recovery/recovery_act.h"

namespace pledger::validator {
namespace {

// Replay needs a node's rules, but none of its threads or peers.
struct NoWorld final : Transport, Workers {
  void send(ValidatorId, SharedBytes) override {}
  bool reaches(ValidatorId) const override { return false; }
  size_t queued_bytes(ValidatorId) const override { return 0; }
  void follow(const ledger::SharedSet&) override {}
  void run(Task) override {}
};

bool is_sound_body(const Context& context, const Body& body) {
  const auto admitted = context.rules.admitted_of(body);
  const ledger::LedgerId& ledger = context.rules.ledger();
  return admitted && !body.attestations.empty() &&
         (admitted->sums.empty() ||
          encode(admitted->sums) == encode(ledger::sums_of(ledger, admitted->records))) &&
         // Then replay itself passes over a false proof.
         (context.rules.everyone_verifies() ||
          are_proofs_sound(ledger, admitted->records, context.verifier));
}

}  // namespace

Result<bool> replay_log_tail(const Setup& setup, const proof::Verifier& verifier,
                             const std::shared_ptr<store::StoredLedger>& stored,
                             const ChosenLog& chosen) {
  const Testimony& log = chosen.log;
  net::EventLoop idle("draft");
  NoWorld none;
  store::MemoryFileSystem no_disk;
  Context context(
      setup, {{idle, idle, none, none, none, none, none, none, none}, none, no_disk, verifier});
  std::map<BodyId, SharedBody> bodies;
  for (const auto& [id, body] : log.bodies) {
    if (id == id_of(context.rules.hash_of(body->batch), body->attestations)) bodies[id] = body;
  }

  ledger::Ledger& ledger = stored->ledger();
  order::Point last = point_of(ledger.head());
  PLEDGER_CHECK(log.passes_through(last));
  PLEDGER_TRY(check_entries(context, ledger, chosen));
  const order::Index sealed = last.index;
  std::vector<CommittedEntry> entries;
  uint64_t ordered_ms = 0;  // The date of the last entry with requests.
  for (const order::Entry& entry : log.entries_from(last.index + 1)) {
    const std::vector<BodyId> ids = bodies_of(command_of(entry.payload));
    if (!std::ranges::all_of(ids, [&](const BodyId& id) { return bodies.contains(id); }))
      return fail(kLogIsNotWhole, "a batch is missing");
    const auto is_sound = [&](const BodyId& id) { return is_sound_body(context, *bodies[id]); };
    if (const auto unsound = std::ranges::find_if_not(ids, is_sound); unsound != ids.end()) {
      if (!chosen.is_drafters_through(sealed, last.index + 1))
        PLEDGER_TRY(check_signers(context, {*unsound, bodies[*unsound]}, chosen.witness));
      break;
    }
    last = {last.index + 1, entry.term};
    if (!ids.empty()) ordered_ms = date_of(command_of(entry.payload));
    entries.push_back(entry_to_replay(
        last, entry.payload, [&](const BodyId& id) { return CommittedBody{id, bodies[id]}; }));
  }
  PLEDGER_TRY(Replay::apply_now(context, stored, std::move(entries)));
  // A leader orders nothing in the last millisecond of a period, so this date ends none.
  const ledger::SealHeader& head = ledger.head();
  const uint64_t time_ms =
      ledger.end() > head.end ? std::max(ordered_ms, head.unix_time_ms + 1) : head.unix_time_ms;
  if (auto rest = ledger.seal({last.index + 1, last.term}, time_ms)) {
    PLEDGER_TRY(stored->hold(std::make_shared<const ledger::SealFiles>(std::move(rest->files))));
  }
  return last == log.last();
}

}  // namespace pledger::validator
