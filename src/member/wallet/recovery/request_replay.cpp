#include "wallet/recovery/request_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kStepsTable = "replay_steps.1";        // By ticket.
constexpr std::string_view kPatienceTable = "replay_patience.1";  // One row, with no key.
constexpr std::string_view kRanAtTable = "replay_ran_at.1";       // Likewise.
constexpr uint64_t kBetweenSignsOfLifeMs = 60'000;

// A prompt step would let a relay link it to the transaction that it waited for.
constexpr Duration kMeanPauseBetweenLooks = std::chrono::seconds(1);
constexpr unsigned kIdleLooksOfAStall = 4;
// A step rests so long for each of its stalls, up to the most. New requests go on meanwhile.
constexpr Duration kRestAfterAStall = std::chrono::seconds(10);
constexpr unsigned kMostStalls = 6;

constexpr const char* kBehindAnother = "an earlier request that was lost comes first";

const RequestState& last_state_of(const RequestRecord& record) {
  return (record.second ? *record.second : record).state();
}

const Request& last_half_of(const RequestRecord& record) { return last_state_of(record).request; }

}  // namespace

// One walk through the steps, which makes one wave.
struct RequestReplay::Pass {
  bool is_patient = false;
  bool has_commits = false;
  bool has_refusals = false;  // Its contract has the last word, so one may yet commit.
  std::string why{};          // The last obstacle, in words.
  // Of the steps that were passed over.
  std::set<std::string> refs{};
  std::set<MemberId> counterparties{};
};

Result<> RequestReplay::load() {
  const auto steps = parts_.store.list_as<Step>(kStepsTable);
  const auto patience = parts_.store.get_as<uint64_t>(kPatienceTable, {});
  PLEDGER_TRY(steps);
  PLEDGER_TRY(patience);
  patient_until_ms_ = *patience;
  const auto ran_at = parts_.store.get_as<uint64_t>(kRanAtTable, {});
  PLEDGER_TRY(ran_at);
  ran_at_ms_ = *ran_at;
  for (const Step& step : *steps)
    record_of(step.ticket) ? void(steps_.emplace(step.ticket, step)) : erase(step.ticket);
  for (const auto& [ticket, step] : steps_) give_turn(step);
  return transfers_.load();
}

void RequestReplay::add(const RequestRecord& record, ledger::Epoch epoch, const Past& past) {
  has_started_ = false;
  if (std::exchange(patient_until_ms_, std::nullopt)) parts_.store.erase(kPatienceTable, {});
  const std::optional<Admission>& admission = record.saved.admission;
  const Step fresh{
      record.ticket(), epoch, past,
      admission && past.position != Past::kUnsent ? admission->turn.value : record.ticket().value};
  // One that is still open from an earlier recovery keeps its place, unless it has had an answer.
  Step& step = steps_.try_emplace(record.ticket(), fresh).first->second;
  if (past.position < Past::kUnknown) step = fresh;
  step.is_in_wave = false;
  give_turn(step);
  save(step);
}

void RequestReplay::give_turn(const Step& step) {
  if (step.past.position < Past::kUnknown) transfers_.note_loss(step.epoch, step.past.position);
}

std::optional<ledger::Position> RequestReplay::repeats(const RequestRecord& record) const {
  const SharedRecord first = record.first.lock();
  const auto found = steps_.find((first ? *first : record).ticket());
  if (found == steps_.end()) return std::nullopt;
  const Step& step = found->second;
  const bool does = step.is_in_wave && step.fits && step.past.outcome == Outcome::committed;
  return does ? std::optional(step.past.position) : std::nullopt;
}

bool RequestReplay::may_derive(const Request& duty) const {
  if (holds_new_requests() || is_stranger()) return false;
  if (awaits_duties_ || parts_.host.loop().unix_time_ms() >= patient_until_ms_) return true;
  const auto trial = trials_.find(&contract_of(duty));
  return trial != trials_.end()
             ? trial->second->may_derive(duty)
             : contract_of(duty).replay_rules().begin_trial(transfers_)->may_derive(duty);
}

void RequestReplay::drop_steps_without_contract() {
  const Follower& follower = parts_.host.follower();
  if (has_started_ || follower.self() == nullptr) return;
  for (auto next = steps_.begin(); next != steps_.end();) {
    const Step& step = next++->second;
    const SharedRecord record = record_of(step.ticket);
    if (!record || step.is_in_wave) continue;
    const Request& request = last_half_of(*record);
    const Result<> fit = contract_of(request).check(*follower.head(), *follower.self(), request);
    if (fit || fit.error().code != "not_deployed") continue;
    parts_.losses.add({.kind = Loss::Kind::dropped, .state = record->state(), .epoch = step.epoch});
    drop(step, record);
  }
}

