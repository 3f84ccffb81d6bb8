#include "bench/lane.h"

#include <spdlog/spdlog.h>

#include "bench/prepared_stores.h"
#include "bench/shares.h"
#include "cluster/endpoints.h"
#include "consortium/act_check.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/line_rules.h"
#include "service/folder/folder.h"

namespace pledger::bench {
namespace {

constexpr Duration kPauseWhenFull = std::chrono::seconds(1);
constexpr Duration kLookGap = std::chrono::milliseconds(100);

// So a host does not open all its wallets together.
constexpr size_t kClosingsAtOnce = 64;

Outcome outcome_of(const wallet::Answer& answer) {
  if (answer.is_conflict()) return Outcome::conflict;
  return answer.is_committed() ? Outcome::committed : Outcome::refused;
}

}  // namespace

Result<MeteredTransport::Ways> Stage::endpoints_of(const std::string& name) const {
  const auto usual = cluster::endpoints_of(layout, name);
  PLEDGER_TRY(usual);
  if (options.direct_feed) return MeteredTransport::Ways{*usual, cluster::direct_endpoints(layout)};
  if (options.shared_feed.empty()) return MeteredTransport::Ways{*usual};
  return net::parse_address(options.shared_feed).map([&](const net::Address& relay) {
    const auto endpoints = std::make_shared<wallet::Endpoints>(**usual);
    endpoints->feed_relays.assign(wallet::FeedSources::kLanes, relay);
    return MeteredTransport::Ways{endpoints};
  });
}

// A hosted party's wallet, for as long as the host keeps it open.
class Lane::Guest final : public host::Guest {
 public:
  Guest(Party& party, Measures& measures) : party_(party), measures_(measures) {}
  ~Guest() override {
    measures_.add(measures_of(party_));
    party_.wallet.reset();
    party_.counters_before_start = {};
    party_.calls_before_start = {};
  }

  wallet::Wallet& wallet() override { return *party_.wallet; }
  bool is_in_use() const override { return !party_.unanswered.empty() || party_.is_being_read; }

