#include "wallet/wallet.h"

#include "notes/ref.h"
#include "wallet/desk.h"
#include "wallet/link/slots.h"
#include "wallet/marks.h"
#include "wallet/outage.h"
#include "wallet/reader.h"
#include "wallet/sync/ledger_clock.h"
#include "wallet/sync/light_source.h"
#include "wallet/sync/scan_source.h"
#include "wallet/upgrade/left_host.h"
#include "wallet/upgrade/old_references.h"
#include "wallet/upgrade/tables.h"

namespace pledger::wallet {
namespace {

constexpr Duration kPatienceForSeal = std::chrono::seconds(2);
constexpr size_t kMostSlotsAwaited = 15;  // Besides, for the rows before a light wallet's own.

constexpr std::string_view kCertificateTable = "certificate.1";  // It has one row, with no key.

std::optional<RequestState> state_if_any(const SharedRecord& record) {
  return record ? std::optional(record->state()) : std::nullopt;
}

Catalogue catalogue_of(const Contracts& contracts) {
  std::vector<const Vocabulary*> vocabularies;
  for (const auto& contract : contracts) vocabularies.push_back(&contract->vocabulary());
  return Catalogue(std::move(vocabularies));
}

Marks* marks_among(const Contracts& contracts) {
  for (const auto& contract : contracts) {
    if (auto* marks = dynamic_cast<Marks*>(contract.get())) return marks;
  }
  return nullptr;
}

// The clock learns most from a seal that has just come.
struct ClocksEar final : Listener {
  explicit ClocksEar(std::optional<LedgerClock>& clock) : clock(clock) {}
  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const SealView&, std::span<const Finding>) override {
    if (clock) clock->look();
  }

  std::optional<LedgerClock>& clock;
};

class RunningWallet final : public Wallet, Host {
 public:
  RunningWallet(const notes::Seed& seed, std::shared_ptr<const Client::Validators> ledger,
                Contracts contracts, Ports ports, const Options& options, Observers observers)
      : key_(notes::spending_key(seed)),
        ports_(std::move(ports)),
        observers_(std::move(observers)),
        check_may_act_(options.check_may_act),
        is_only_copy_(options.is_only_copy),
        may_send_(options.may_send),
        store_(ports_.loop, ports_.disk, ports_.storage, ports_.replication),
        client_(ports_.loop, ports_.transport, ledger, &ports_.scanning),
        contracts_(std::move(contracts)),
        marks_(marks_among(contracts_)),
        catalogue_(catalogue_of(contracts_)),
        book_(
            ports_.loop, store_, catalogue_,
            [this](SharedRecord record) { announce(std::move(record)); }, observers_.on_hold_ended),
        left_host_({ports_.loop, ports_.scanning, ports_.transport, store_, std::move(ledger),
                    ports_.check_acts, ports_.commons, notes::address_of(notes::viewing_key(key_)),
                    [this] { reopen(); }}),
        desk_({ports_.loop, store_, book_, contracts_, catalogue_, counters_, options.max_pending,
               [this] {
                 return follower_->check_key().and_then(check_may_act_).and_then([this] {
                   return losses().check_confirmed();
                 });
               },
               std::bind_front(&RunningWallet::check, this),
               std::bind_front(&RunningWallet::on_entered, this),
               [this] { return clock_->now_ms(); }}),
        reader_({ports_.loop, *this, contracts_, catalogue_, store_, book_, observers_, recovery_,
                 [this] { reopen(); }}) {}

