#include "wallet/link/client.h"

#include "crypto/random.h"
#include "protocol/envelope.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;
using protocol::Answer;

// Longer than a validator holds a call before it answers `unknown`.
constexpr Duration kCopyTimeout =
    4s;  // The answers to other calls may soon show that a copy is overdue after all.
constexpr Duration kSecondLook = 250ms;

// With no more records out than this, the loop has time to seal, and a hand-over only adds a wait.
constexpr size_t kMostSealedOnLoop = 8;

// A hedge has a proof verified twice, so there are few.
constexpr Budget::Terms kHedges{.for_each_answer = 0.1, .most = 64, .interval = 2s, .allowance = 3};
// Enough to get past half of the validators refusing, or to probe through an election. When
// nothing is answered, a wallet sends four calls a second however many it has.
constexpr Budget::Terms kRetries{
    .for_each_answer = 2, .most = 64, .interval = 250ms, .allowance = 24};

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
  for (const auto& validator : charter.validators) {
    validators->keys.push_back(validator.envelope);
    validators->signers.push_back(validator.signer);
  }
  return validators;
}

Client::Client(Loop& loop, Transport& transport, std::shared_ptr<const Validators> validators,
               Workers* workers)
    : loop_(loop),
      transport_(transport),
      workers_(workers),
      validators_(std::move(validators)),
      roster_(validators_->keys.size()),
      hedges_(kHedges, loop.now()),
      retries_(kRetries, loop.now()),
      route_(crypto::random_below(transport.routes())) {}

Client::CallId Client::submit(ledger::Record record, Done done) {
  const CallId id = begin(std::move(record), std::move(done));
  unsent_.push_back(id);
  send_unsent();
  return id;
}

Client::CallId Client::confirm(Done done) {
  const CallId id = begin(protocol::Confirm{}, std::move(done));
  send_copy(id, calls_.at(id));
  return id;
}

void Client::cancel(CallId call) {
  end(call);
  send_unsent();
}

bool Client::overloaded() const { return pace_.overloaded(loop_.now()) || !unsent_.empty(); }

Duration Client::longest_wait() const {
  return calls_.empty() ? Duration{} : loop_.now() - calls_.begin()->second.began;
}

Client::CallId Client::begin(protocol::Call call, Done done) {
  const CallId id = ++counts_.calls;
  calls_[id] = {.call = std::make_shared<protocol::Call>(std::move(call)),
                .done = std::move(done),
                .began = loop_.now()};
  return id;
}

std::optional<Client::OpenCall> Client::end(CallId id) {
  auto call = calls_.extract(id);
  if (!call) return std::nullopt;
  if (call.mapped().copies > 0 && kind_of(*call.mapped().call) == CallKind::record) window_.leave();
  return std::move(call.mapped());
}

void Client::send_unsent() {
  for (; !unsent_.empty() && window_.has_room(); unsent_.pop_front()) {
    const auto call = calls_.find(unsent_.front());
    if (call == calls_.end()) continue;
    window_.enter();
    send_copy(call->first, call->second);
  }
}

void Client::send_again(CallId id, OpenCall& open) {
  const Duration until_lost = open.last_sent + pace_.lost_after(loop_.now()) - loop_.now();
  if (kind_of(*open.call) == CallKind::record && !open.waiting_on.empty() && until_lost > 0s) {
    const bool may_hedge = !window_.was_cut_lately(loop_.now()) && hedges_.spend(loop_.now());
    return may_hedge ? send_copy(id, open)
                     : send_after(id, open, std::min(until_lost, kSecondLook));
  }
  overdue_.emplace_back(id, open.timer);
  send_overdue();
}

void Client::send_overdue() {
  for (; !overdue_.empty(); overdue_.pop_front()) {
    const auto [id, timer] = overdue_.front();
    const auto call = calls_.find(id);
    if (call == calls_.end() || call->second.timer != timer) continue;
    if (!retries_.spend(loop_.now())) break;
    send_copy(id, call->second);
  }
  if (overdue_.empty() || std::exchange(will_send_overdue_, true)) return;
  loop_.after(retries_.interval(), lifetime_.guard([this] {
    will_send_overdue_ = false;
    send_overdue();
  }));
}

