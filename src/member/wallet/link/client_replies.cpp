// What the client learns and does when a copy of a call comes back.
#include "base/check.h"
#include "protocol/envelope.h"
#include "protocol/pace.h"
#include "wallet/link/client.h"

namespace pledger::wallet {
namespace {

using protocol::Answer;

// Further Confirms that a quiet wallet sends in search of a quicker validator.
constexpr uint32_t kMostSearches = 3;

bool is_final(CallKind kind, Answer answer) {
  if (kind == CallKind::confirm) return answer == Answer::confirmed;
  return answer == Answer::judged || answer == Answer::invalid;
}

// Only an encrypted reply counts: a relay could make up anything else.
std::optional<protocol::Reply> reply_in(const Response& response, const crypto::Key& reply_key) {
  if (response.status != Response::kOk) return std::nullopt;
  const auto reply = protocol::open_reply(reply_key, response.body);
  return reply ? std::optional(*reply) : std::nullopt;
}

}  // namespace

void Client::on_response(const Copy& copy, const crypto::Key& reply_key, const Response& response) {
  picker_.on_returned(copy.validator);
  routes_->on_returned(copy.route);
  --copies_by_route_[copy.route];
  if (copy.kind == CallKind::record && response.status != Response::kNone)
    records_silent_since_ = loop_.now();
  // What the validators said before a recovery may have been lost with them.
  if (copy.epoch < validators_->set()->epoch()) return on_copy_failed(copy, /*is_busy=*/false);
  const auto reply = reply_in(response, reply_key);
  if (!reply) {
    obstacles_.on_failure(response, loop_.now());
    if (response.status == Response::kUnreachable) routes_->on_reply(copy.route);
    const bool is_limited = response.status == Response::kTooManyCalls;
    if (!is_limited && !routes_->is_down(copy.route))
      picker_.on_failed(copy.validator, loop_.now());
    return on_copy_failed(copy, is_limited);
  }
  routes_->on_reply(copy.route);
  routes_->hear_detours(copy.route, response);
  if (protocol::open_links_full(reply_key, response.links_full))
    routes_->on_links_full(copy.validator);
  const Duration pace = protocol::open_pace(reply_key, response.pace);
  if (const auto call = calls_.find(copy.call);
      call != calls_.end() && call->second.carries && is_final(copy.kind, reply->answer)) {
    for (auto& joiner : call->second.carries->joiners)
      joiner({*reply, pace, copy.validator, copy.route, copy.sent, copy.epoch});
  }
  hear(copy, *reply, pace);
  if (copy.on_path && reply->answer == Answer::judged) fetch_path(copy, reply->receipt);
  if (is_final(copy.kind, reply->answer)) return on_answer(copy, *reply);
  obstacles_.on_declined(reply->answer, loop_.now());
  picker_.on_declined(copy.validator, loop_.now());
  if (const auto call = calls_.find(copy.call);
      call != calls_.end() && call->second.waiting_on.back() == copy.validator) {
    call->second.met_busy_validator = reply->answer == Answer::busy;
    if (reply->answer == Answer::unknown) call->second.held_by = copy.validator;
  }
  on_copy_failed(copy, reply->answer == Answer::busy);
}

void Client::hear(const Copy& copy, const protocol::Reply& reply, Duration pace) {
  validators_pace_.add(copy.validator, loop_.now(), pace);
  routes_->newest_seal.add(copy.validator, loop_.now(), reply.seal);
  if (observer_) observer_(copy.validator, reply);
}

void Client::on_shared_answer(CallId id, const SharedConfirm::Answer& answer) {
  follow_validators();
  const auto call = calls_.find(id);
  // The carrier may know another epoch, or a validator that this wallet does not.
  if (call == calls_.end() || answer.epoch != set_->epoch() || !set_->is_member(answer.validator))
    return;
  if (call->second.copies == 0) call->second.first_route = answer.route;
  const Copy copy{id, CallKind::confirm, answer.validator, answer.route, answer.sent, answer.epoch};
  hear(copy, answer.reply, answer.pace);
  on_answer(copy, answer.reply);
}

void Client::learn_from(const Copy& copy, const protocol::Reply& reply) {
  const Instant now = loop_.now();
  // A quiet wallet that counted its handshake would take slow validators for normal ever after.
  const Instant left_at = std::max(copy.sent, routes_->first_heard_at(copy.route));
  const Duration held = std::min<Duration>(now - copy.sent, Duration(reply.held_us));
  const Duration latency = std::max(now - left_at, held);
  const Duration way = latency - held;
  const Duration usual = way + Duration(reply.usual_wait_us);
  // A Confirm waits for a quorum and for the validator's replay, as a record does too. It may first
  // go to the leader and back, which must not make this validator seem slower than its neighbours.
  const Duration to_leader =
      reply.usual_wait_us > 0 ? routes_->detours_by(copy.route).to_majority() : Duration{};
  const Duration expected =
      copy.kind == CallKind::confirm ? std::max(usual, latency - to_leader) : usual;
  picker_.on_answer(copy.validator, now, expected, way);
  if (reply.usual_wait_us > 0) retry_times_.on_told_wait(now);
  // A late copy of a record may have found it committed already, so its time says nothing.
  if (copy.kind == CallKind::confirm || calls_.contains(copy.call)) {
    retry_times_.on_answer(copy.kind, now, latency);
    routes_->verdict_times.add(
        now, copy.kind == CallKind::record ? latency : std::min(expected, latency));
  }
  if (copy.kind == CallKind::record) newest_answered_ = std::max(newest_answered_, copy.sent);
}

void Client::on_answer(const Copy& copy, const protocol::Reply& reply) {
  learn_from(copy, reply);
  obstacles_.on_answer();
  answered_at_ = loop_.now();
  answered_by_ = copy.validator;
  if (copy.kind == CallKind::confirm) lone_words_.hear(copy.validator, copy.sent, reply);
  std::optional<OpenCall> call = end(copy.call);
  if (!call) return;
  for (const uint32_t earlier : call->waiting_on) {
    if (earlier == copy.validator) break;
    picker_.on_overdue(earlier, loop_.now());
  }
  // After an outage nobody is to blame, or the first to come back would get all the records.
  if (copy.kind == CallKind::record && !call->has_tried_all) {
    for (const uint32_t earlier : call->tried) picker_.on_passed_over(earlier, loop_.now());
  }
  routes_->on_answer(call->first_route, copy.route, call->tried_routes);
  budget_.on_answer();
  if (copy.kind == CallKind::record) record_answered_at_ = loop_.now();
  if (copy.kind == CallKind::confirm && call->searches < kMostSearches &&
      picker_.trusts_only_slow(loop_.now())) {
    calls_.at(confirm([](const protocol::Reply&) {})).searches = call->searches + 1;
  }
  send_overdue();
  if (copy.kind == CallKind::record && verdict_observer_) verdict_observer_(copy.validator, reply);
  copy.kind == CallKind::record ? deliver(std::move(call->done), reply) : call->done(reply);
}

void Client::deliver(Done done, const protocol::Reply& reply) {
  if (may_answer_()) return done(reply);
  loop_.after(kMoment / 5, lifetime_.guard([this, done = std::move(done), reply]() mutable {
    deliver(std::move(done), reply);
  }));
}

void Client::on_copy_failed(const Copy& copy, bool is_busy) {
  const Instant now = loop_.now();
  if (is_busy) ++counts_.busy;
  const auto call = calls_.find(copy.call);
  if (call == calls_.end()) return;
  OpenCall& open = call->second;
  const bool was_newest = open.waiting_on.back() == copy.validator;
  const auto held = std::ranges::find(open.waiting_on, copy.validator);
  PLEDGER_CHECK(held != open.waiting_on.end());
  open.waiting_on.erase(held);
  if (!routes_->is_down(copy.route)) open.tried.push_back(copy.validator);
  if (!was_newest) return;  // A later copy has already taken its place.
  if (is_busy && copy.kind == CallKind::record) refused_.insert(copy.call);
  const Duration age = now - open.began;
  if (stays_home(open)) return send_after(copy.call, open, RetryTimes::delay_for_full_links(age));
  send_after(copy.call, open,
             is_busy ? RetryTimes::busy_delay(++open.busy_answers, age, pace_of_validators())
                     : RetryTimes::retry_delay(++open.failures, age));
}

}  // namespace pledger::wallet
