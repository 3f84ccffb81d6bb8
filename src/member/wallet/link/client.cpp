#include "wallet/link/client.h"

#include "base/check.h"
#include "protocol/envelope.h"
#include "wallet/link/times.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// A call passes a relay twice, and a ping once. The third is for the validator's own time.
constexpr int kQueuesOfACall = 3;
constexpr uint32_t kCopiesByOneRoute = 3;
constexpr uint32_t kCopiesForOneAbroad = 8;
constexpr Duration kPatienceForWord = 2s;  // By then a true position is in the feed.

// With no more records out than this, the loop has time to encrypt, and a hand-over adds a wait.
constexpr size_t kMostEncryptedOnLoop = 8;

CallKind kind_of(const protocol::Call& call) {
  return std::holds_alternative<protocol::Confirm>(call) ? CallKind::confirm : CallKind::record;
}

}  // namespace

Client::Client(Loop& loop, Transport& transport, std::shared_ptr<const Validators> validators,
               Workers* workers)
    : loop_(loop),
      transport_(transport),
      workers_(workers),
      validators_(std::move(validators)),
      picker_(validators_->set()->ever().size()),
      routes_(Routes::of(loop, transport)),
      among_observers_(
          routes_->observe([this](uint32_t route) { loop_.contain([&] { leave_route(route); }); })),
      copies_by_route_(transport.routes()),
      feed_sources_(loop, transport, routes_.get()),
      budget_(loop.now()) {
  follow_validators();
}

Client::~Client() {
  routes_->forget(among_observers_);
  for (uint32_t route = 0; const uint32_t copies : copies_by_route_)
    routes_->on_returned(route++, copies);
}

Client::CallId Client::submit(ledger::Record record, Done done, OnPath on_path, First first) {
  const auto* transaction = std::get_if<ledger::Transaction>(&record);
  const bool has_hint =
      transaction != nullptr && transaction->statement.format >= ledger::Format::v3;
  const CallId id = begin(std::move(record), std::move(done));
  if (has_hint) calls_.at(id).on_path = on_path ? std::move(on_path) : [](auto&&...) {};
  calls_.at(id).first = first;
  if (open_records_++ == 0) records_silent_since_ = loop_.now();
  if (is_in_outage()) {  // Even a first copy is then paid for, so new records do not add to it.
    overdue_.emplace_back(id, calls_.at(id).timer);
    send_overdue();
  } else {
    send_oldest_first(id, calls_.at(id));
  }
  return id;
}

Client::CallId Client::confirm(Done done, protocol::Confirm call) {
  if (!routes_->confirms || call.wanted_seal != 0) return confirm_alone(std::move(done), call);
  const CallId id = begin(call, std::move(done));
  calls_.at(id).first = First::near;
  share_confirm(id, calls_.at(id));
  routes_->survey_if_due();
  return id;
}

void Client::share_confirm(CallId id, OpenCall& open) {
  SharedConfirm::Queue& queue = *routes_->confirms;
  const Instant now = loop_.now();
  if (const auto shared = queue.unsent.lock()) {
    // The answer comes in the carrier's task, and a mistake of this wallet's must not end that one.
    shared->joiners.emplace_back(lifetime_.guard([this, id](const SharedConfirm::Answer& answer) {
      loop_.post(lifetime_.guard([this, id, answer] { on_shared_answer(id, answer); }));
    }));
    retry_times_.set_least_wait(routes_->detours_by(routes_->best()).to_majority());
    return send_after(id, open, 2 * kMoment + retry_times_.confirm_hedge(now, 1));
  }
  queue.last_due = std::clamp(queue.last_due + kMoment, now, now + kMoment);
  if (queue.last_due == now) return send_copy(id, open);
  queue.unsent = open.carries = std::make_shared<SharedConfirm>();
  send_after(id, open, queue.last_due - now);
}

Client::CallId Client::confirm_alone(Done done, protocol::Confirm call, First first) {
  const CallId id = begin(call, std::move(done));
  calls_.at(id).first = first;
  send_copy(id, calls_.at(id));
  routes_->survey_if_due();
  return id;
}

