#include "sim/office.h"

#include "consortium/act_check.h"
#include "contracts/auction/wallet/auctioneer.h"

namespace pledger::sim {
namespace {

constexpr Duration kAttendGap = 300ms;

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
  if (wallet_ || !storage_->sync()) return;
  world_.trace("start {}", name_);
  Process& process = *(process_ = &world_.start_process(name_));
  transport_ = relays_.connect(process);
  proving_ = std::make_unique<LateProving>(process, &slowest_proof, world_.dice.any_of({1, 4, 64}),
                                           world_, calls_);
  proving_->on_proved = [this](const ledger::Statement& statement) { on_proved(statement); };
  wallet::Contracts contracts = pool::pool_alone(!world_.dice.one_in(4));
  contracts.push_back(std::make_unique<auction::Auctioneer>());
  const wallet::Ports ports{process,
                            process.add_thread(&slowest_sync),
                            process.add_pool(&slowest_scan_),
                            *proving_,
                            *transport_,
                            storage_,
                            nullptr,
                            {},
                            consortium::check_acts};
  auto opened =
      wallet::Wallet::open(world_.founding.seeds[member_],
                           wallet::Client::Validators::of(world_.founding.genesis->charter),
                           std::move(contracts), ports);
  if (!opened) return world_.trace("{} does not open: {}", name_, opened.error().message);
  wallet_ = std::move(*opened);
  wallet_->when_ready([this] { keep_attending(); });
}

void Office::stop(bool cuts_power) {
  if (cuts_power) storage_ = storage_->after_power_cut();
  if (!wallet_) return;
  world_.trace("{} {}", cuts_power ? "cut the power of" : "kill", name_);
  process_->kill();
  wallet_.reset();
  for (auto& [id, ticket] : tickets_) ticket.is_entered = false;
}

void Office::replace_storage(Storage storage) {
  stop(false);
  storage_ = std::move(storage);
  for (auto& [id, ticket] : tickets_) ticket.is_saved = false;
  ++restores_;
  ++world_.report[Count::wallet_restores];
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
  if (wallet_) process_->post([this] { attend(); });
}

void Office::keep_attending() {
  attend();
  process_->after(kAttendGap, [this] { keep_attending(); });
}

// A saved order is never entered again: the wallet has promised it an outcome.
void Office::attend() {
  if (!wallet_->ready()) return;
  std::vector<uint64_t> unsaved;
  std::vector<uint64_t> saved;
  for (const auto& [id, ticket] : tickets_) {
    if (!ticket.is_entered) (ticket.is_saved ? saved : unsaved).push_back(id);
  }
  for (const uint64_t id : saved) ask_after(id);
  if (unsaved.size() > 1 && world_.dice.one_in(2)) return enter_file(unsaved);
  for (const uint64_t id : unsaved) enter_one(id);
}

void Office::enter_one(uint64_t id) {
  Ticket& ticket = tickets_.at(id);
  const auto entered = wallet_->enter(
      ticket.order, {[this, id](const wallet::Answer&) { tickets_.at(id).is_saved = true; },
                     std::bind_front(&Office::answer, this, id)});
  ticket.is_entered = entered.has_value();
  if (!entered) world_.leaks.scan_text(entered.error().message, "an error");
}

void Office::enter_file(const std::vector<uint64_t>& ids) {
  std::vector<wallet::Order> orders;
  orders.reserve(ids.size());
  for (const uint64_t id : ids) orders.push_back(tickets_.at(id).order);
  const auto entered = wallet_->enter_file(
      std::move(orders),
      [this, ids](const std::vector<wallet::Novelty>&) {
        for (const uint64_t id : ids) tickets_.at(id).is_saved = true;
      },
      [this, ids](size_t row, const wallet::Answer& given) { answer(ids[row], given); });
  for (const uint64_t id : ids) tickets_.at(id).is_entered = entered.has_value();
}

void Office::ask_after(uint64_t id) {
  const wallet::Order& order = tickets_.at(id).order;
  const auto state = wallet_->find(order.operation, order.ref).value();
  world_.report.require(state.has_value(), Promise::saved_is_kept, "a saved request is gone");
  if (!state || !state->outcome) return;
  const bool is_same = state->request.amount == order.amount && state->request.to == order.to;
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

void Office::read_history(Callback<const History&> done) {
  wallet_->history({.newest_first = false, .limit = 10'000},
                   [done = std::move(done)](const Result<History>& history) mutable {
                     if (history) done(*history);
                   });
}

void Office::look_at_history() {
  if (!wallet_) return;
  process_->post([this] {
    read_history([this, answered = answered_](const History& history) {
      books_.on_history(member_, history, answered);
    });
  });
}

void Office::with_ready_wallet(Callback<wallet::Wallet&> use) {
  if (!wallet_) return;
  process_->post([this, use = std::move(use)]() mutable {
    if (wallet_->ready()) use(*wallet_);
  });
}

bool Office::has_answered_all() const {
  return tickets_.empty() && wallet_ && wallet_->ready() && wallet_->pending().empty();
}

void Office::close_books() {
  process_->post([this] {
    wallet_->catch_up([this] {
      read_history([this](const History& history) {
        const pool::Standing standing = pool::standing_of(*wallet_).value();
        world_.report.require(
            standing.available == standing.balances.room && wallet_->pending().empty(),
            Promise::books_balance, "an idle wallet has notes locked");
        world_.report.require(wallet_->counters().faults == 0, Promise::verdict_is_right,
                              "a wallet made a proof that failed");
        books_.on_history(member_, history, answered_);
        books_.on_closing(member_, history, standing.balances);
        has_closed_books_ = true;
      });
    });
  });
}

std::string Office::describe_wait() const {
  if (!wallet_) return fmt::format("{} is down", name_);
  return fmt::format("{} has {} unanswered from {}; {}", name_, tickets_.size(),
                     tickets_.empty() ? "" : tickets_.begin()->second.order.ref,
                     wallet_->fault()
                         .value_or(Error{.message = wallet_->ready() ? "ready" : "not ready"})
                         .message);
}

}  // namespace pledger::sim
