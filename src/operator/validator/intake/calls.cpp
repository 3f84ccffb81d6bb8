#include "validator/intake/calls.h"

#include <cmath>

#include "fanout/known_updates.h"
#include "protocol/envelope.h"
#include "protocol/site_headers.h"

namespace pledger::validator {
namespace {

using protocol::Answer;

// A validator that wallets have avoided for this long no longer knows how slow it is.
constexpr Duration kWaitIsKnownFor = std::chrono::seconds(2);
// An earlier wait counts half after about this long, however many records come meanwhile.
constexpr Duration kWaitFades = std::chrono::milliseconds(250);
constexpr double kWeightOfOneRecord = 1.0 / 32;

// What can be made of a call with no state and little work.
struct Malformed {};
using Checked = std::variant<Malformed, protocol::Confirm, Submission, ledger::Act>;

Checked check_shape(const ledger::LedgerId& ledger, Result<protocol::Call> call) {
  if (!call) return Malformed{};
  if (const auto* confirm = std::get_if<protocol::Confirm>(&*call)) return *confirm;
  auto& record = std::get<ledger::Record>(*call);
  if (auto* act = std::get_if<ledger::Act>(&record)) {
    return encoded_size(*act) > ledger::kMaxActBytes ? Malformed{} : Checked(std::move(*act));
  }
  auto submission = submission_of(ledger, std::move(record));
  return submission ? Checked(std::move(*submission)) : Malformed{};
}

net::HttpReply marked_as_fault(net::HttpReply reply) {
  reply.headers.emplace_back(protocol::kFaultHeader, "1");
  return reply;
}

void serve_fetch(FeedServer& feed, const protocol::Fetch& fetch, Instant now,
                 const crypto::Key& key, HttpRespond respond) {
  auto send = [respond = std::move(respond)](Bytes envelope) mutable {
    respond({200, {}, {net::share(std::move(envelope))}});
  };
  if (fetch.kind == protocol::Fetch::Kind::block) {
    return feed.fetch(ledger::SealBlock{fetch.position}, now,
                      [key, send = std::move(send)](const protocol::BlockHeaders& block) mutable {
                        send(encrypt_block(key, block));
                      });
  }
  feed.fetch(fetch, now,
             [key, kind = fetch.kind, send = std::move(send)](const auto& fetched) mutable {
               send(encrypt_fetched(key, kind, fetched));
             });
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

void Calls::note_load(const Replica& replica) {
  const ProofChecks& checks = replica.proof_checks();
  const double of_links = replica.use_of_links().value_or(0);
  pace_.on_call(context_.now(), {std::max(checks.share_in_use(), of_links), checks.backlog()});
  pace_for_near_.on_call(context_.now(),
                         {std::max(checks.share_in_use() * share_of_near_, of_links),
                          std::chrono::round<Duration>(checks.backlog() * share_of_near_)});
  context_.metrics.pace_seconds.Set(pace_.pace() / std::chrono::duration<double>(1));
}

Respond Calls::encrypting_replies(const crypto::Key& key, bool is_transaction, bool is_from_afar,
                                  HttpRespond respond) {
  return [this, key, is_transaction, is_from_afar, arrived = context_.now(),
          respond = std::move(respond)](Outcome outcome) mutable {
    const Duration held = context_.now() - arrived;
    if (outcome.answer == Answer::judged && outcome.source == Outcome::Source::ordering) {
      on_judged(held);
      pace_.on_judged();
      if (!is_from_afar) pace_for_near_.on_judged();
      share_of_near_ = std::lerp(share_of_near_, is_from_afar ? 0.0 : 1.0, kWeightOfOneRecord);
    }
    if (is_transaction && outcome.answer == Answer::busy) {
      pace_.on_refused();
      if (!is_from_afar) pace_for_near_.on_refused();
    }
    protocol::Reply reply{.answer = outcome.answer,
                          .receipt = outcome.receipt,
                          .held_us = static_cast<uint32_t>(held.count()),
                          .usual_wait_us = static_cast<uint32_t>(usual_wait().count())};
    bool are_links_full = false;
    if (const Replica* replica = supervisor_.replica()) {
      const NamedSeal seal = replica->cross_checked_seal();
      reply.seal = seal.number;
      reply.seal_hash = seal.hash;
      reply.state_seal = replica->head().state_seal;
      are_links_full = replica->use_of_links().has_value();
    }
    context_.metrics.count(outcome.answer);
    net::HttpReply http{200, {}, {net::share(protocol::encrypt_reply(key, reply))}};
    if (const Duration pace = (is_from_afar ? pace_ : pace_for_near_).pace(); pace > Duration{}) {
      http.headers.emplace_back(protocol::kPaceHeader, protocol::encrypt_pace(key, pace));
    }
    if (are_links_full)
      http.headers.emplace_back(protocol::kLinksFullHeader, protocol::encrypt_links_full(key));
    respond(outcome.answer == Answer::invalid ? marked_as_fault(std::move(http)) : std::move(http));
  };
}

void Calls::serve(const net::HttpRequest& request, HttpRespond respond) {
  const Bytes& envelope = request.body;
  if (envelope.size() > protocol::kMaxEnvelopeBytes) {
    return respond(net::error_reply(413, "too_large", "the envelope is larger than any call"));
  }
  const ledger::LedgerId& ledger = context_.rules.ledger();
  auto opened = protocol::open_call(ledger, context_.setup.secrets.envelope, envelope);
  if (!opened) {
    return respond(
        marked_as_fault(net::error_reply(400, opened.error().code, opened.error().message)));
  }
  if (const auto* fetch = opened->call ? std::get_if<protocol::Fetch>(&*opened->call) : nullptr) {
    return serve_fetch(feed_, *fetch, context_.now(), opened->reply_key, std::move(respond));
  }
  context_.threads.loop.post(
      [this, call = check_shape(ledger, std::move(opened->call)), key = opened->reply_key,
       is_from_afar = net::find_header(request.headers, protocol::kFromAfarHeader).has_value(),
       updates = fanout::updates_known_to_sender(request), respond = std::move(respond)]() mutable {
        Replica* replica = supervisor_.replica();
        if (replica != nullptr && replica->head().validators->set->version() < updates) {
          return respond(fanout::lacks_update_reply());
        }
        Respond answer = encrypting_replies(key, std::holds_alternative<Submission>(call),
                                            is_from_afar, std::move(respond));
        if (replica != nullptr) note_load(*replica);
        if (std::holds_alternative<Malformed>(call)) return answer({Answer::invalid});
        if (replica == nullptr) return answer({Answer::unavailable});
        if (auto* submission = std::get_if<Submission>(&call)) {
          submission->is_from_afar = is_from_afar;
          return replica->submit(std::move(*submission), std::move(answer));
        }
        if (auto* act = std::get_if<ledger::Act>(&call)) {
          return replica->submit(std::move(*act), std::move(answer));
        }
        replica->confirm(std::get<protocol::Confirm>(call), std::move(answer));
      });
}

}  // namespace pledger::validator