void RequestReplay::hand_over(const SharedRecord& record) {
  const RequestRecord::Saved& saved = record->saved;
  if (const auto step = steps_.find(saved.ticket); step != steps_.end()) {
    if (!step->second.is_in_wave) return;
    if (!std::exchange(record->is_asked_again, true)) wave_.push_back(record);
  } else if (!saved.admission) {  // Or else it may be on its way.
    if (holds_new_requests() || must_wait(*record)) {
      parts_.losses.note_wait(*record, kBehindAnother);
      return void(new_requests_.insert(saved.ticket));
    }
    withdraw_steps_overruled_by(*record);
  }
  if (!steps_.empty() && !steps_.contains(saved.ticket) && !saved.ruling && !saved.state.is_held &&
      saved.state.clerk != kWalletsOwnName && gone_ahead_.emplace(saved.ticket, record).second &&
      has_started_ && !is_stranger()) {
    trial_of(record->request()).commits(*record, last_half_of(*record), {});
  }
  parts_.losses.end_wait(*record);
  contract_of(record->request()).on_entered(record);
}

// The wallet's own requests never wait, since a step may be waiting for one of them.
bool RequestReplay::must_wait(const RequestRecord& newer) {
  const RequestRecord::Saved& saved = newer.saved;
  const bool follows_a_held_one =
      saved.after && (steps_.contains(*saved.after) || new_requests_.contains(*saved.after));
  if (steps_.empty() || saved.ruling || newer.state().clerk == kWalletsOwnName)
    return follows_a_held_one;
  if (is_stranger()) return true;
  Trial& trial = trial_of(newer.request());
  if (!follows_a_held_one && trial.may_pass(newer)) return false;
  trial.hold(newer, {});
  return true;
}

void RequestReplay::start() {
  if (std::exchange(has_started_, true)) return;
  put_in_order();
  advance();
  look_again_later();
}

void RequestReplay::put_in_order() {
  order_.clear();
  for (const auto& [ticket, step] : steps_) order_.push_back(ticket);
  std::ranges::stable_sort(order_, {}, [this](Ticket ticket) {
    const Step& step = steps_.at(ticket);
    return std::pair(transfers_.turn_of(step.past.position), step.place);
  });
}

void RequestReplay::on_seal() {
  if (wave_.empty()) return;
  for (; !wave_.empty() && is_sealed(wave_.back()); wave_.pop_back()) erase(wave_.back()->ticket());
  advance();
}

// Another copy of the wallet, or a contract with no trial, may have refused it after all.
bool RequestReplay::on_answered(const RequestRecord& record, const Decision& decision) {
  parts_.losses.end_wait(record);
  const auto found = steps_.find(record.ticket());
  if (found == steps_.end()) return false;
  const Step& step = found->second;
  if (decision.outcome != Outcome::committed && !record.saved.ruling && repeats(record) &&
      !is_duty(record)) {
    parts_.losses.add_dropped(record.state(), step.epoch);
  }
  return step.past.position < Past::kUnknown && step.past.outcome == decision.outcome &&
         record.request().amount == decision.request.amount &&
         record.request().to == decision.request.to;
}

// A store that does not say when it last ran begins a new day.
void RequestReplay::count_patience() {
  const bool makes_up = std::exchange(was_down_, false) && !steps_.empty();
  if (is_over()) return;
  const uint64_t now_ms = parts_.host.loop().unix_time_ms();
  const std::optional<uint64_t> before = patient_until_ms_;
  if (!before || (makes_up && !ran_at_ms_)) {
    patient_until_ms_ = now_ms + kPatience / std::chrono::milliseconds(1);
  } else if (makes_up) {
    *patient_until_ms_ += now_ms - std::min(now_ms, *ran_at_ms_);
  }
  if (patient_until_ms_ != before) {
    parts_.store.put(kPatienceTable, {}, encode(*patient_until_ms_));
  } else if (now_ms < ran_at_ms_.value_or(0) + kBetweenSignsOfLifeMs) {
    return;
  }
  ran_at_ms_ = now_ms;
  parts_.store.put(kRanAtTable, {}, encode(now_ms));
}