void Client::confirm_to_await(const Lifetime& caller, LoneWords::HasSeen has_seen,
                              LoneWords::OnWord on_word) {
  auto ask = caller.guard([has_seen = std::move(has_seen)](ledger::Position end, bool& answer) {
    answer = has_seen(end);
  });
  has_seen = [ask = std::move(ask)](ledger::Position end) mutable {
    bool answer = true;
    ask(end, answer);
    return answer;
  };
  on_word = caller.guard(std::move(on_word));
  confirm_alone([this, has_seen = std::move(has_seen),
                 on_word = std::move(on_word)](const protocol::Reply& reply) {
    if (set_->voters().size() > 2 && !has_seen(reply.receipt.position)) {
      lone_words_.add(answered_by_, loop_.now(), reply.receipt.position, has_seen, on_word);
      check_words_after(kPatienceForWord);
    }
    on_word(reply);
  });
}

void Client::check_words_after(Duration delay) {
  if (std::exchange(will_check_words_, true)) return;
  loop_.after(delay, lifetime_.guard([this] {
    will_check_words_ = lone_words_.has_any();
    if (!will_check_words_) return;
    const auto check_again = [this](const protocol::Reply&) {
      will_check_words_ = false;
      check_words_after(kPatienceForWord / 8);
    };
    confirm_alone(check_again, {}, First::any);
  }));
}

Duration Client::pace() const { return std::max(pace_of_validators(), feed_sources_.pace()); }

Duration Client::pace_of_validators() const {
  return validators_pace_.get(loop_.now(), set_->voters().size() == 1);
}

ledger::SealNumber Client::newest_seal() const {
  return routes_->newest_seal.get(loop_.now(), set_->voters().size() == 1);
}

Duration Client::longest_wait() const {
  return calls_.empty() ? Duration{} : loop_.now() - calls_.begin()->second.began;
}

Duration Client::silence_on_records() const {
  return open_records_ == 0 ? Duration{} : loop_.now() - records_silent_since_;
}

bool Client::is_in_outage() const {
  return std::min(longest_wait(), loop_.now() - answered_at_) >= kStall;
}

std::optional<Error> Client::obstacle() const {
  if (!is_in_outage()) return std::nullopt;
  return obstacles_.explain(loop_.now());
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
  if (kind_of(*call.mapped().call) == CallKind::record) {
    PLEDGER_CHECK(open_records_ > 0);
    --open_records_;
    refused_.erase(id);
  }
  return std::move(call.mapped());
}

void Client::send_again(CallId id, OpenCall& open) {
  if (open.copies == 0 && kind_of(*open.call) == CallKind::confirm) return send_copy(id, open);
  const Instant now = loop_.now();
  const bool is_out = !open.waiting_on.empty();
  const Duration waited = now - open.last_sent;
  if (is_out && waited < own_delay(loop_)) return send_after(id, open, kMoment);
  if (!shows_life(open)) routes_->check(open.last_route);
  // If every relay is slow, the copy is in one's queue, and another would only lengthen that.
  if (is_out &&
      waited < std::min(kQueuesOfACall * routes_->least_delay(), retry_times_.lost_after(now))) {
    return send_after(id, open, std::max(kMoment, waited / 4));
  }
  const bool is_cut_off = routes_->is_down(open.last_route);
  const Duration until_lost = retry_times_.lost_after(now) - waited;
  if (is_out && kind_of(*open.call) == CallKind::record && until_lost > 0s && !is_cut_off) {
    if (!stays_home(open) && may_hedge(id, open)) return send_copy(id, open);
    return send_after(id, open, std::min(until_lost, std::max(kMoment, waited / 4)));
  }
  if (is_cut_off) {
    open.on_lost_route = open.waiting_on.size();
  } else if (is_out) {
    picker_.on_overdue(open.waiting_on.back(), loop_.now());
  }
  overdue_.emplace_back(id, open.timer);
  send_overdue();
}

// Until a later record has been answered, the whole cluster may have stalled, and copies would only
// slow its recovery. So only the oldest record tries, and not while earlier ones are still being
// answered, since it is then only waiting its turn in a queue.
bool Client::may_hedge(CallId id, const OpenCall& open) {
  const bool is_overtaken = newest_answered_ > open.last_sent;
  if (is_overtaken) picker_.on_overdue(open.waiting_on.back(), loop_.now());
  const auto oldest = std::ranges::find_if(
      calls_, [](const auto& call) { return kind_of(*call.second.call) == CallKind::record; });
  const bool is_stalled = loop_.now() - record_answered_at_ >= (loop_.now() - open.last_sent) / 2;
  return (is_overtaken || (is_stalled && id == oldest->first)) && budget_.spend(loop_.now());
}