 private:
  Party& party_;
  Measures& measures_;
};

Result<> Lane::open(MemberId party, bool cpu_prover) {
  Party& opened = parties_[party];
  const Mode mode = stage_.roster.modes[party];
  if (mode == Mode::hosted) cpu_prover = !stage_.options.delay_prover;
  ++(cpu_prover ? measures_.cpu_prover_wallets : measures_.delay_prover_wallets);
  if (mode == Mode::hosted) {
    size_t lane = 0;
    while (&stage_.host->loop_of({lane}) != &loop_) ++lane;
    opened.seat = stage_.host->add(hosted(party), lane);
    return {};
  }
  const Provers& provers = cpu_prover ? stage_.cpu_provers : stage_.delay_provers;
  opened.proving = std::make_unique<wallet::PooledProving>(
      loop_, provers.workers, provers.prover, stage_.roster.cores[party], proof::kProvingCost);
  if (mode == Mode::asleep) {
    // It catches up on a small machine: the lane's thread and one more.
    opened.scanning = std::make_unique<OneWorker>(stage_.scanning);
    return {};
  }
  opened.lag = std::make_unique<LagMeter>(loop_);
  PLEDGER_TRY(open_alone(party));
  ++stage_.steps_left;
  opened.wallet->when_ready([this, party] { await_quiet_seals(party); });
  return {};
}

bool Lane::is_light(MemberId party) const {
  return stage_.roster.modes[party] == Mode::light || stage_.roster.modes[party] == Mode::asleep;
}

host::Member Lane::hosted(MemberId party) {
  const notes::Seed& seed = stage_.seeds[party];
  const auto open_storage = [this, party, &seed] {
    return open_store(stage_.layout, stage_.workload.name_of(party), seed, /*is_hosted=*/true);
  };
  const auto open_guest = [this, party](wallet::Ports ports) {
    return open_wallet(party, stage_.hosts_validators, std::move(ports))
        .map([&]() -> std::unique_ptr<host::Guest> {
          return std::make_unique<Guest>(parties_.at(party), measures_);
        });
  };
  return {notes::viewing_key(notes::spending_key(seed)), open_storage, open_guest};
}

Result<> Lane::open_wallet(MemberId party,
                           std::shared_ptr<const wallet::KnownValidators> validators,
                           wallet::Ports ports) {
  const auto on_commit = [this, party](Duration making, Duration wait) {
    tracer_.on_commit({elapsed_us(), uint32_t(wait.count()), uint32_t(making.count()), party});
  };
  auto wallet = wallet::Wallet::open(
      stage_.seeds[party], std::move(validators),
      pool::pool_alone(stage_.options.share_transactions), std::move(ports),
      {.feed = is_light(party) ? wallet::FeedMode::light : wallet::FeedMode::full},
      {.on_history = std::bind_front(&Lane::on_history, this, party), .on_commit = on_commit});
  PLEDGER_TRY(wallet);
  (*wallet)->client().observe_verdicts(
      [this, party](uint32_t origin, const protocol::Reply& reply) {
        if (reply.answer == protocol::Answer::judged &&
            reply.receipt.verdict == ledger::Verdict::committed)
          tracer_.on_verdict(party, origin, reply.receipt.position, reply.held_us);
      });
  parties_.at(party).wallet = std::move(*wallet);
  return {};
}

Result<> Lane::open_alone(MemberId party) {
  Party& opened = parties_.at(party);
  const std::string& name = stage_.workload.name_of(party);
  const auto endpoints = stage_.endpoints_of(name);
  PLEDGER_TRY(endpoints);
  opened.transport = std::make_unique<MeteredTransport>(
      loop_, *endpoints, stage_.workload.is_bank(party) ? 0 : stage_.options.wallet_mbit,
      is_light(party));
  const auto storage = open_store(stage_.layout, name, stage_.seeds[party]);
  PLEDGER_TRY(storage);
  opened.storage = *storage;
  return open_wallet(
      party, wallet::KnownValidators::of(stage_.layout.charter()),
      {.loop = loop_,
       .disk = stage_.disk,
       .scanning = opened.scanning ? *opened.scanning : stage_.scanning,
       .proving = *opened.proving,
       .transport = *opened.transport,
       .storage = *storage,
       .listeners = std::vector<wallet::Listener*>(opened.lag ? 1 : 0, opened.lag.get()),
       .check_acts = consortium::check_acts,
       .commons = stage_.commons});
}

void Lane::with_wallet(MemberId party, Use use) {
  std::vector<Use>& waiting = parties_.at(party).waiting;
  waiting.push_back(std::move(use));
  if (waiting.size() == 1) summon(party);
}

void Lane::summon(MemberId party) {
  const Party& wanted = parties_.at(party);
  if (wanted.seat) {
    return stage_.host->visit(*wanted.seat, [this, party](const Result<host::Guest*>& guest) {
      if (guest) return serve_waiting(party);
      if (guest.error().code != "busy") spdlog::warn("the host says: {}", guest.error().message);
      loop_.after(kLookGap, [this, party] { summon(party); });
    });
  }
  if (wanted.scanning && !wanted.wallet) PLEDGER_CHECK(open_alone(party).has_value());
  if (wanted.wallet) serve_waiting(party);  // Otherwise it is restarting.
}

void Lane::serve_waiting(MemberId party) {
  wallet::Wallet& wallet = *parties_.at(party).wallet;
  if (!wallet.ready()) return wallet.when_ready([this, party] { serve_waiting(party); });
  for (const Use& use : std::exchange(parties_.at(party).waiting, {})) use(wallet);
}

void Lane::at_second(double at_s, Task task) {
  const std::chrono::duration<double> wait(std::max(0.0, at_s - elapsed_s()));
  loop_.after(std::chrono::ceil<Duration>(wait), std::move(task));
}

void Lane::schedule_restarts() {
  const std::vector<MemberId> parties =
      restarted_parties(stage_.workload, stage_.options.restarted_wallets);
  for (const MemberId party : parties) {
    if (!parties_.contains(party)) continue;
    at_second(stage_.options.restart_at_s,
              std::bind_front(&Lane::crash, this, party, party == parties.front()));
  }
}

void Lane::crash(MemberId party, bool loses_store) {
  Party& crashed = parties_.at(party);
  Measures so_far = measures_of(crashed);
  so_far.feed.readers = 0;
  so_far.restarted_parties = {party};
  measures_.add(so_far);
  crashed.wallet.reset();
  crashed = {.proving = std::move(crashed.proving),
             .storage = crashed.storage,
             .unanswered = std::move(crashed.unanswered),
             .returned = loses_store ? pool::Balances{} : crashed.returned};
  for (const size_t index : std::exchange(crashed.unanswered, {})) enter(index);
  reopen(party, loses_store);
}

void Lane::reopen(MemberId party, bool loses_store) {
  if (!parties_.at(party).storage.expired()) {  // A write is still under way.
    return loop_.after(kLookGap, [=, this] { reopen(party, loses_store); });
  }
  if (loses_store) remove_all(stage_.layout.wallet_folder(stage_.workload.name_of(party)));
  const Result<> opened = open_alone(party);
  if (opened) return serve_waiting(party);
  // The disk's thread may have let go of the old store, and still be closing it.
  if (opened.error().code == "in_use")
    return loop_.after(kLookGap, [=, this] { reopen(party, /*loses_store=*/false); });
  spdlog::error("a wallet did not open again: {}", opened.error().message);
}

// A wallet is ready once it has every record, and so before it has read these empty seals.
void Lane::await_quiet_seals(MemberId party) {
  const wallet::Follower& follower = parties_.at(party).wallet->follower();
  if (follower.head()->header.number >= stage_.last_quiet_seal &&
      follower.progress().is_light == is_light(party)) {
    --stage_.steps_left;
    return;
  }
  loop_.after(kLookGap, [this, party] { await_quiet_seals(party); });
}

Result<> Lane::open_served(MemberId party) {
  const auto folder = stage_.layout.wallet_folder(stage_.workload.name_of(party));
  const bool is_hosted = stage_.layout.is_hosted(stage_.workload.name_of(party));
  ServedWallet::SharedClient& to_host = to_host_[party % to_host_.size()];
  if (is_hosted && !to_host) {
    const auto client = ServedWallet::connect_to_host(loop_, stage_.layout);
    PLEDGER_TRY(client);
    to_host = *client;
  }
  auto wallet =
      ServedWallet::open(loop_, folder / service::kAdminLoginFile, is_hosted ? to_host : nullptr);
  PLEDGER_TRY(wallet);
  ++stage_.steps_left;
  (*wallet)->read_closing([this](const Result<Closing>& closing) {
    if (!closing) return spdlog::error("a wallet did not open: {}", closing.error().message);
    --stage_.steps_left;
  });
  served_[party] = std::move(*wallet);
  measures_.parties.push_back(
      {party, is_hosted ? Mode::hosted : Mode::full, stage_.roster.cores[party]});
  ++(is_hosted && stage_.options.delay_prover ? measures_.delay_prover_wallets
                                              : measures_.cpu_prover_wallets);
  return {};
}

void Lane::play(Instant start) {
  start_ = start;
  tracer_ = {};
  for (auto& [id, party] : parties_) {
    if (!party.wallet) continue;
    party.counters_before_start = party.wallet->counters();
    party.calls_before_start = party.wallet->client().counts();
    if (party.transport) party.feed_before_start = party.transport->received();
    if (party.lag) party.lag->start();
  }
  for (size_t index = 0; index < stage_.workload.requests.size(); ++index) {
    const MemberId party = stage_.workload.requests[index].party;
    if (parties_.contains(party) || served_.contains(party)) requests_.push_back(index);
  }
  // Proofs count from the first request, so merges in the idle time before it are left out.
  at_second(stage_.workload.first_at_s() - 0.01, [this] {
    for (auto& [id, party] : parties_) {
      if (party.wallet) party.counters_before_start = party.wallet->counters();
      if (party.transport) party.carried_before_requests = party.transport->line().carried();
    }
  });
  ++stage_.steps_left;
  at_second(stage_.workload.first_at_s() + stage_.workload.busy_s(), [this] { note_parties(); });
  schedule_restarts();
  enter_due();
}

void Lane::note_parties() {
  for (const auto& [id, party] : parties_) {
    const auto carried = party.transport ? party.transport->line().carried() : net::Line::Carried{};
    measures_.parties.push_back(
        {.party = id,
         .mode = stage_.roster.modes[id],
         .cores = stage_.roster.cores[id],
         .shares_feed = !stage_.options.shared_feed.empty(),
         .received_bytes = carried.received_bytes - party.carried_before_requests.received_bytes,
         .sent_bytes = carried.sent_bytes - party.carried_before_requests.sent_bytes});
  }
  --stage_.steps_left;
}

double Lane::elapsed_s() const {
  return std::chrono::duration<double>(loop_.now() - start_).count();
}

void Lane::enter_due() {
  const double now_s = elapsed_s();
  for (; entered_ < requests_.size(); ++entered_) {
    const double at_s = stage_.workload.requests[requests_[entered_]].at_s;
    if (at_s > now_s) return at_second(at_s, [this] { enter_due(); });
    enter(requests_[entered_]);
  }
}

void Lane::enter(size_t index) {
  const Request& request = stage_.workload.requests[index];
  if (const auto served = served_.find(request.party); served != served_.end()) {
    const std::string counterparty = request.to ? stage_.workload.name_of(*request.to) : "";
    return served->second->enter(request, counterparty,
                                 std::bind_front(&Lane::on_answer, this, index, elapsed_s()));
  }
  PLEDGER_CHECK(parties_.at(request.party).unanswered.insert(index).second);
  with_wallet(request.party, std::bind_front(&Lane::submit, this, index));
}

void Lane::submit(size_t index, wallet::Wallet& wallet) {
  const Request& request = stage_.workload.requests[index];
  const auto done = std::bind_front(&Lane::on_answer, this, index, elapsed_s());
  const auto final = [this, index, done](const wallet::Answer& answer) {
    if (answer.novelty == wallet::Novelty::fresh)
      measures_.receipts.push_back({uint32_t(index), answer.state.position});
    done(outcome_of(answer));
  };
  const wallet::Order order{to_wallet(request.operation), request.ref, request.amount, request.to,
                            request.clerk};
  const auto final_of_row = [final](size_t, const wallet::Answer& answer) { final(answer); };
  const auto entered = request.is_row() ? wallet.enter_file({order}, {}, final_of_row, {1})
                                        : wallet.enter(order, {.final = final});
  if (entered) return;
  if (entered.error().code == "too_many_pending") {  // As a clerk would, it asks again.
    parties_.at(request.party).unanswered.erase(index);
    return loop_.after(kPauseWhenFull, [this, index] { enter(index); });
  }
  done(fail(entered.error()));
}

void Lane::on_history(MemberId party, const wallet::HistoryEntry& entry) {
  const auto age_ms = static_cast<int64_t>(loop_.unix_time_ms() - entry.unix_time_ms);
  tracer_.on_history(party, entry, elapsed_us() - 1000 * age_ms, elapsed_us());
  if (const auto* decision = std::get_if<wallet::Decision>(&entry.what)) {
    return on_decision(party, *decision, entry.position);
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

void Lane::on_decision(MemberId party, const wallet::Decision& decision,
                       ledger::Position position) {
  const bool is_acceptance = decision.request.operation == to_wallet(Operation::accept);
  const bool is_return = decision.request.operation == to_wallet(Operation::return_payment);
  if (!(is_acceptance || is_return) || decision.outcome != wallet::Outcome::committed) return;
  const auto seen = undecided_.extract({party, decision.request.ref});
  if (!seen) return;
  (is_acceptance ? measures_.acceptances : measures_.returns)
      .push_back({party, uint32_t((seen.mapped() - start_) / std::chrono::milliseconds(1)),
                  uint32_t((loop_.now() - seen.mapped()).count()), position});
  if (awaits_decisions_) --stage_.steps_left;
}

void Lane::catch_up() {
  for (const auto& [id, party] : parties_) {
    if (!stage_.workload.is_bank(id)) continue;
    ++stage_.steps_left;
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
    if (!party.wallet) continue;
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
  for (const auto& [id, party] : parties_) unread_.push_back(id);
  for (size_t begun = 0; begun < (stage_.host ? kClosingsAtOnce : parties_.size()); ++begun)
    read_next_closing();
}

void Lane::read_next_closing() {
  if (unread_.empty()) return;
  const MemberId id = unread_.back();
  unread_.pop_back();
  Party& party = parties_.at(id);
  party.is_being_read = true;
  const auto note = [this, id, &party](const Result<pool::Standing>& standing) {
    if (standing && !stage_.workload.is_bank(id)) {
      const pool::Balances& held = standing->balances;
      stage_.results.closings[id] = Closing{held.limit(), held.drawn, party.returned};
    }
    party.is_being_read = false;
    --stage_.steps_left;
    read_next_closing();
  };
  with_wallet(id, [this, note](wallet::Wallet& wallet) {
    // `on_history` hears of this seal's returns in a later task.
    wallet.catch_up(
        [this, note, &wallet] { loop_.post(std::bind_front(note, pool::standing_of(wallet))); });
  });
}

Measures Lane::measures_of(const Party& party) {
  if (!party.wallet) return {};
  const wallet::Counters& counters = party.wallet->counters();
  const wallet::Counters& before = party.counters_before_start;
  const wallet::Client::Counts& calls = party.wallet->client().counts();
  const auto feed = party.transport ? party.transport->received() : MeteredTransport::Received{};
  return {.proofs = counters.proofs - before.proofs,
          .proofs_again = counters.proofs_again - before.proofs_again,
          .housekeeping_proofs = counters.housekeeping_proofs - before.housekeeping_proofs,
          .calls = calls.calls - party.calls_before_start.calls,
          .envelopes = calls.envelopes - party.calls_before_start.envelopes,
          .busy_answers = calls.busy - party.calls_before_start.busy,
          .feed = {feed.scan_bytes - party.feed_before_start.scan_bytes,
                   feed.detail_bytes - party.feed_before_start.detail_bytes, party.seat ? 0U : 1U},
          .most_proofs_at_once = counters.most_proofs_at_once};
}

Measures Lane::measures() const {
  Measures total = measures_;
  total.commits = tracer_.commits();
  for (const auto& [id, party] : parties_) {
    total.add(measures_of(party));
    if (party.lag) total.worst_lags_ms.push_back(party.lag->worst_ms());
  }
  return total;
}

}  // namespace pledger::bench
