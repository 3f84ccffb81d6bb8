#include "wallet/link/client.h"

#include "crypto/random.h"
#include "protocol/envelope.h"

namespace pledger::wallet {
namespace {

using protocol::Answer;

// Longer than a validator holds a call before it answers `unknown`.
constexpr Duration kCopyTimeout = std::chrono::seconds(4);

CallKind kind_of(const protocol::Call& call) {
  return std::holds_alternative<protocol::Confirm>(call) ? CallKind::confirm : CallKind::record;
}

bool is_final(CallKind kind, Answer answer) {
  if (kind == CallKind::confirm) return answer == Answer::confirmed;
  return answer == Answer::judged || answer == Answer::invalid;
}

// Only a sealed reply counts: a relay could make up anything else.
std::optional<protocol::Reply> reply_in(const Response& response, const crypto::Key& reply_key) {
  if (response.status != Response::kOk) return std::nullopt;
  const auto reply = protocol::open_reply(reply_key, response.body);
  return reply ? std::optional(*reply) : std::nullopt;
}

}  // namespace

std::shared_ptr<const Client::Validators> Client::Validators::of(const ledger::Charter& charter) {
  auto validators = std::make_shared<Validators>(Validators{.ledger = ledger::id_of(charter)});
  for (const auto& validator : charter.validators) validators->keys.push_back(validator.envelope);
  return validators;
}

Client::Client(Loop& loop, Transport& transport, std::shared_ptr<const Validators> validators)
    : loop_(loop),
      transport_(transport),
      validators_(std::move(validators)),
      roster_(validators_->keys.size()),
      route_(crypto::random_below(transport.routes())) {}

Client::CallId Client::submit(ledger::Record record, Done done) {
  return begin(std::move(record), std::move(done));
}

Client::CallId Client::confirm(Done done) { return begin(protocol::Confirm{}, std::move(done)); }

void Client::cancel(CallId call) { calls_.erase(call); }

bool Client::overloaded() const { return pace_.overloaded(loop_.now()); }

Duration Client::longest_wait() const {
  return calls_.empty() ? Duration{} : loop_.now() - calls_.begin()->second.began;
}

Client::CallId Client::begin(protocol::Call call, Done done) {
  const CallId id = ++counts_.calls;
  OpenCall& open = calls_[id];
  open = {.call = std::move(call), .done = std::move(done), .began = loop_.now(), .route = route_};
  send_copy(id, open);
  return id;
}

void Client::send_copy(CallId id, OpenCall& open) {
  const Instant now = loop_.now();
  const CallKind kind = kind_of(open.call);
  const bool explores = kind == CallKind::confirm && open.copies == 0;
  const uint32_t validator =
      explores ? roster_.explore(now) : roster_.choose(now, open.waiting_on, now - open.began);
  // Silence may be the relay's as well as the validator's, so each copy changes both.
  const uint32_t route = (open.route + open.copies++) % transport_.routes();
  ++counts_.envelopes;
  if (!open.waiting_on.empty()) ++counts_.hedges;
  open.waiting_on.push_back(validator);

  auto sealed = protocol::seal_call(validators_->ledger, validators_->keys[validator], open.call);
  const Copy copy{id, kind, validator, route, now, sealed.reply_key};
  transport_.post(
      route, validator, std::move(sealed.envelope), kCopyTimeout,
      lifetime_.guard([this, copy](const Response& response) { on_response(copy, response); }));

  const bool searching = kind == CallKind::confirm && !roster_.trusts_any(now);
  send_after(id, open,
             searching ? pace_.search_delay(now, now - open.began)
                       : pace_.hedge_delay(kind, now, open.waiting_on.size()));
}

void Client::send_after(CallId id, OpenCall& open, Duration delay) {
  loop_.after(delay, lifetime_.guard([this, id, timer = ++open.timer] {
    const auto call = calls_.find(id);
    if (call != calls_.end() && call->second.timer == timer) send_copy(id, call->second);
  }));
}

void Client::on_response(const Copy& copy, const Response& response) {
  const auto reply = reply_in(response, copy.reply_key);
  if (reply) {
    route_ = copy.route;
    if (observer_) observer_(*reply);
  }
  if (reply && is_final(copy.kind, reply->answer)) {
    on_answer(copy, *reply);
  } else {
    on_setback(copy,
               reply ? reply->answer == Answer::busy : response.status == Response::kTooManyCalls);
  }
}

void Client::on_answer(const Copy& copy, const protocol::Reply& reply) {
  const Instant now = loop_.now();
  auto call = calls_.extract(copy.call);
  // A late copy of a record may have found it committed already, so its time says nothing.
  if (call || copy.kind == CallKind::confirm) pace_.on_answer(copy.kind, now, now - copy.sent);
  if (copy.kind == CallKind::confirm) roster_.on_confirm(copy.validator, now, now - copy.sent);
  if (!call) return;
  for (const uint32_t earlier : call.mapped().waiting_on) {
    if (earlier == copy.validator) break;
    roster_.on_setback(earlier, now);
  }
  roster_.on_answer(copy.validator, now);
  call.mapped().done(reply);
}

void Client::on_setback(const Copy& copy, bool busy) {
  const Instant now = loop_.now();
  roster_.on_setback(copy.validator, now);
  if (busy) {
    ++counts_.busy;
    pace_.on_busy(now);
  }
  const auto call = calls_.find(copy.call);
  if (call == calls_.end()) return;
  OpenCall& open = call->second;
  const bool was_newest = open.waiting_on.back() == copy.validator;
  open.waiting_on.erase(std::ranges::find(open.waiting_on, copy.validator));
  if (!was_newest) return;  // A later copy has already taken its place.
  send_after(copy.call, open,
             busy ? Pace::busy_delay(++open.busy_answers)
                  : Pace::retry_delay(++open.setbacks, now - open.began));
}

}  // namespace pledger::wallet