void RequestReplay::advance() {
  if (!has_started_ || !wave_.empty()) return;
  Loop& loop = parts_.host.loop();
  count_patience();

  const bool has_work = !steps_.empty() || !new_requests_.empty();
  trials_.clear();
  awaits_duties_ = false;
  std::erase_if(gone_ahead_, [this](const auto& one) {
    return steps_.empty() || one.second->saved.ruling || is_sealed(one.second);
  });
  for (const auto& [ticket, record] : gone_ahead_) {
    if (!is_stranger()) trial_of(record->request()).commits(*record, last_half_of(*record), {});
  }
  Pass pass{.is_patient = loop.unix_time_ms() < patient_until_ms_};
  std::vector<Ticket> passed_over;
  for (; !order_.empty(); order_.pop_front()) {
    const Ticket ticket = order_.front();
    if (!steps_.contains(ticket)) continue;
    const SharedRecord record = record_of(ticket);
    if (!record) erase(ticket);
    if (record && !take_turn(steps_.at(ticket), record, pass)) break;
    if (steps_.contains(ticket) && !steps_.at(ticket).is_in_wave) passed_over.push_back(ticket);
  }
  order_.insert(order_.begin(), passed_over.begin(), passed_over.end());
  if (wave_.empty()) release_new_requests();
  if (has_work) parts_.host.wake();

  if (steps_.empty() && (is_over() || !pass.is_patient)) {
    transfers_.clear();
    if (std::exchange(patient_until_ms_, std::nullopt)) parts_.store.erase(kPatienceTable, {});
  }
  look_again_later();
}

void RequestReplay::look_again_later() {
  if ((wave_.empty() && !patient_until_ms_) || std::exchange(will_look_again_, true)) return;
  const Duration pause(crypto::random_below(2 * kMeanPauseBetweenLooks.count()));
  parts_.host.loop().after(pause, lifetime_.guard([this] {
    will_look_again_ = false;
    if (has_wave_stalled()) take_wave_back();
    advance();
    look_again_later();
  }));
}

// An act or another copy may have come between a step's trial and its transaction. Its contract
// then sends nothing for it, since that would be a refusal.
bool RequestReplay::has_wave_stalled() {
  const Follower& follower = parts_.host.follower();
  const auto is_idle = [this](const SharedRecord& record) {
    return is_sealed(record) ||
           (!record->is_decided() && contract_of(record->request()).replay_rules().is_idle());
  };
  const bool is_still = has_started_ && !wave_.empty() && parts_.host.ready() &&
                        follower.has_applied_head() && follower.may_name_tip() &&
                        std::ranges::all_of(wave_, is_idle);
  idle_looks_ = is_still ? idle_looks_ + 1 : 0;
  return idle_looks_ >= kIdleLooksOfAStall;
}

void RequestReplay::take_wave_back() {
  idle_looks_ = 0;
  bool is_first = true;
  for (const SharedRecord& record : std::exchange(wave_, {})) {
    if (is_sealed(record)) {
      erase(record->ticket());
      continue;
    }
    contract_of(record->request()).replay_rules().take_back(*record);
    record->is_asked_again = false;
    Step& step = steps_.at(record->ticket());
    step.is_in_wave = false;
    save(step);
    if (!std::exchange(is_first, false)) continue;
    Stalls& stalls = stalls_[step.ticket];
    stalls.count = std::min(stalls.count + 1, kMostStalls);
    stalls.next_try = parts_.host.loop().now() + stalls.count * kRestAfterAStall;
  }
  put_in_order();
}

// Once patience has ended it does not rest, but its stalls are soon counted out.
bool RequestReplay::is_resting(const Step& step, const Pass& pass) const {
  const auto found = stalls_.find(step.ticket);
  if (found == stalls_.end()) return false;
  return pass.is_patient ? parts_.host.loop().now() < found->second.next_try
                         : found->second.count == kMostStalls;
}

bool RequestReplay::is_stranger() const {
  const Result<> key = parts_.host.follower().check_key();
  return !key && key.error().code == "not_a_member";
}

void RequestReplay::await_own_key(Step& step, const SharedRecord& record, const Pass& pass) {
  if (!pass.is_patient) return give_up(step, record, Obstacle::unprovable);
  parts_.losses.note_wait(*record, "the act that gave this member its key is lost");
}