  Result<> open(FeedMode feed) {
    const Result<LastWriter> last_writer = last_writer_of(store_);
    PLEDGER_TRY(last_writer);
    PLEDGER_TRY(upgrade_tables(store_));
    PLEDGER_TRY(left_host_.open(*last_writer));
    const auto unanswered = book_.load();
    PLEDGER_TRY(unanswered);
    PLEDGER_TRY(old_references_.start());
    PLEDGER_TRY(outage_.load());
    PLEDGER_TRY(recovery_.load());
    const auto may_hear = [this] { return !is_closing_ && outage_.may_hear(); };
    client_.observe_outages([this] { on_stall(); }, may_hear);
    std::vector<Listener*> listeners = ports_.listeners;
    listeners.push_back(&reader_);
    listeners.push_back(&clocks_ear_);
    auto follower = ports_.open_follower(
        {.loop = ports_.loop,
         .workers = ports_.scanning,
         .client = client_,
         .store = store_,
         .check_acts = ports_.check_acts,
         .scratch = {ports_.scratch_folder},
         .commons = ports_.commons,
         .may_hear = may_hear,
         .on_starting_over = [this] { on_starting_over(); },
         .epoch = recovery_.epoch(),
         .on_recovery = [this] { recovery_.on_recovery(); },
         .source = feed == FeedMode::light ? light_source : scan_source,
         .on_tip = [this] { on_tip(); },
         .next_start = [this] { return recovery_.next_start(); },
         .reads_attachments =
             [this](ledger::SealNumber seal) {
               return std::ranges::any_of(
                   contracts_, [&](const auto& one) { return one->reads_attachments(seal); });
             }},
        client_.validators().ledger, notes::viewing_key(key_), std::move(listeners));
    PLEDGER_TRY(follower);
    follower_ = std::move(*follower);
    PLEDGER_TRY(recovery_.open(*follower_));
    clock_.emplace(ports_.loop, client_, *follower_, [this] { outbox_->wake(); });
    outbox_.emplace(Outbox::Parts{ports_, contracts_, store_, client_, *follower_, *clock_, book_,
                                  counters_, observers_, notes::viewing_key(key_), is_only_copy_});
    PLEDGER_TRY(reader_.open(*ports_.storage, *outbox_, *follower_));
    for (const auto& contract : contracts_) PLEDGER_TRY(contract->open(*this));
    for (const auto& [ticket, record] : *unanswered) {
      if (!catalogue_.knows(record->request().operation)) {
        return fail("unknown_version", "the store has a request of a contract that is not known");
      }
      if (!recovery_.is_rereading()) on_entered(record);
    }
    follower_->catch_up([this] { on_ready(); });
    return {};
  }

  bool ready() const override { return is_ready_; }
  bool is_at_rest() const override {
    if (is_closing_ || !store_.is_all_saved() || !outbox_->is_empty()) return false;
    if (has_feed_failed() || reader_.fault()) return true;
    if (!is_ready_ || !follower_->has_applied_head()) return false;
    if (!follower_->check_key() || !losses().check_confirmed() || is_withheld_) return true;
    return book_.pending().empty() && std::ranges::none_of(contracts_, &Contract::has_duties);
  }

  void when_ready(Task task) override {
    if (is_ready_) return ports_.loop.post(lifetime_.guard(std::move(task)));
    awaiting_ready_.emplace_back(lifetime_.guard(std::move(task)));
  }
  void catch_up(Task task) override {
    follower_->catch_up([this, task = std::move(task)]() mutable { when_ready(std::move(task)); });
  }

  Result<> enter(Order order, Replies replies) override {
    PLEDGER_TRY(check_can_enter());
    PLEDGER_TRY(check_can_show());
    return desk_.enter(std::move(order), std::move(replies));
  }
  Result<> check_room_for(std::vector<Order> orders) const override {
    return check_can_enter() ? desk_.check_room_for(std::move(orders)) : Result<>();
  }
  Result<> enter_file(std::vector<Order> orders, Callback<std::vector<Novelty>> saved,
                      FileReply final, FileId file) override {
    PLEDGER_TRY(check_can_enter());
    return desk_.enter_file(std::move(orders), std::move(saved), std::move(final), file);
  }
  Result<> approve(std::span<const Request> requests, const std::string& approver) override {
    PLEDGER_TRY(check_can_enter());
    return desk_.approve(requests, approver);
  }
  Result<> decline(std::span<const Request> requests, Outcome outcome,
                   const std::string& clerk) override {
    PLEDGER_TRY(check_can_enter());
    return desk_.decline(requests, outcome, clerk);
  }

  Result<std::optional<RequestState>> find(Operation operation,
                                           std::string_view ref) const override {
    PLEDGER_TRY(check_can_show());
    return notes::normalise_ref(ref)
        .and_then([&](const std::string& normal) { return book_.find(operation, normal); })
        .map(state_if_any);
  }
  Result<std::optional<RequestState>> find_last_try(Operation operation,
                                                    const std::string& ref) const override {
    PLEDGER_TRY(check_can_show());
    return book_.find_last_try(operation, ref).map(state_if_any);
  }

