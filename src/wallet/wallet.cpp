#include "wallet/wallet.h"

#include "wallet/desk.h"
#include "wallet/engine.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kFormatTable = "wallet_format";
constexpr uint8_t kFormatVersion = 1;  // Of every table that has no version of its own.
constexpr Duration kPatienceForSeal = std::chrono::seconds(2);

tl::unexpected<Error> catching_up() {
  return fail("catching_up", "the wallet is catching up with the ledger; try again in a moment");
}

Result<> check_format(Store& store) {
  const Bytes key = encode(uint8_t{0});
  const auto version = store.get(kFormatTable, key);
  if (!version) return fail(version.error());
  if (*version) return decode_versioned<std::monostate>(kFormatVersion, **version).map([](auto) {});
  store.put(kFormatTable, key, encode(kFormatVersion));
  return {};
}

class RunningWallet final : public Wallet {
 public:
  RunningWallet(std::shared_ptr<const Client::Validators> ledger, Ports ports,
                const Options& options, Observers observers)
      : ports_(std::move(ports)),
        observers_(std::move(observers)),
        store_(ports_.loop, ports_.disk, ports_.storage),
        client_(ports_.loop, ports_.transport, std::move(ledger), &ports_.scanning),
        book_(store_, [this](SharedRecord record) { announce(std::move(record)); }),
        engine_({ports_, store_, client_, book_, counters_, observers_}, options),
        desk_({ports_.loop, store_, book_, counters_, options.max_pending,
               [this](Record& record) { engine_.on_entered(record); }}) {}

  Result<> open(const notes::SpendingKey& key, const ledger::LedgerId& ledger) {
    PLEDGER_TRY(check_format(store_));
    PLEDGER_TRY(book_.load());
    std::vector<Listener*> listeners = ports_.other_contracts;
    listeners.push_back(&engine_);
    auto follower = Follower::open(
        {ports_.loop, ports_.scanning, ports_.transport, client_, store_, ports_.shared_feed},
        ledger, notes::viewing_key(key), std::move(listeners));
    if (!follower) return fail(follower.error());
    follower_ = std::move(*follower);
    PLEDGER_TRY(engine_.open(*follower_, key));
    follower_->catch_up([this] { on_ready(); });
    return {};
  }

  bool ready() const override { return is_ready_; }
  void when_ready(Task task) override {
    if (is_ready_) return ports_.loop.post(lifetime_.guard(std::move(task)));
    awaiting_ready_.push_back(std::move(task));
  }
  void catch_up(Task task) override {
    follower_->catch_up([this, task = std::move(task)]() mutable { when_ready(std::move(task)); });
  }

  Result<> enter(Order order, Replies replies) override {
    PLEDGER_TRY(check_can_enter());
    return desk_.enter(pool_state()->registry(), follower_->self()->id, std::move(order),
                       std::move(replies));
  }

  Result<> enter_file(std::vector<Order> orders, Callback<std::vector<Novelty>> saved,
                      FileReply final) override {
    PLEDGER_TRY(check_can_enter());
    return desk_.enter_file(pool_state()->registry(), follower_->self()->id, std::move(orders),
                            std::move(saved), std::move(final));
  }

  Result<std::optional<RequestState>> find(Operation operation,
                                           std::string_view ref) const override {
    if (!is_ready_) return catching_up();
    return notes::normalise_ref(ref)
        .and_then([&](const std::string& normal) { return book_.find(operation, normal); })
        .map([](const SharedRecord& record) {
          return record ? std::optional(record->state()) : std::nullopt;
        });
  }

  std::vector<RequestState> pending(size_t limit) const override {
    std::vector<RequestState> states;
    for (const auto& [ticket, record] : book_.pending()) {
      if (states.size() == limit) break;
      states.push_back(record->state());
    }
    return states;
  }

  Result<Standing> standing() const override {
    if (!is_ready_) return catching_up();
    const pool::Balances balances = engine_.balances();
    const Book::InFlight& in_flight = book_.in_flight();
    return Standing{.balances = balances,
                    .change_in_flight = in_flight.change,
                    .in_flight = in_flight.amounts,
                    .available = std::max(Amount{}, balances.room + in_flight.change.room),
                    .pending = book_.pending().size()};
  }

  void when_current(Callback<Result<>> done) override {
    // Whichever comes first takes the callback: the seal, or the end of patience.
    const auto reply = [done = std::make_shared<decltype(done)>(std::move(done))](Result<> result) {
      if (*done) std::exchange(*done, nullptr)(std::move(result));
    };
    const Duration patience = is_ready_ ? kPatienceForSeal : Duration{};
    ports_.loop.after(patience, lifetime_.guard([reply] { reply(catching_up()); }));
    if (is_ready_) follower_->when_reached(engine_.committed_end(), [reply] { reply({}); });
  }

  void history(HistoryQuery query, Callback<Result<std::vector<HistoryEntry>>> done) override {
    when_current(
        [this, query = std::move(query), done = std::move(done)](Result<> current) mutable {
          if (!current) return done(fail(current.error()));
          store_.history(std::move(query),
                         [done = std::move(done)](Result<std::vector<HistoryRow>> rows) mutable {
                           done(rows.and_then(from_rows));
                         });
        });
  }

  pool::State::Ptr pool_state() const override {
    return follower_->head() ? follower_->head()->pool : nullptr;
  }
  const Counters& counters() const override { return counters_; }
  std::optional<Error> fault() const override {
    if (follower_->failure()) return follower_->failure();
    return store_.failure() ? store_.failure() : engine_.fault();
  }

  Follower& follower() override { return *follower_; }
  Client& client() override { return client_; }
  Store& store() override { return store_; }

 private:
  void on_ready() {
    is_ready_ = true;
    engine_.start();
    for (Task& task : std::exchange(awaiting_ready_, {})) when_ready(std::move(task));
  }

  Result<> check_can_enter() const {
    if (follower_->failure()) return fail(*follower_->failure());
    if (!is_ready_) return catching_up();
    if (follower_->self() != nullptr) return {};
    return fail("not_a_member", "the consortium has not admitted this wallet's key");
  }

  // In a task of its own, so that those who are told may enter more.
  void announce(SharedRecord record) {
    ++(record->state().outcome == pool::Outcome::committed ? counters_.committed
                                                           : counters_.refused);
    if (record->waiters.empty() && !observers_.on_outcome) return;
    ports_.loop.post(lifetime_.guard([this, record = std::move(record)] {
      for (auto& waiter : std::exchange(record->waiters, {})) waiter(record->state());
      if (observers_.on_outcome) observers_.on_outcome(record->state());
    }));
  }

  Ports ports_;
  Observers observers_;
  Counters counters_;
  Store store_;
  Client client_;
  Book book_;
  Engine engine_;
  Desk desk_;
  std::unique_ptr<Follower> follower_;
  bool is_ready_ = false;
  std::vector<Task> awaiting_ready_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Wallet>> Wallet::open(const notes::Seed& seed,
                                             std::shared_ptr<const Client::Validators> ledger,
                                             Ports ports, Options options, Observers observers) {
  const ledger::LedgerId id = ledger->ledger;
  auto wallet = std::make_unique<RunningWallet>(std::move(ledger), std::move(ports), options,
                                                std::move(observers));
  PLEDGER_TRY(wallet->open(notes::spending_key(seed), id));
  return wallet;
}

}  // namespace pledger::wallet