void Client::send_copy(CallId id, OpenCall& open) {
  const Instant now = loop_.now();
  const CallKind kind = kind_of(*open.call);
  if (open.copies == 0) {
    open.first_sent = now;
    open.route = route_;
  }
  open.last_sent = now;
  const bool explores = kind == CallKind::confirm && open.copies == 0;
  const uint32_t validator =
      explores ? roster_.explore(now) : roster_.choose(now, open.waiting_on, now - open.first_sent);
  // Silence may be the relay's as well as the validator's, so each copy changes both.
  const uint32_t route = (open.route + open.copies++) % transport_.routes();
  ++counts_.envelopes;
  if (!open.waiting_on.empty()) ++counts_.hedges;
  open.waiting_on.push_back(validator);
  roster_.on_sent(validator);

  seal_and_post({id, kind, validator, route, now}, open.call);

  const bool searching = kind == CallKind::confirm && !roster_.trusts_any(now);
  send_after(id, open,
             searching ? pace_.search_delay(now, now - open.first_sent)
                       : pace_.hedge_delay(kind, now, open.waiting_on.size()));
}

void Client::seal_and_post(const Copy& copy, std::shared_ptr<const protocol::Call> call) {
  auto seal = [validators = validators_, to = copy.validator, call = std::move(call)] {
    return protocol::seal_call(validators->ledger, validators->keys[to], *call);
  };
  auto post = [this, copy](protocol::SealedCall sealed) {
    transport_.post(copy.route, copy.validator, std::move(sealed.envelope), kCopyTimeout,
                    lifetime_.guard([this, copy, key = sealed.reply_key](const Response& response) {
                      on_response(copy, key, response);
                    }));
  };
  if (workers_ == nullptr || window_.out() <= kMostSealedOnLoop) return post(seal());
  offload(*workers_, loop_, std::move(seal), lifetime_.guard(std::move(post)));
}

void Client::send_after(CallId id, OpenCall& open, Duration delay) {
  loop_.after(delay, lifetime_.guard([this, id, timer = ++open.timer] {
    const auto call = calls_.find(id);
    if (call != calls_.end() && call->second.timer == timer) send_again(id, call->second);
  }));
}

void Client::on_response(const Copy& copy, const crypto::Key& reply_key, const Response& response) {
  roster_.on_returned(copy.validator);
  const auto reply = reply_in(response, reply_key);
  if (reply) {
    route_ = copy.route;
    if (observer_) observer_(*reply);
  }
  if (reply && is_final(copy.kind, reply->answer)) return on_answer(copy, *reply);
  on_setback(copy,
             reply ? reply->answer == Answer::busy : response.status == Response::kTooManyCalls);
}

void Client::on_answer(const Copy& copy, const protocol::Reply& reply) {
  const Instant now = loop_.now();
  std::optional<OpenCall> call = end(copy.call);
  // A late copy of a record may have found it committed already, so its time says nothing.
  if (call || copy.kind == CallKind::confirm) pace_.on_answer(copy.kind, now, now - copy.sent);
  if (copy.kind == CallKind::confirm) roster_.on_confirm(copy.validator, now, now - copy.sent);
  if (!call) return;
  for (const uint32_t earlier : call->waiting_on) {
    if (earlier == copy.validator) break;
    roster_.on_setback(earlier, now);
  }
  roster_.on_answer(copy.validator, now);
  retries_.on_answer();
  if (copy.kind == CallKind::record) {
    hedges_.on_answer();
    window_.on_answer(now, copy.sent, !unsent_.empty());
  }
  send_overdue();
  send_unsent();
  call->done(reply);
}

void Client::on_setback(const Copy& copy, bool is_busy) {
  const Instant now = loop_.now();
  roster_.on_setback(copy.validator, now);
  if (is_busy) {
    ++counts_.busy;
    pace_.on_busy(now);
  }
  const auto call = calls_.find(copy.call);
  if (call == calls_.end()) return;
  OpenCall& open = call->second;
  // One validator may be busy on its own, as when its disk is full.
  if (is_busy ? open.busy_answers > 0 : now - copy.sent > Window::kLate) {
    window_.on_congestion(now, copy.sent);
  }
  const bool was_newest = open.waiting_on.back() == copy.validator;
  open.waiting_on.erase(std::ranges::find(open.waiting_on, copy.validator));
  if (!was_newest) return;  // A later copy has already taken its place.
  send_after(copy.call, open,
             is_busy ? Pace::busy_delay(++open.busy_answers)
                     : Pace::retry_delay(++open.setbacks, now - open.first_sent));
}

}  // namespace pledger::wallet