  Result<std::optional<RequestState>> find_last_of(Operation operation,
                                                   std::string_view ref) const override {
    PLEDGER_TRY(check_can_show());
    return notes::normalise_ref(ref).and_then(
        [&](const std::string& normal) { return book_.find_last_of(operation, normal); });
  }
  Result<std::optional<RequestState>> find_lasting_commit(const Request& asked) const override {
    PLEDGER_TRY(check_can_show());
    return book_.find_lasting_commit(asked);
  }
  Result<std::vector<std::string>> refs_like(const Request& request) const override {
    if (!old_references_.is_done()) return catching_up();
    return book_.index().refs_like(request);
  }
  Result<std::vector<RequestState>> latest_tries(Operation operation,
                                                 const std::string& ref) const override {
    return book_.latest_tries(operation, ref);
  }
  Result<> when_final(const Request& request, Duration patience,
                      Callback<const Answer&> done) override {
    PLEDGER_TRY(check_can_show());
    return desk_.when_final(request, patience, std::move(done));
  }
  const Book::ByTicket& held() const override { return book_.held(); }
  const Book::ByTicket& pending() const override { return book_.pending(); }
  std::vector<SharedRecord> unsealed() const override { return book_.unsealed(); }

  void when_current(Callback<Result<>> done) override {
    if (!is_ready_) {
      const Result<> whole = catching_up();
      return ports_.loop.post(lifetime_.guard(std::bind_front(std::move(done), whole)));
    }
    // Whichever comes first takes the callback: the seal, or the end of patience.
    const auto reply = [done = std::make_shared<decltype(done)>(std::move(done))](Result<> result) {
      if (*done) std::exchange(*done, nullptr)(std::move(result));
    };
    const int64_t slots = std::min(follower_->progress().waiting_rows, kMostSlotsAwaited);
    ports_.loop.after(kPatienceForSeal + slots * Slots::kLongestGap,
                      lifetime_.guard([this, reply] { reply(catching_up()); }));
    follower_->when_reached(outbox_->committed_end(), [reply] { reply({}); });
  }

  void history(HistoryQuery query, Callback<Result<std::vector<HistoryEntry>>> done) override {
    if (!is_ready_) {
      const Result<std::vector<HistoryEntry>> none = catching_up();
      return ports_.loop.post(lifetime_.guard(std::bind_front(std::move(done), none)));
    }
    when_current(
        [this, query = std::move(query), done = std::move(done)](Result<> current) mutable {
          current ? more_history(std::move(query), std::move(done)) : done(fail(current.error()));
        });
  }
  void more_history(HistoryQuery query, Callback<Result<std::vector<HistoryEntry>>> done) override {
    store_.history(std::move(query),
                   [this, done = std::move(done)](Result<std::vector<HistoryRow>> rows) mutable {
                     done(is_ready_ ? rows.and_then(from_rows) : catching_up());
                   });
  }

  const Catalogue& catalogue() const override { return catalogue_; }
  const Contracts& contracts() const override { return contracts_; }
  const RecordsByTicket& unconfirmed_entries() override { return outage_.unconfirmed_entries(); }
  void confirm_entries(const Outage::Stands& stands, const std::string& administrator) override {
    PLEDGER_CHECK(is_ready_);
    outage_.confirm_early_entries(stands, administrator);
    outbox_->wake();
  }
  const Losses& losses() const override { return recovery_.losses(); }
  bool knows_its_losses() const override { return recovery_.knows_its_losses(); }
  void confirm_losses() override {
    PLEDGER_CHECK(is_ready_);
    const bool was_stopped = !losses().check_confirmed();
    recovery_.confirm_losses();
    if (was_stopped) start_sending();
  }
  Result<std::optional<ledger::Certificate>> newest_certificate() override {
    save_certificate();
    return store_.get_as<ledger::Certificate>(kCertificateTable, {});
  }
  const Counters& counters() const override { return counters_; }
  std::optional<Error> fault() const override {
    if (has_feed_failed()) return follower_->failure();
    if (store_.failure()) return store_.failure();
    if (old_references_.failure()) return old_references_.failure();
    if (const Result<> usable = follower_->check_key();
        is_ready_ && !usable && usable.error().code == "locked") {
      return usable.error();
    }
    return reader_.fault() ? reader_.fault() : outbox_->fault();
  }

