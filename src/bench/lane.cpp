#include "bench/lane.h"

#include <spdlog/spdlog.h>

#include "bench/prepared_stores.h"
#include "bench/shares.h"
#include "cluster/endpoints.h"
#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/line_rules.h"
#include "proof/mock.h"
#include "service/folder/folder.h"

namespace pledger::bench {
namespace {

constexpr Duration kPauseWhenFull = std::chrono::seconds(1);
constexpr Duration kLookGap = std::chrono::milliseconds(100);

const proof::MockProver kCpuProver;
const proof::MockProver kInstantProver(proof::CpuCost::zero());

Outcome outcome_of(const wallet::Answer& answer) {
  if (answer.is_conflict()) return Outcome::conflict;
  return answer.is_committed() ? Outcome::committed : Outcome::refused;
}

}  // namespace

std::unique_ptr<wallet::Proving> Lane::open_proving(MemberId party, bool cpu_prover) {
  const PlayOptions& options = stage_.options;
  const size_t cores = stage_.workload.is_bank(party) ? options.bank_cores : options.wallet_cores;
  if (cpu_prover) {
    return std::make_unique<wallet::PooledProving>(loop_, stage_.cpu_provers, kCpuProver, cores,
                                                   proof::kProvingCost);
  }
  return std::make_unique<wallet::PooledProving>(loop_, stage_.delay_provers, kInstantProver, cores,
                                                 proof::kProvingCost);
}

Result<> Lane::open(MemberId party, bool cpu_prover) {
  parties_[party].proving = open_proving(party, cpu_prover);
  parties_[party].lag = std::make_unique<LagMeter>(loop_);
  PLEDGER_TRY(open_wallet(party));
  wallet::Wallet& wallet = *parties_[party].wallet;
  wallet.when_ready([this, &wallet] { await_quiet_seals(wallet); });
  ++(cpu_prover ? measures_.cpu_prover_wallets : measures_.delay_prover_wallets);
  return {};
}

Result<> Lane::open_wallet(MemberId party) {
  Party& opened = parties_.at(party);
  const std::string& name = stage_.workload.name_of(party);
  const auto endpoints = cluster::endpoints_of(stage_.layout, name);
  PLEDGER_TRY(endpoints);
  auto transport = std::make_unique<MeteredTransport>(
      loop_, *endpoints,
      stage_.options.direct_feed ? cluster::direct_endpoints(stage_.layout) : nullptr);
  auto storage = open_store(stage_.layout, name, stage_.seeds[party]);
  PLEDGER_TRY(storage);
  const auto on_commit = [this](Duration wait) {
    measures_.commits.push_back({uint32_t(elapsed_s() * 1000), uint32_t(wait.count())});
  };
  auto wallet = wallet::Wallet::open(
      stage_.seeds[party], wallet::Client::Validators::of(stage_.layout.charter()),
      pool::pool_alone(stage_.options.share_transactions),
      {.loop = loop_,
       .disk = stage_.disk,
       .scanning = stage_.scanning,
       .proving = *opened.proving,
       .transport = *transport,
       .storage = *storage,
       .listeners = std::vector<wallet::Listener*>(opened.lag ? 1 : 0, opened.lag.get()),
       .check_acts = consortium::check_acts},
      {}, {.on_history = std::bind_front(&Lane::on_history, this, party), .on_commit = on_commit});
  PLEDGER_TRY(wallet);
  opened.transport = std::move(transport);
  opened.wallet = std::move(*wallet);
  opened.storage = *storage;
  return {};
}

void Lane::schedule_restarts() {
  const auto at =
      std::chrono::round<Duration>(std::chrono::duration<double>(stage_.options.restart_at_s));
  const std::vector<MemberId> parties =
      restarted_parties(stage_.workload, stage_.options.restarted_wallets);
  for (const MemberId party : parties) {
    if (!parties_.contains(party)) continue;
    loop_.after(start_ + at - loop_.now(),
                std::bind_front(&Lane::crash, this, party, party == parties.front()));
  }
}

void Lane::crash(MemberId party, bool loses_store) {
  Party& crashed = parties_.at(party);
  Measures so_far = measures_of(crashed);
  so_far.feed_readers = 0;
  so_far.restarted_parties = {party};
  measures_.add(so_far);
  crashed.wallet.reset();
  crashed = {.proving = std::move(crashed.proving),
             .storage = crashed.storage,
             .unanswered = std::move(crashed.unanswered),
             .returned = loses_store ? pool::Balances{} : crashed.returned};
  reopen(party, loses_store);
}

void Lane::reopen(MemberId party, bool loses_store) {
  if (!parties_.at(party).storage.expired()) {  // A write is still under way.
    return loop_.after(kLookGap, [=, this] { reopen(party, loses_store); });
  }
  if (loses_store) remove_all(stage_.layout.wallet_folder(stage_.workload.name_of(party)));
  const Result<> opened = open_wallet(party);
  PLEDGER_CHECK(opened.has_value());
  parties_.at(party).wallet->when_ready([this, party] {
    for (const size_t index : std::exchange(parties_.at(party).unanswered, {})) enter(index);
  });
}

// A wallet is ready once it has every record, and so before it has read these empty seals.
void Lane::await_quiet_seals(wallet::Wallet& wallet) {
  if (wallet.follower().head()->header.number >= stage_.last_quiet_seal) {
    --stage_.steps_left;
    return;
  }
  loop_.after(kLookGap, [this, &wallet] { await_quiet_seals(wallet); });
}

Result<> Lane::open_served(MemberId party) {
  const auto folder = stage_.layout.wallet_folder(stage_.workload.name_of(party));
  auto wallet = ServedWallet::open(loop_, folder / service::kAdminLoginFile);
  PLEDGER_TRY(wallet);
  (*wallet)->read_closing([this](const Result<Closing>& closing) {
    if (!closing) return spdlog::error("a wallet did not open: {}", closing.error().message);
    --stage_.steps_left;
  });
  served_[party] = std::move(*wallet);
  ++measures_.cpu_prover_wallets;
  return {};
}

void Lane::play(Instant start) {
  start_ = start;
  measures_.commits.clear();
  for (auto& [id, party] : parties_) {
    party.counters_before_start = party.wallet->counters();
    party.calls_before_start = party.wallet->client().counts();
    party.feed_before_start = party.transport->received();
    party.lag->start();
  }
  for (size_t index = 0; index < stage_.workload.requests.size(); ++index) {
    const MemberId party = stage_.workload.requests[index].party;
    if (parties_.contains(party) || served_.contains(party)) requests_.push_back(index);
  }
  // Proofs count from the first request, so merges in the idle time before it are left out.
  if (!stage_.workload.requests.empty()) {
    const std::chrono::duration<double> idle(stage_.workload.requests.front().at_s - elapsed_s());
    loop_.after(
        std::max(Duration{}, std::chrono::floor<Duration>(idle) - std::chrono::milliseconds(10)),
        [this] {
          for (auto& [id, party] : parties_) party.counters_before_start = party.wallet->counters();
        });
  }
  schedule_restarts();
  enter_due();
}

double Lane::elapsed_s() const {
  return std::chrono::duration<double>(loop_.now() - start_).count();
}

void Lane::enter_due() {
  const double now_s = elapsed_s();
  for (; entered_ < requests_.size(); ++entered_) {
    const double at_s = stage_.workload.requests[requests_[entered_]].at_s;
    if (at_s > now_s) {
      const auto wait = std::chrono::duration<double>(at_s - elapsed_s());
      return loop_.after(std::chrono::ceil<Duration>(wait), [this] { enter_due(); });
    }
    enter(requests_[entered_]);
  }
}

void Lane::enter(size_t index) {
  const Request& request = stage_.workload.requests[index];
  const auto done = std::bind_front(&Lane::on_answer, this, index, elapsed_s());
  if (const auto served = served_.find(request.party); served != served_.end()) {
    const std::string counterparty = request.to ? stage_.workload.name_of(*request.to) : "";
    return served->second->enter(request, counterparty, done);
  }
  const auto final = [done](const wallet::Answer& answer) { done(outcome_of(answer)); };
  Party& party = parties_.at(request.party);
  if (!party.unanswered.insert(index).second || !party.wallet || !party.wallet->ready()) return;
  wallet::Wallet& wallet = *party.wallet;
  const wallet::Order order{to_wallet(request.operation), request.ref, request.amount, request.to,
                            request.clerk};
  const auto final_of_row = [final](size_t, const wallet::Answer& answer) { final(answer); };
  const auto entered = request.is_row() ? wallet.enter_file({order}, {}, final_of_row, {1})
                                        : wallet.enter(order, {.final = final});
  if (entered) return;
  if (entered.error().code == "too_many_pending") {  // As a clerk would, it asks again.
    party.unanswered.erase(index);
    return loop_.after(kPauseWhenFull, [this, index] { enter(index); });
  }
  done(fail(entered.error()));
}

void Lane::on_history(MemberId party, const wallet::HistoryEntry& entry) {
  if (const auto* decision = std::get_if<wallet::Decision>(&entry.what)) {
    return on_decision(party, *decision);
  }
  const auto* received = std::get_if<wallet::Transfer>(&entry.what);
  if (received == nullptr) return;
  if (is_answer(pool::from_wallet(received->operation))) {
    parties_.at(party).returned += pool::Balances::of(entry.change);
  }
  if (received->operation == to_wallet(Operation::pay) && stage_.workload.is_bank(party)) {
    on_payment(party, entry.about);
  }
}

// Each bank has a program that accepts every payment within its line. Its wallet returns the rest.
void Lane::on_payment(MemberId bank, const std::string& id) {
  wallet::Wallet& wallet = *parties_.at(bank).wallet;
  const auto payment = received_payment(wallet.contract<pool::Engine>().book(), id);
  if (!payment) return spdlog::error("a bank lost a payment: {}", payment.error().message);
  ++measures_.payments;
  undecided_[{bank, id}] = loop_.now();
  if (payment->status == pool::PaymentStatus::awaiting) accept(bank, *payment);
}

void Lane::accept(MemberId bank, const pool::Payment& payment) {
  const auto entered = parties_.at(bank).wallet->enter(
      wallet::order_of(answer_to(payment, Operation::accept), "program"), {});
  if (entered) return;
  if (entered.error().code == "too_many_pending") {
    return loop_.after(kPauseWhenFull, [this, bank, payment] { accept(bank, payment); });
  }
  spdlog::error("a payment was not accepted: {}", entered.error().code);
}

void Lane::on_decision(MemberId party, const wallet::Decision& decision) {
  const bool is_acceptance = decision.request.operation == to_wallet(Operation::accept);
  const bool is_return = decision.request.operation == to_wallet(Operation::return_payment);
  if (!(is_acceptance || is_return) || decision.outcome != wallet::Outcome::committed) return;
  const auto seen = undecided_.extract({party, decision.request.ref});
  if (!seen) return;
  (is_acceptance ? measures_.acceptance_waits_us : measures_.return_waits_us)
      .push_back((loop_.now() - seen.mapped()).count());
  if (awaits_decisions_) --stage_.steps_left;
}

void Lane::catch_up() {
  stage_.steps_left += parties_.size();
  for (const auto& [id, party] : parties_) {
    // `on_history` hears of the last seal in a later task.
    party.wallet->catch_up([this] { loop_.post([this] { --stage_.steps_left; }); });
  }
}

void Lane::await_decisions() {
  awaits_decisions_ = true;
  stage_.steps_left += undecided_.size();
}

std::vector<std::string> Lane::describe_stuck() const {
  std::vector<std::string> lines;
  for (const auto& [id, party] : parties_) {
    wallet::Wallet& wallet = *party.wallet;
    const std::optional<Error> fault = wallet.fault();
    if (wallet.ready() && wallet.pending().empty() && !fault) continue;
    lines.push_back(fmt::format(
        "{} is at seal {}, with {} requests, {} transactions out and a call {} s old; {}",
        stage_.workload.name_of(id), wallet.follower().head()->header.number,
        wallet.pending().size(), wallet.client().records_out(),
        wallet.client().longest_wait() / std::chrono::seconds(1),
        fault ? fault->message : "it has no fault"));
  }
  return lines;
}

std::vector<uint32_t> Lane::feed_sources() const {
  std::vector<uint32_t> sources;
  sources.reserve(parties_.size());
  for (const auto& [id, party] : parties_) {
    if (party.transport) sources.push_back(party.transport->received().last_source);
  }
  return sources;
}

void Lane::on_answer(size_t index, double entered_s, const Result<Outcome>& outcome) {
  const auto party = parties_.find(stage_.workload.requests[index].party);
  if (party != parties_.end()) party->second.unanswered.erase(index);
  if (outcome) {
    stage_.results.answers[index] = Answered{*outcome, entered_s, elapsed_s()};
  } else {
    spdlog::error("request {} was not entered: {}", index + 1, outcome.error().code);
  }
  --stage_.steps_left;
}

void Lane::read_closings() {
  for (const auto& [id, wallet] : served_) {
    wallet->read_closing([this, id](const Result<Closing>& closing) {
      if (closing && !stage_.workload.is_bank(id)) stage_.results.closings[id] = *closing;
      --stage_.steps_left;
    });
  }
  for (const auto& [id, party] : parties_) {
    party.wallet->catch_up([this, id, &wallet = *party.wallet] {
      const auto standing = pool::standing_of(wallet);
      if (standing && !stage_.workload.is_bank(id)) {
        // `on_history` hears of this seal's returns in a later task.
        return loop_.post([this, id, held = standing->balances] {
          stage_.results.closings[id] = Closing{held.limit(), held.drawn, parties_.at(id).returned};
          --stage_.steps_left;
        });
      }
      --stage_.steps_left;
    });
  }
}

Measures Lane::measures_of(const Party& party) {
  const wallet::Counters& counters = party.wallet->counters();
  const wallet::Counters& before = party.counters_before_start;
  const wallet::Client::Counts& calls = party.wallet->client().counts();
  const MeteredTransport::Received& feed = party.transport->received();
  return {.proofs = counters.proofs - before.proofs,
          .proofs_again = counters.proofs_again - before.proofs_again,
          .housekeeping_proofs = counters.housekeeping_proofs - before.housekeeping_proofs,
          .calls = calls.calls - party.calls_before_start.calls,
          .envelopes = calls.envelopes - party.calls_before_start.envelopes,
          .busy_answers = calls.busy - party.calls_before_start.busy,
          .scan_bytes = feed.scan_bytes - party.feed_before_start.scan_bytes,
          .detail_bytes = feed.detail_bytes - party.feed_before_start.detail_bytes,
          .feed_readers = 1,
          .most_proofs_at_once = counters.most_proofs_at_once};
}

Measures Lane::measures() const {
  Measures total = measures_;
  for (const auto& [id, party] : parties_) {
    total.add(measures_of(party));
    if (party.lag) total.worst_lags_ms.push_back(party.lag->worst_ms());
  }
  return total;
}

}  // namespace pledger::bench
