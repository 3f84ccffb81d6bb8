#include "validator/intake/calls.h"

#include "crypto/hash.h"
#include "protocol/envelope.h"

namespace pledger::validator {
namespace {

using protocol::Answer;

// A validator that wallets have avoided for this long no longer knows how slow it is.
constexpr Duration kWaitIsKnownFor = std::chrono::seconds(2);
// An earlier wait counts half after about this long, however many records come meanwhile.
constexpr Duration kWaitFades = std::chrono::milliseconds(250);

Result<Submission> submission_of(const ledger::LedgerId& ledger, ledger::Record record) {
  auto prepared = ledger::prepare(ledger, std::move(record));
  PLEDGER_TRY(prepared);
  const auto key = crypto::hash<SubmissionKey>("pledger.submission", prepared->record);
  const size_t bytes = encoded_size(prepared->record);
  return Submission{key, std::move(prepared->record), bytes};
}

}  // namespace

Duration Calls::usual_wait() const {
  return context_.now() - last_judged_ < kWaitIsKnownFor ? usual_wait_ : Duration{};
}

void Calls::on_judged(Duration held) {
  const Duration usual = usual_wait();
  const Duration gap = context_.now() - std::exchange(last_judged_, context_.now());
  usual_wait_ = usual == Duration{}
                    ? held
                    : usual + (held - usual) * gap.count() / (gap + kWaitFades).count();
}

Respond Calls::sealing_replies(const crypto::Key& key, HttpRespond respond) {
  return
      [this, key, arrived = context_.now(), respond = std::move(respond)](Outcome outcome) mutable {
        const Duration held = context_.now() - arrived;
        if (outcome.answer == Answer::judged) on_judged(held);
        protocol::Reply reply{.answer = outcome.answer,
                              .receipt = outcome.receipt,
                              .held_us = static_cast<uint32_t>(held.count()),
                              .usual_wait_us = static_cast<uint32_t>(usual_wait().count())};
        if (const Replica* replica = supervisor_.replica()) {
          const NamedSeal seal = replica->cross_checked_seal();
          reply.seal = seal.number;
          reply.seal_hash = seal.hash;
        }
        context_.metrics.count(outcome.answer);
        respond({200,
                 {{"Content-Type", "application/octet-stream"}},
                 {net::share(protocol::seal_reply(key, reply))}});
      };
}

void Calls::serve(ByteView envelope, HttpRespond respond) {
  if (envelope.size() > protocol::kMaxEnvelopeBytes) {
    return respond(net::error_reply(413, "too_large", "the envelope is larger than any call"));
  }
  const ledger::LedgerId& ledger = context_.rules.ledger();
  auto opened = protocol::open_call(ledger, context_.setup.secrets.envelope, envelope);
  if (!opened) return respond(net::error_reply(400, opened.error().code, opened.error().message));

  auto* record = opened->call ? std::get_if<ledger::Record>(&*opened->call) : nullptr;
  std::optional<Submission> submission;
  bool is_valid = opened->call.has_value();
  if (record != nullptr) {
    auto checked = submission_of(ledger, std::move(*record));
    is_valid = checked.has_value();
    if (checked) submission = std::move(*checked);
  }
  const auto* asked = opened->call ? std::get_if<protocol::Confirm>(&*opened->call) : nullptr;
  const protocol::Confirm confirm = asked != nullptr ? *asked : protocol::Confirm{};
  context_.threads.loop.post([this, is_valid, confirm, submission = std::move(submission),
                              key = opened->reply_key, respond = std::move(respond)]() mutable {
    Respond answer = sealing_replies(key, std::move(respond));
    Replica* replica = supervisor_.replica();
    if (!is_valid) return answer({Answer::invalid});
    if (replica == nullptr) return answer({Answer::unavailable});
    submission ? replica->submit(std::move(*submission), std::move(answer))
               : replica->confirm(confirm, std::move(answer));
  });
}

}  // namespace pledger::validator