  Follower& follower() override { return *follower_; }
  LedgerClock& clock() override { return *clock_; }
  Client& client() override { return client_; }
  Store& store() override { return store_; }

 private:
  const notes::SpendingKey& key() const override { return key_; }
  StoreId store_id() const override { return marks_ != nullptr ? marks_->store_id() : 0; }
  uint64_t restored_ms() const override { return marks_ != nullptr ? marks_->restored_ms() : 0; }
  const RequestReplay& replay() const override { return recovery_.replay(); }
  Loop& loop() override { return ports_.loop; }
  bool is_ledger_busy() const override { return outbox_->is_ledger_busy(); }
  bool awaits_mail() const override { return outbox_->awaits_mail(); }
  size_t cores() const override { return ports_.proving.slots(); }
  void wake() override { is_withheld_&& is_ready_ ? start_sending() : outbox_->wake(); }
  void confirm(Task task) override { outbox_->confirm(std::move(task)); }
  void rule(const RequestRecord& record, Outcome outcome, const std::string& by) override {
    const SharedRecord own = book_.find_unsealed(record.request());
    record.state().is_held ? book_.decline(own, outcome, by) : book_.rule(*own, outcome, by);
  }
  RecordView find_unsealed(Operation operation, const std::string& ref) const override {
    return book_.find_unsealed(operation, ref);
  }
  RecordView find_unsealed(const Request& request) const override {
    return book_.find_unsealed(request);
  }
  Result<RecordView> find_record(Operation operation, const std::string& ref) const override {
    return book_.find(operation, ref);
  }

  HintTurn take_turn(std::optional<MemberId> counterparty, Amount most_cut) override {
    return outbox_->take_turn(counterparty, most_cut);
  }
  Rank take_rank() override { return book_.take_rank(); }

  void place(const RequestRecord& record, Rank rank, std::optional<Admission> admission) override {
    book_.place(*book_.find_unsealed(record.request()), rank, admission);
  }
  Result<> enter_unasked(const Request& request) override {
    if (replay().holds_new_requests()) return catching_up();
    Order order = order_of(request, kWalletsOwnName);
    order.try_again = true;
    return enter(std::move(order), {});
  }

  Contract& contract_of(const Request& request) const {
    return *contracts_[catalogue_.index_of_contract(request.operation)];
  }

  // Those who waited run in this task, so that what they carry over comes before any new order.
  void on_ready() {
    if (is_closing_) return;
    if (!old_references_.is_done())
      return old_references_.when_done([this] { follower_->catch_up([this] { on_ready(); }); });
    if (!knows_its_losses()) return follower_->catch_up([this] { on_ready(); });
    if (left_host_.on_caught_up()) return reopen();
    clock_->start();
    outage_.on_caught_up(/*is_store_old=*/!check_may_act_());
    is_ready_ = true;
    book_.on_caught_up();
    recovery_.on_caught_up(/*is_sole_witness=*/check_may_act_() && is_only_copy_());
    if (losses().check_confirmed()) start_sending();
    for (Task& task : std::exchange(awaiting_ready_, {})) task();
  }

  void start_sending() {
    is_withheld_ = !may_send_();
    if (is_withheld_) return;
    recovery_.start_replay();
    outbox_->start();
  }

  void stand_still() {
    is_ready_ = false;
    outbox_->stop();
  }

  void on_recovery_heeded(bool must_reopen) {
    must_reopen || outbox_->has_any_ahead() ? reopen() : follower_->go_on();
  }

  void reopen() {
    is_closing_ = true;
    recovery_.close();
    stand_still();
    follower_->stop();
    store_.when_durable(ports_.reopen);
  }

  void save_certificate() {
    const auto& newest = client_.seal_check().newest();
    if (!newest || std::exchange(saved_certificate_, newest->seal) == newest->seal) return;
    store_.put(kCertificateTable, {}, encode(*newest));
  }

  void on_tip() {
    recovery_.on_tip();
    outbox_->on_tip();
  }

  void on_stall() {
    save_certificate();
    outage_.on_stall();
  }

  void on_starting_over() {
    if (std::exchange(is_ready_, false)) follower_->catch_up([this] { on_ready(); });
  }