// Returns false if the wave must be sealed first.
bool RequestReplay::take_turn(Step& step, const SharedRecord& record, Pass& pass) {
  if (is_stranger()) {
    await_own_key(step, record, pass);
    return true;
  }
  if (!step.was_sent() && !wave_.empty()) return false;
  const Request& request = record->request();
  const Contract& contract = contract_of(request);
  if (step.past.outcome > Outcome::committed && !record->saved.ruling)
    parts_.host.rule(*record, *step.past.outcome);
  const bool may_commit = !record->saved.ruling;
  if (!step.past.outcome && is_duty(*record)) {  // It is worked out afresh, if it is still due.
    drop(step, record);
    return true;
  }
  Trial& trial = trial_of(request);
  if (may_commit && !wave_.empty() && trial.needs_a_new_wave(*record, step.past)) return false;
  const std::optional<MemberId> to = last_half_of(*record).to;
  const bool is_behind_on_its_line =
      to && pass.counterparties.contains(*to) && !trial.may_pass_on_its_line(*record, step.past);
  if (pass.refs.contains(request.ref) ||
      (may_commit && (is_behind_on_its_line || !trial.may_pass(*record)))) {
    pass_over(step, *record, pass, kBehindAnother);
    return true;
  }

  Request restated = last_half_of(*record);
  pass.why = kBehindAnother;
  const Obstacle obstacle = obstacle_to(step, *record, restated, pass);
  step.fits = obstacle == Obstacle::none;
  if (step.fits) {
    const size_t before = wave_.size();
    release(step, record, std::move(restated));
    pass.has_commits |= may_commit && wave_.size() > before;
    return true;
  }
  // The later steps may need this one, so none of them is given up either.
  pass.is_patient |= obstacle == Obstacle::unsure;
  const bool is_up_to_others = obstacle <= Obstacle::unprovable;
  if (!is_up_to_others &&
      (pass.has_commits || (pass.has_refusals && obstacle != Obstacle::refusal) ||
       (obstacle == Obstacle::earlier_try && !wave_.empty()))) {
    return false;
  }
  const bool awaits_others =
      is_up_to_others || !pass.refs.empty() || transfers_.awaits_any_before(step.past.position);
  // What it lacks may be a lost act's, such as a raise, and only the banks know if that will come.
  const bool would_be_refused = obstacle == Obstacle::refusal && !is_duty(*record);
  if (pass.is_patient && obstacle != Obstacle::hopeless &&
      (awaits_others || contract.has_duties() || (would_be_refused && step.had_committed()))) {
    awaits_duties_ |= !awaits_others && contract.has_duties();
    pass_over(step, *record, pass, pass.why);
    return true;
  }
  would_be_refused && !step.had_committed() ? release(step, record, std::move(restated))
                                            : give_up(step, record, obstacle);
  pass.has_refusals = !wave_.empty();
  return true;
}

void RequestReplay::pass_over(const Step& step, const RequestRecord& record, Pass& pass,
                              std::string why) {
  parts_.losses.note_wait(record, std::move(why));
  pass.refs.insert(record.request().ref);
  if (record.saved.ruling) return;
  if (const auto to = last_half_of(record).to) pass.counterparties.insert(*to);
  trial_of(record.request()).hold(record, step.past);
}

