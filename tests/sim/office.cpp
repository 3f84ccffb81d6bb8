#include "sim/office.h"

#include <ranges>

#include "consortium/act_check.h"
#include "contracts/auction/wallet/auctioneer.h"
#include "contracts/pool/wallet/line_rules.h"
#include "sim/lenders.h"
#include "wallet/sync/carried_tables.h"
#include "wallet/sync/keyring.h"

namespace pledger::sim {
namespace {

constexpr Duration kAttendGap = 300ms;

void read_history(wallet::Wallet& wallet, Callback<const History&> done) {
  wallet.history({.newest_first = false, .limit = 10'000},
                 [done = std::move(done)](const Result<History>& history) mutable {
                   if (history) done(*history);
                 });
}

}  // namespace

Office::Office(World& world, Relays& relays, const CallCheck& calls, Books& books, MemberId member,
               std::string name)
    : slowest_proof(world.dice.any_of<Duration>({20ms, 300ms, 1500ms})),
      world_(world),
      relays_(relays),
      calls_(calls),
      books_(books),
      member_(member),
      name_(std::move(name)) {
  start();
}

Office::~Office() { stop(false); }

void Office::start() {
  // Opening a real database syncs what a killed wallet left unsynced.
  if (is_in_group_ || wallet_ || !storage_->sync()) return;
  turn_to(open(storage_, nullptr));
}

Office::Running Office::open(std::shared_ptr<wallet::Storage> storage, wallet::Replication* group) {
  world_.trace("start {}", name_);
  Process& process = world_.start_process(name_);
  Running running{&process};
  running.transport = relays_.connect(process);
  running.proving = std::make_unique<LateProving>(process, &slowest_proof,
                                                  world_.dice.any_of({1, 4, 64}), world_, calls_);
  running.proving->on_proved = [this](const ledger::Statement& statement) { on_proved(statement); };
  wallet::Contracts contracts = pool::pool_alone(!world_.dice.one_in(4));
  contracts.push_back(std::make_unique<auction::Auctioneer>());
  wallet::Ports ports{process,
                      process.add_thread(&slowest_sync),
                      process.add_pool(&slowest_scan_),
                      *running.proving,
                      *running.transport,
                      std::move(storage),
                      {},
                      consortium::check_acts};
  ports.replication = group;
  const bool is_light = world_.has_light_wallets && !world_.dice.one_in(6);
  auto opened = wallet::Wallet::open(
      world_.founding.seeds[member_][key_number_],
      wallet::Client::Validators::of(world_.founding.genesis->charter), std::move(contracts), ports,
      {.feed = is_light ? wallet::FeedMode::light : wallet::FeedMode::full});
  if (opened) {
    running.wallet = std::move(*opened);
  } else {
    world_.trace("{} does not open: {}", name_, opened.error().message);
  }
  return running;
}

void Office::turn_to(Running running) {
  process_ = running.process;
  transport_ = std::move(running.transport);
  proving_ = std::move(running.proving);
  wallet_ = std::move(running.wallet);
  if (!wallet_) return;
  wallet_->when_ready(while_current([this] {
    keep_attending();
    if (closing_step_ != nullptr) (this->*closing_step_)();
  }));
}

Office::Running Office::leave() {
  for (auto& [id, ticket] : tickets_) ticket.is_entered = false;
  return {std::exchange(process_, nullptr), std::move(transport_), std::move(proving_),
          std::move(wallet_)};
}

void Office::stop(bool cuts_power) {
  if (is_in_group_) return;
  if (cuts_power) storage_ = storage_->after_power_cut();
  if (!wallet_) return;
  world_.trace("{} {}", cuts_power ? "cut the power of" : "kill", name_);
  process_->kill();
  leave();
}

void Office::join_group() {
  stop(false);
  is_in_group_ = true;
}

Process& Office::open_for_leader(std::shared_ptr<wallet::Storage> storage,
                                 wallet::Replication& group, bool is_newest) {
  Running running = open(std::move(storage), &group);
  Process& process = *running.process;
  if (!is_newest) return *deposed_.emplace_back(std::move(running)).process;
  if (process_ != nullptr) deposed_.push_back(leave());
  turn_to(std::move(running));
  return process;
}

void Office::close_for_leader(Process& process) {
  process.kill();
  if (&process == process_) leave();
  deposed_.remove_if([&](const Running& running) { return running.process == &process; });
}

void Office::replace_storage(Storage storage) {
  if (is_in_group_) return;
  stop(false);
  storage_ = std::move(storage);
  for (auto& [id, ticket] : tickets_) ticket.is_saved = false;
  ++restores_;
  world_.was_copied[member_] = true;
  ++world_.report[Count::wallet_restores];
}

Office::Storage Office::store_for(size_t key_number) {
  Storage storage = std::make_shared<wallet::MemoryStorage>();
  if (!carries_store || key_number != key_number_ + 1) return storage;
  const Storage old = storage_->after_power_cut();
  const auto key = [&](size_t number) {
    return notes::viewing_key(notes::spending_key(world_.founding.seeds[member_][number]));
  };
  // A later key's store is of use only once it has learnt the keys before it.
  const bool knows_keys = key_number_ == 0 || old->get("sync.earlier_keys", {}).value();
  if (!knows_keys || !storage->apply(carried_part_of(old->whole())) ||
      !wallet::Keyring::hand_over(*storage, key(key_number_), key(key_number))) {
    return std::make_shared<wallet::MemoryStorage>();
  }
  ++world_.report[Count::carried_stores];
  return storage;
}

void Office::change_seed(size_t key_number) {
  if (key_number == key_number_) return;
  world_.trace("{} gets seed {}", name_, key_number);
  const bool was_up = wallet_ != nullptr;
  Storage storage = store_for(key_number);
  if (was_up) with_old_keys_[key_number_] = leave();
  key_number_ = key_number;
  replace_storage(std::move(storage));
  if (was_up) start();
}

const wallet::SealView* Office::head() const {
  return wallet_ && wallet_->ready() ? &*wallet_->follower().head() : nullptr;
}

std::optional<pool::Balances> Office::balances() const {
  if (!wallet_ || !wallet_->ready()) return std::nullopt;
  return pool::standing_of(*wallet_).value().balances;
}

void Office::enter(const std::vector<wallet::Order>& orders) {
  for (const wallet::Order& order : orders) {
    books_.on_entered(member_, order, calls_.told_end());
    tickets_[next_ticket_++] = {order};
  }
  if (wallet_) process_->post(while_current([this] { attend(); }));
}

void Office::keep_attending() {
  attend();
  process_->after(kAttendGap, while_current([this] { keep_attending(); }));
}

// A saved order is never entered again: the wallet has promised it an outcome.
void Office::attend() {
  if (!wallet_->ready()) return;
  std::vector<uint64_t> unsaved;
  std::vector<uint64_t> saved;
  for (const auto& [id, ticket] : tickets_) {
    if (ticket.order.needs_approval) approve_sometimes(ticket.order);
    if (!ticket.is_entered) (ticket.is_saved ? saved : unsaved).push_back(id);
  }
  for (const uint64_t id : saved) ask_after(id);
  if (unsaved.size() > 1 && world_.dice.one_in(2)) return enter_file(unsaved);
  for (const uint64_t id : unsaved) enter_one(id);
}

// Only a ticket's own approver sees to it, so that those of a group and of auctions are left alone.
void Office::approve_sometimes(const wallet::Order& order) {
  if (!world_.is_calm && !world_.dice.one_in(3)) return;
  const auto state = wallet_->find(order.operation, order.ref).value();
  if (!state || !state->is_held) return;
  world_.trace("{} approves {}", name_, order.ref);
  books_.on_approved(member_, order, calls_.told_end());
  (void)wallet_->approve(std::array{state->request}, "approver");  // The next look tries again.
}

void Office::enter_one(uint64_t id) {
  Ticket& ticket = tickets_.at(id);
  const auto entered = wallet_->enter(
      ticket.order, {[this, id, at = restores_](const wallet::Answer&) { on_saved(id, at); },
                     while_current(std::bind_front(&Office::answer, this, id))});
  ticket.is_entered = entered.has_value();
  if (!entered) world_.leaks.scan_text(entered.error().message, "an error");
}

void Office::enter_file(const std::vector<uint64_t>& ids) {
  std::vector<wallet::Order> orders;
  orders.reserve(ids.size());
  for (const uint64_t id : ids) orders.push_back(tickets_.at(id).order);
  const auto entered = wallet_->enter_file(
      std::move(orders),
      [this, ids, at = restores_](const std::vector<wallet::Novelty>&) {
        for (const uint64_t id : ids) on_saved(id, at);
      },
      while_current(
          [this, ids](size_t row, const wallet::Answer& given) { answer(ids[row], given); }));
  for (const uint64_t id : ids) tickets_.at(id).is_entered = entered.has_value();
}

// A deposed leader's word counts too, though its successor may have answered by then. That of a
// wallet with an old seed does not.
void Office::on_saved(uint64_t id, size_t restores) {
  if (restores != restores_) return;
  if (const auto ticket = tickets_.find(id); ticket != tickets_.end())
    ticket->second.is_saved = true;
}

void Office::ask_after(uint64_t id) {
  const wallet::Order& order = tickets_.at(id).order;
  const auto state = wallet_->find(order.operation, order.ref).value();
  world_.report.require(state.has_value(), Promise::saved_is_kept, "a saved request is gone");
  if (!state || !state->outcome) return;
  const bool is_same = wallet_->catalogue().same_content(order.request(), state->request);
  answer(id, {is_same ? wallet::Novelty::repeat : wallet::Novelty::conflict, *state});
}

void Office::answer(uint64_t id, const wallet::Answer& answer) {
  const auto ticket = tickets_.extract(id);
  world_.report.require(!ticket.empty(), Promise::exactly_once, "an order was answered twice");
  if (ticket.empty()) return;
  world_.trace("answer {} {} round {}: {} at {}",
               wallet_->catalogue().name_of(answer.state.request.operation),
               answer.state.request.ref, answer.state.request.round,
               answer.state.outcome ? to_string(pool::from_wallet(*answer.state.outcome)) : "none",
               answer.state.position);
  books_.on_answer(member_, ticket.mapped().order, answer);
  answered_.push_back(answer.state);
}

void Office::look_at_history() {
  if (!wallet_) return;
  process_->post(while_current([this] {
    // Until the act, a wallet with a new seed is a stranger's.
    if (wallet_->follower().self() == nullptr) return;
    read_history(*wallet_, [this, answered = answered_](const History& history) {
      books_.on_history(member_, history, answered);
    });
  }));
}

void Office::with_ready_wallet(Callback<wallet::Wallet&> use) {
  if (!wallet_) return;
  process_->post(while_current([this, use = std::move(use)]() mutable {
    if (wallet_->ready()) use(*wallet_);
  }));
}

bool Office::has_answered_all() const {
  return tickets_.empty() && wallet_ && wallet_->ready() && wallet_->pending().empty();
}

void Office::catch_up() {
  closing_step_ = &Office::catch_up;
  has_caught_up_ = false;
  read_old_histories();
  if (!wallet_) return;
  process_->post(while_current(
      [this] { wallet_->catch_up(while_current([this] { has_caught_up_ = true; })); }));
}

void Office::read_old_histories() {
  for (auto& [number, old] : with_old_keys_) {
    old.process->post([this, number = number, &wallet = *old.wallet] {
      read_history(wallet, std::bind_front(&Books::on_old_history, &books_, number));
    });
  }
}

bool Office::has_returned_all() const {
  const std::optional<pool::Balances> held = balances();
  if (!has_caught_up_ || !held || !has_answered_all()) return false;
  const auto& engine = wallet_->contract<pool::Engine>();
  std::vector due = unasked_requests(engine.book(), *held, 1);
  engine.lending().add_unasked(due, *held - engine.book().reserve(), 1);
  engine.late_acceptances().add_cancellations(due, (*held - engine.book().reserve()).cash, 1);
  return due.empty();
}

void Office::close_books() {
  closing_step_ = &Office::close_books;
  if (!wallet_ || has_closed_books_) return;
  process_->post(while_current([this] {
    // A disk that was full just now refuses reads until the store has tried its write again.
    if (wallet_->store().failure()) return process_->after(100ms, [this] { close_books(); });
    wallet_->catch_up(while_current([this] {
      read_history(*wallet_, while_current([this](const History& history) {
        if (has_closed_books_) return;
        world_.report.require(wallet_->pending().empty(), Promise::books_balance,
                              "an idle wallet has requests pending");
        world_.report.require(wallet_->counters().faults == 0, Promise::verdict_is_right,
                              "a wallet made a proof that failed");
        books_.on_history(member_, history, answered_);
        check_sums(world_.report, loans_held_by(*wallet_));
        const pool::LineBook& book = wallet_->contract<pool::Engine>().book();
        books_.on_closing(member_, {history, pool::standing_of(*wallet_).value(), book.lines(),
                                    book.payments().open()});
        has_closed_books_ = true;
      }));
    }));
  }));
}

std::string Office::describe_wait() const {
  if (!wallet_) return fmt::format("{} is down", name_);
  std::vector<std::string> pending;
  for (const auto& [ticket, record] : wallet_->pending() | std::views::take(3)) {
    const wallet::Request& request = record->state().request;
    pending.push_back(fmt::format("{} {}", static_cast<int>(request.operation), request.ref));
  }
  return fmt::format("{} has {} unanswered from {}, and {} pending from [{}]; {}", name_,
                     tickets_.size(), tickets_.empty() ? "" : tickets_.begin()->second.order.ref,
                     wallet_->pending().size(), fmt::join(pending, ", "),
                     wallet_->fault()
                         .value_or(Error{.message = wallet_->ready() ? "ready" : "not ready"})
                         .message);
}

}  // namespace pledger::sim