// What a silent relay holds is sent again now, without waiting until each call is overdue.
void Client::leave_route(uint32_t route) {
  picker_.on_site_lost(routes_->nearer_than_any(), loop_.now());
  for (auto& [id, open] : calls_) {
    if (!open.waiting_on.empty() && open.last_route == route) send_after(id, open, {});
  }
}

void Client::send_overdue() {
  for (; !overdue_.empty(); overdue_.pop_front()) {
    const auto [id, timer] = overdue_.front();
    const auto call = calls_.find(id);
    if (call == calls_.end() || call->second.timer != timer) continue;
    if (!budget_.spend(loop_.now())) break;
    send_oldest_first(id, call->second);
  }
  if (overdue_.empty() || std::exchange(will_send_overdue_, true)) return;
  loop_.after(RetryBudget::kTimeForOne, lifetime_.guard([this] {
    will_send_overdue_ = false;
    send_overdue();
  }));
}

void Client::follow_validators() {
  const ledger::SharedSet newest = validators_->set();
  if (std::exchange(set_, newest) == newest) return;
  picker_.choose_among(set_->voters());
  transport_.follow(set_);
  if (set_observer_) set_observer_(*set_);
}

void Client::observe_validators(SetObserver observer) {
  follow_validators();
  set_observer_ = std::move(observer);
  set_observer_(*set_);
}

void Client::observe_outages(std::function<void()> on_stall, std::function<bool()> may_answer) {
  on_stall_ = std::move(on_stall);
  may_answer_ = std::move(may_answer);
}

// Busy validators take records by chance, and an unlucky one would wait until its root was stale.
// So a record gives its turn to an older one that was refused, and takes over that one's pause.
void Client::send_oldest_first(CallId id, OpenCall& open) {
  const bool gives_way = !refused_.empty() && *refused_.begin() < id && open.waiting_on.empty() &&
                         kind_of(*open.call) == CallKind::record;
  if (!gives_way) return send_copy(id, open);
  const CallId oldest = *refused_.begin();
  refused_.insert(id);
  send_after(id, open, std::max(calls_.at(oldest).due_at - loop_.now(), Duration{}));
  send_copy(oldest, calls_.at(oldest));
}

void Client::send_copy(CallId id, OpenCall& open) {
  const Instant now = loop_.now();
  refused_.erase(id);
  if (open.carries && open.copies == 0) routes_->confirms->unsent.reset();
  follow_validators();
  // Every validator that it knows may have left.
  if (now - std::max(open.began, answered_at_) > kStall) {
    validators_->ask(transport_, counts_.envelopes % transport_.sources(), now);
    on_stall_();
  }
  const CallKind kind = kind_of(*open.call);
  const uint32_t route = next_route(open);
  const protocol::Detours& detours = routes_->detours_by(route);
  const uint32_t validator = next_validator(open, detours);
  retry_times_.set_least_wait(detours.to_majority());
  if (open.copies++ == 0) open.first_route = route;
  open.last_sent = now;
  open.last_route = route;
  open.met_busy_validator = false;
  open.held_by.reset();
  ++counts_.envelopes;
  if (!open.waiting_on.empty()) ++counts_.hedges;
  open.waiting_on.push_back(validator);
  picker_.on_sent(validator);
  routes_->on_sent(route);
  ++copies_by_route_[route];
  encrypt_and_post(
      route, validator, open.call,
      std::bind_front(&Client::on_response, this,
                      Copy{id, kind, validator, route, now, set_->epoch(), open.on_path}));
  send_after(id, open, hedge_delay(open));
}

uint32_t Client::next_validator(OpenCall& open, const protocol::Detours& detours) const {
  if (open.copies == 0 && open.first == First::any) return picker_.explore(loop_.now());
  if (open.copies == 0 && open.first == First::near) return picker_.explore(loop_.now(), detours);
  if (stays_home(open)) {
    // Any other would send the record over the links a second time.
    if (open.held_by && set_->is_member(*open.held_by)) return *open.held_by;
    std::vector<uint32_t> abroad(set_->voters().begin(), set_->voters().end());
    std::erase_if(abroad, [&](uint32_t id) { return detours.of(id) == Duration{}; });
    return picker_.choose(loop_.now(), detours, abroad, open.waiting_on);
  }
  if (!picker_.has_untried(open.waiting_on, open.tried)) {
    open.tried.clear();
    open.has_tried_all = true;
  }
  return picker_.choose(loop_.now(), detours, open.waiting_on, open.tried);
}