RequestReplay::Obstacle RequestReplay::obstacle_to(const Step& step, const RequestRecord& record,
                                                   Request& restated, Pass& pass) {
  const auto because = [&pass](Obstacle obstacle, std::string why) {
    pass.why = std::move(why);
    return obstacle;
  };
  const Follower& follower = parts_.host.follower();
  const Contract& contract = contract_of(restated);
  const ReplayRules& rules = contract.replay_rules();
  // A duty is withdrawn to use up its key, which must be the one that it has now.
  if (!record.saved.ruling || (record.saved.ruling == Outcome::withdrawn && is_duty(record))) {
    Result<Request> anew =
        rules.restate(last_state_of(record), pass.is_patient ? step.past.position : 0, transfers_);
    if (!anew && anew.error().code == "conflict") return Obstacle::hopeless;
    if (!anew && anew.error().code == "catching_up")
      return because(Obstacle::unsure, anew.error().message);
    if (!anew) {
      const bool is_awaited = anew.error().code == LostTransfers::kAwaited;
      return because(is_awaited ? Obstacle::awaited : Obstacle::unfit, anew.error().message);
    }
    restated = std::move(*anew);
    if (step.past.outcome) rules.backdate(restated, step.past.unix_time_ms);
    if (step.past.unix_time_ms != 0) rules.mark_as_asked_again(restated, step.past.unix_time_ms);
  }
  const bool must_commit = step.had_committed() && !record.saved.ruling;
  const Result<> fit = contract.check(*follower.head(), *follower.self(),
                                      must_commit ? rules.part_to_check(restated) : restated);
  if (!fit && (fit.error().code == "not_deployed" || fit.error().code == "old_format"))
    return because(Obstacle::unprovable, fit.error().message);
  if (!may_follow_its_earlier_try(record)) return Obstacle::earlier_try;
  constexpr const char* kStalled = "no transaction could be made of it on the present books";
  if (record.saved.ruling)
    return is_resting(step, pass) ? because(Obstacle::unprovable, kStalled) : Obstacle::none;
  if (!fit) {
    const bool will_pass = fit.error().code == "catching_up";
    return because(will_pass ? Obstacle::unsure : Obstacle::unfit, fit.error().message);
  }
  const bool needs_first = !record.second && (step.past.followed_its_first || record.saved.after);
  const Obstacle in_first = needs_first ? obstacle_in_first(restated, pass) : Obstacle::none;
  if (in_first != Obstacle::none || !step.was_sent()) return in_first;
  if (const Result<> carried = rules.fit_to_a_transaction(restated); !carried)
    return because(Obstacle::awaited, carried.error().message);
  Trial& trial = trial_of(restated);
  if (const Result<> free = trial.check_no_act_bars(record); !free && must_commit)
    return because(Obstacle::awaited, free.error().message);
  if (is_resting(step, pass)) return because(Obstacle::unprovable, kStalled);
  if (trial.commits(record, restated, step.past)) return Obstacle::none;
  return because(Obstacle::refusal,
                 "the limit, cash or loan that it had is not back. That may take another member's "
                 "lost request, or a lost act of the banks");
}

// Even a refusal must not follow a round that stands, since a clerk could then try once more.
bool RequestReplay::may_follow_its_earlier_try(const RequestRecord& record) const {
  const Contract& contract = contract_of(record.request());
  const auto before = [this](const RequestRecord* half) {
    return half ? parts_.book.find_round_before(half->request()).value_or(nullptr) : nullptr;
  };
  const SharedRecord first = before(&record);
  const SharedRecord second = before(record.second.get());
  for (const SharedRecord& earlier : {first, second}) {
    if (earlier && parts_.book.find_unsealed(earlier->request())) return false;
  }
  if (second && !contract.may_try_again(second->state())) return false;
  return !first || contract.takes_another_round(first->state()) ||
         (second && has_served(first->state(), second->state()));
}

RequestReplay::Obstacle RequestReplay::obstacle_in_first(const Request& request,
                                                         const Pass& pass) const {
  const std::optional<Operation> operation = parts_.catalogue.followed_by(request.operation);
  if (!operation) return Obstacle::none;
  const SharedRecord first = parts_.book.find(*operation, request.ref).value_or(nullptr);
  if (!first || first->state().outcome > Outcome::committed) return Obstacle::unfit;
  return pass.has_refusals && !first->state().outcome ? Obstacle::earlier_try : Obstacle::none;
}

void RequestReplay::withdraw_steps_overruled_by(const RequestRecord& newer) {
  const auto setting_of = [this](const RequestRecord& record) {
    const Request& request = record.request();
    return std::pair(contract_of(request).replay_rules().setting_changed_by(request), request.to);
  };
  if (steps_.empty() || newer.state().is_held || newer.saved.ruling || !setting_of(newer).first)
    return;
  for (const auto& [ticket, step] : steps_) {
    const SharedRecord older = record_of(ticket);
    if (older && !older->saved.ruling && !step.is_in_wave &&
        (step.was_sent() || ticket < newer.ticket()) && setting_of(*older) == setting_of(newer)) {
      if (step.had_committed()) list_as_dropped(step, *older);
      parts_.host.rule(*older, Outcome::withdrawn);
    }
  }
}

// One that no waiting could have helped is withdrawn, since a duty may be waiting for its key.
void RequestReplay::give_up(Step& step, const SharedRecord& record, Obstacle obstacle) {
  const bool is_a_loss = step.had_committed() && !record->saved.ruling && !is_duty(*record);
  if (is_a_loss || obstacle == Obstacle::unprovable) list_as_dropped(step, *record);
  const bool gets_no_answer = obstacle == Obstacle::unprovable ||
                              obstacle == Obstacle::earlier_try ||
                              (is_a_loss && obstacle != Obstacle::hopeless);
  gets_no_answer ? drop(step, record) : withdraw(step, record);
}