  tl::unexpected<Error> catching_up() const {
    return fail("catching_up",
                follower_->progress().confirmed > 0
                    ? "the wallet is catching up with the ledger; try again in a moment"
                    : "the wallet is waiting for a quorum of validators");
  }

  // A contradiction that a recovery explains is no fault, and the wallet is busy getting over it.
  bool has_feed_failed() const {
    const std::optional<Error>& failure = follower_->failure();
    return failure && !(recovery_.stands_still() && is_contradiction(*failure));
  }

  Result<> check_can_enter() const {
    if (has_feed_failed()) return fail(*follower_->failure());
    if (reader_.fault()) return fail(*reader_.fault());
    if (!is_ready_) return catching_up();
    // A member that is locked still answers repeats, which only the desk can tell.
    return follower_->self() != nullptr ? Result<>() : follower_->check_key();
  }

  Result<> check_can_show() const { return is_ready_ ? Result<>() : catching_up(); }

  Result<> check(const Request& request) const {
    if (!catalogue_.knows(request.operation)) return fail("bad_operation", "no such operation");
    return contract_of(request).check(*follower_->head(), *follower_->self(), request);
  }

  void on_entered(const SharedRecord& record) {
    if (marks_ != nullptr && record->state().is_held && !record->is_from_earlier_run) {
      marks_->want_for_held();
    }
    outbox_->on_entered(record);
    recovery_.hand_over(record);
    outbox_->wake();
    const bool is_first_try =
        record->request().round == 0 && (!record->second || record->second->request().round == 0);
    if (is_first_try || record->is_from_earlier_run || !observers_.on_tried_again) return;
    observers_.on_tried_again(record->state());
    if (record->second) observers_.on_tried_again(record->second->state());
  }

  // In a task of its own, so that those who are told may enter more.
  void announce(SharedRecord record) {
    ++(record->state().outcome == Outcome::committed ? counters_.committed : counters_.refused);
    if (catalogue_.clerk_acts_on(record->request().operation)) save_certificate();
    if (record->was_beaten && observers_.on_other_store) observers_.on_other_store();
    if (record->waiters.empty() && !observers_.on_outcome) return;
    ports_.loop.post(lifetime_.guard([this, record = std::move(record)] {
      for (auto& [id, waiter] : std::exchange(record->waiters, {})) waiter();
      if (observers_.on_outcome) observers_.on_outcome(record->state());
    }));
  }

  const notes::SpendingKey key_;
  Ports ports_;
  Observers observers_;
  std::function<Result<>()> check_may_act_;
  std::function<bool()> is_only_copy_;
  std::function<bool()> may_send_;
  Counters counters_;
  Store store_;
  Client client_;
  Contracts contracts_;
  Marks* marks_;  // Or null.
  Catalogue catalogue_;
  Book book_;
  OldReferences old_references_{store_, book_};
  Outage outage_{store_, book_,
                 [this](const SharedRecord& record) { recovery_.hand_over(record); }};
  RecoveryHandler recovery_{{*this, ports_.loop, ports_.disk, store_, client_, ports_.commons,
                             contracts_, catalogue_, book_, outage_, marks_, ports_.describe_act,
                             [this] { stand_still(); },
                             std::bind_front(&RunningWallet::on_recovery_heeded, this)}};
  LeftHost left_host_;
  Desk desk_;
  Reader reader_;
  ClocksEar clocks_ear_{clock_};
  std::unique_ptr<Follower> follower_;
  std::optional<LedgerClock> clock_;
  std::optional<Outbox> outbox_;
  bool is_ready_ = false;
  bool is_closing_ = false;
  bool is_withheld_ = false;  // Only `may_send_` keeps it from sending.
  ledger::SealVote saved_certificate_;
  std::vector<Task> awaiting_ready_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Wallet>> Wallet::open(const notes::Seed& seed,
                                             std::shared_ptr<const Client::Validators> ledger,
                                             Contracts contracts, Ports ports, Options options,
                                             Observers observers) {
  auto wallet = std::make_unique<RunningWallet>(seed, std::move(ledger), std::move(contracts),
                                                std::move(ports), options, std::move(observers));
  PLEDGER_TRY(wallet->open(options.feed));
  return wallet;
}

}  // namespace pledger::wallet