// While the links between regions are full, a copy abroad or a hedge would only fill them more. But
// those at home may be at fault too, so a record that has waited long also tries elsewhere.
bool Client::stays_home(const OpenCall& open) const {
  return routes_->are_links_full() && kind_of(*open.call) == CallKind::record &&
         (loop_.now() - open.began < kShortMemory || open.copies % kCopiesForOneAbroad != 0);
}

// Whether the relay that took a call's last copy has done anything since to deserve the next. At
// first any reply will do, since one validator or an election may be at fault. Later only answers
// to other calls count: a site that is cut off from the majority replies promptly, and for ever.
bool Client::shows_life(const OpenCall& open) const {
  return loop_.now() - open.began < kStall
             ? routes_->has_replied_since(open.last_route, open.last_sent)
             : routes_->has_answered_since(open.last_route, open.last_sent);
}

// A relay might pass on all calls but one, so signs of life excuse it only for a few copies. A call
// returns to no relay that it has left until it has tried the others.
// A validator's `busy` shows that the relay did pass it on. By way of a relay abroad, a backlog
// would count as that region's own load, and push its wallets aside.
uint32_t Client::next_route(OpenCall& open) const {
  if (open.copies == 0) return routes_->best();
  const bool is_excused = open.met_busy_validator || stays_home(open) ||
                          (open.copies % kCopiesByOneRoute != 0 && shows_life(open));
  if (is_excused && !routes_->is_down(open.last_route)) return open.last_route;
  if (std::ranges::count(open.tried_routes, open.last_route) == 0)
    open.tried_routes.push_back(open.last_route);
  // No validator can hold a call up for this long. Otherwise it could drive the call to its own
  // relay, which would name the sender. And an election would make every wallet join every relay.
  const std::vector<uint32_t> fit = routes_->fit();
  if (!fit.empty() && loop_.now() - open.began < kTimeout) {
    const auto untried = std::ranges::find_if(
        fit, [&](uint32_t route) { return std::ranges::count(open.tried_routes, route) == 0; });
    if (untried != fit.end()) return *untried;
    return fit[open.copies % fit.size()];
  }
  if (!routes_->best_besides(open.tried_routes)) open.tried_routes = {open.last_route};
  const uint32_t next = routes_->best_besides(open.tried_routes).value_or(open.last_route);
  // A relay that fails its pings may still carry calls, so in the end it is tried too.
  return routes_->is_down(next) && open.copies < 2 * kCopiesByOneRoute ? routes_->best() : next;
}

Duration Client::hedge_delay(const OpenCall& open) const {
  const Instant now = loop_.now();
  const size_t copies =
      open.waiting_on.size() - std::min(open.on_lost_route, open.waiting_on.size());
  if (kind_of(*open.call) == CallKind::record) {
    return retry_times_.record_hedge(now, picker_.expected_wait(open.waiting_on.back(), now),
                                     copies);
  }
  return picker_.trusts_any(now) ? retry_times_.confirm_hedge(now, copies)
                                 : retry_times_.search_delay(now, now - open.began);
}

void Client::encrypt_and_post(uint32_t route, uint32_t validator,
                              std::shared_ptr<const protocol::Call> call,
                              Callback<const crypto::Key&, const Response&> done) {
  auto encrypt = [ledger = validators_->ledger, key = set_->ever()[validator].info.envelope,
                  call = std::move(call)] { return protocol::encrypt_call(ledger, key, *call); };
  auto post = [this, route, validator,
               done = std::move(done)](protocol::EncryptedCall encrypted) mutable {
    auto on_response = [this, done = std::move(done),
                        key = encrypted.reply_key](const Response& response) mutable {
      loop_.contain([&] { done(key, response); });
    };
    // A recovery may have left it out while a worker encrypted.
    if (validator >= set_->ever().size()) return on_response({});
    transport_.post(route, validator, std::move(encrypted.envelope), kTimeout + own_delay(loop_),
                    lifetime_.guard(std::move(on_response)));
  };
  if (workers_ == nullptr || open_records_ <= kMostEncryptedOnLoop) return post(encrypt());
  offload(*workers_, loop_, std::move(encrypt), lifetime_.guard(std::move(post)));
}

void Client::send_after(CallId id, OpenCall& open, Duration delay) {
  open.due_at = loop_.now() + delay;
  ++open.timer;
  open.waking = loop_.start_timer(delay, [this, id] { send_again(id, calls_.at(id)); });
}

}  // namespace pledger::wallet