void RequestReplay::withdraw(Step& step, const SharedRecord& record) {
  if (is_duty(*record)) return drop(step, record);
  parts_.host.rule(*record, Outcome::withdrawn);
  release(step, record);
}

void RequestReplay::list_as_dropped(const Step& step, const RequestRecord& record) {
  spdlog::warn("a request that a recovery lost is given up: see `pledger wallet recovery`");
  parts_.losses.add_dropped(record.state(), step.epoch);
  if (record.second) parts_.losses.add_dropped(record.second->state(), step.epoch);
}

void RequestReplay::drop(const Step& step, const SharedRecord& record) {
  parts_.losses.end_wait(*record);
  parts_.book.drop(record);
  erase(step.ticket);
}

// Under another reference it is another request. Its clerk watches the old one, so only what is
// known to have had an outcome is made anew.
void RequestReplay::release(Step& step, const SharedRecord& record, Request restated) {
  if (restated.ref == record->request().ref) {
    RequestRecord& last_half = *(record->second ? record->second : record);
    last_half.restating =
        std::make_shared<std::pair<Request, Request>>(last_half.request(), restated);
    last_half.saved.state.request = std::move(restated);
    return release(step, record);
  }
  Step anew = step;
  RequestState state = record->state();
  const std::optional<Outcome> ruling = record->saved.ruling;
  withdraw(step, record);
  const auto rival = parts_.book.find_exactly(restated.operation, restated.ref);
  if (!anew.past.outcome || !rival ||
      (*rival && !contract_of(restated).may_try_again((*rival)->state()))) {
    return;
  }
  restated.round = *rival ? (*rival)->request().round + 1 : 0;
  state.request = std::move(restated);
  const SharedRecord successor =
      parts_.book.add({{.state = std::move(state), .ruling = ruling}}, /*has_rank=*/true);
  anew.ticket = successor->ticket();
  release(steps_[anew.ticket] = anew, successor);
}

// No root from before the recovery is valid, so nothing that was admitted can still commit.
void RequestReplay::release(Step& step, const SharedRecord& record) {
  Book& book = parts_.book;
  if (step.was_sent()) {
    book.place(*record, book.take_rank(), std::nullopt);
    step.is_in_wave = true;
    save(step);
  } else {
    book.place(*record, record->saved.rank, std::nullopt);
    erase(step.ticket);
  }
  hand_over(record);
}

void RequestReplay::release_new_requests() {
  for (const Ticket ticket : std::exchange(new_requests_, {})) {
    // A contract that knew it while it awaited approval may have taken it up by itself.
    const SharedRecord record = record_of(ticket);
    if (!record) continue;
    parts_.losses.end_wait(*record);
    if (record->has_attempt || record->saved.admission) continue;
    // The first half that it waited for may have been dropped.
    if (record->saved.after && !record->second && !record->saved.ruling &&
        obstacle_in_first(record->request(), {}) == Obstacle::unfit) {
      parts_.host.rule(*record, Outcome::withdrawn);
    }
    hand_over(record);
  }
}

SharedRecord RequestReplay::record_of(Ticket ticket) const {
  for (const Book::ByTicket* open : {&parts_.book.pending(), &parts_.book.held()}) {
    if (const auto found = open->find(ticket); found != open->end()) return found->second;
  }
  return nullptr;
}

Contract& RequestReplay::contract_of(const Request& request) const {
  return *parts_.contracts[parts_.catalogue.index_of_contract(request.operation)];
}

bool RequestReplay::is_duty(const RequestRecord& record) const {
  return contract_of(record.request()).replay_rules().is_duty(record.state());
}

bool RequestReplay::is_sealed(const SharedRecord& record) const {
  return !record_of(record->ticket()) && parts_.book.find_unsealed(record->request()) != record;
}

Trial& RequestReplay::trial_of(const Request& request) {
  const Contract& contract = contract_of(request);
  std::unique_ptr<Trial>& trial = trials_[&contract];
  if (!trial) trial = contract.replay_rules().begin_trial(transfers_);
  return *trial;
}

void RequestReplay::save(const Step& step) {
  parts_.store.put(kStepsTable, ordered_key(step.ticket.value), encode(step));
}

void RequestReplay::erase(Ticket ticket) {
  parts_.store.erase(kStepsTable, ordered_key(ticket.value));
  stalls_.erase(ticket);
  steps_.erase(ticket);
}

}  // namespace pledger::wallet
