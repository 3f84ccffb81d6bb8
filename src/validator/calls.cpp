#include "validator/calls.h"

#include "crypto/hash.h"
#include "protocol/envelope.h"

namespace pledger::validator {
namespace {

using protocol::Answer;

Result<Submission> submission_of(const ledger::LedgerId& ledger, ledger::Record record) {
  auto prepared = ledger::prepare(ledger, std::move(record));
  PLEDGER_TRY(prepared);
  const auto key = crypto::hash<SubmissionKey>("pledger.submission", prepared->record);
  const size_t bytes = encoded_size(prepared->record);
  return Submission{key, std::move(prepared->record), bytes};
}

// For the node's loop.
Respond sealing_replies(Context& context, const Supervisor& supervisor, const crypto::Key& key,
                        HttpRespond respond) {
  return [&context, &supervisor, key, respond = std::move(respond)](Outcome outcome) mutable {
    protocol::Reply reply{outcome.answer, outcome.receipt};
    if (const Replica* replica = supervisor.replica()) {
      reply.seal = replica->head().seal.number;
      reply.seal_hash = replica->head().seal_hash;
    }
    context.metrics.count(outcome.answer);
    respond({200,
             {{"Content-Type", "application/octet-stream"}},
             {net::share(protocol::seal_reply(key, reply))}});
  };
}

}  // namespace

void serve_call(Context& context, const Supervisor& supervisor, ByteView envelope,
                HttpRespond respond) {
  if (envelope.size() > protocol::kMaxEnvelopeBytes) {
    return respond(net::error_reply(413, "too_large", "the envelope is larger than any call"));
  }
  const ledger::LedgerId& ledger = context.rules.ledger();
  auto opened = protocol::open_call(ledger, context.setup.secrets.envelope, envelope);
  if (!opened) return respond(net::error_reply(400, opened.error().code, opened.error().message));

  auto* record = opened->call ? std::get_if<ledger::Record>(&*opened->call) : nullptr;
  std::optional<Submission> submission;
  bool is_valid = opened->call.has_value();
  if (record != nullptr) {
    auto checked = submission_of(ledger, std::move(*record));
    is_valid = checked.has_value();
    if (checked) submission = std::move(*checked);
  }
  context.threads.loop.post([&supervisor, is_valid, submission = std::move(submission),
                             answer = sealing_replies(context, supervisor, opened->reply_key,
                                                      std::move(respond))]() mutable {
    Replica* replica = supervisor.replica();
    if (!is_valid) return answer({Answer::invalid});
    if (replica == nullptr) return answer({Answer::unavailable});
    submission ? replica->submit(std::move(*submission), std::move(answer))
               : replica->confirm(std::move(answer));
  });
}

}  // namespace pledger::validator
