#include "contracts/pool/api/hub/hub.h"

#include <fmt/format.h>

#include "contracts/list.h"
#include "contracts/pool/api/hub/paybacks.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/wiring.h"

namespace pledger::hub {
namespace {

constexpr std::string_view kStateTable = "hub_state.1";  // One row, with no key.
constexpr std::string_view kMessagesTable = "hub_files_by_message.1";

class HubPlugin final : public service::Plugin {
 public:
  Result<> open(Context& context) override {
    context_ = &context;
    claim_paybacks(context);
    context.wallet.contract<pool::Engine>().cancellations().set_check(
        [&context](const pool::Place& payment) {
          return hub_of(context).and_then([&](Hub* hub) { return hub->check_may_cancel(payment); });
        });
    context.wallet.when_ready([&context] {
      const notes::Member* self = context.wallet.follower().self();
      if (self != nullptr && self->role == notes::Role::bank && !context.restore.is_only_copy() &&
          !context.restore.is_unconfirmed())
        context.marks.ask_for_missed_announcements();
    });
    return {};
  }

  service::Routes routes() const override {
    service::Routes all;
    for (const auto group :
         {account_routes, entry_routes, file_routes, order_routes, setting_routes})
      std::ranges::move(group(), std::back_inserter(all));
    return all;
  }

  // Or else an administrator could make both of the clerks who change an account. It lasts
  // beyond `hub off`, since orders still go out, any can be sent again, and the hub can come back.
  Result<bool> has_safeguard(const Context& context) const override {
    return service::HubShare::load(context.wallet.store()).map([](const service::HubShare& share) {
      return !share.periods.empty();
    });
  }

  // If this fails, the next listing of the entries does the same.
  void on_outcome(const wallet::RequestState& state) override {
    if (state.request.operation == to_wallet(pool::Operation::cancel)) return on_cancelled(state);
    const bool is_reversal = state.request.operation == to_wallet(pool::Operation::reverse);
    if (!is_reversal && state.request.operation != to_wallet(pool::Operation::pay)) return;
    const std::optional<std::string> id = entry_of_payback(state.request.ref);
    if (id)
      (void)hub().and_then([&](Hub* loaded) { return look_again_at(*loaded, *id, is_reversal); });
  }

  Result<Hub*> hub() {
    if (hub_) return hub_.get();
    auto fresh = std::make_unique<Hub>(*context_);
    PLEDGER_TRY(fresh->load());
    return (hub_ = std::move(fresh)).get();
  }

 private:
  // A store with no hub reads no history, and has orders only for what others have accepted.
  void on_cancelled(const wallet::RequestState& state) {
    const Result<Hub*> loaded = hub();
    if (loaded && (*loaded)->share().periods.empty() && state.outcome == wallet::Outcome::committed)
      (void)(*loaded)->take_cancellation(state.request);
  }

  Context* context_ = nullptr;
  std::unique_ptr<Hub> hub_;
};

}  // namespace

Hub::Hub(Context& context)
    : context(context),
      accounts(context.wallet.store(), context.audit_trail),
      orders(context.wallet.store()),
      files(context.wallet.store(), "hub_files"),
      entries(context.wallet.store(), "hub_entries") {}

Result<> Hub::load() {
  const wallet::Store& store = context.wallet.store();
  PLEDGER_TRY(store.get_as<State>(kStateTable, {}).map([this](const std::optional<State>& saved) {
    state_ = saved.value_or(State());
  }));
  PLEDGER_TRY(service::HubShare::load(store).map([this](const auto& saved) { share_ = saved; }));
  PLEDGER_TRY(accounts.load());
  PLEDGER_TRY(orders.load());
  PLEDGER_TRY(files.load());
  return entries.load();
}

// No clerk can have heard of an acceptance at this position or beyond.
ledger::Position Hub::next_acceptance() const {
  ledger::Position next = context.wallet.follower().head()->header.end;
  for (const wallet::SharedRecord& record : context.wallet.unsealed()) {
    if (record->state().outcome) next = std::max(next, record->state().position + 1);
  }
  return share_.periods.empty()
             ? next
             : std::max(next, share_.periods.back().end.value_or(share_.periods.back().first));
}

void Hub::switch_on(std::vector<Account> own_accounts, std::optional<uint64_t> doubts_since_ms) {
  if (!share_.is_on()) share_.periods.push_back({next_acceptance()});
  share_.save(context.wallet.store());
  if (!context.restore.is_unconfirmed()) context.marks.announce();
  state_.own_accounts = std::move(own_accounts);
  if (doubts_since_ms && *doubts_since_ms < state_.doubts_since_ms) {
    state_.doubts_since_ms = *doubts_since_ms;
    state_.next_sequences = {};
  }
  save_state();
}

void Hub::switch_off() {
  if (!share_.is_on()) return;
  share_.periods.back().end = next_acceptance();
  share_.mark_of_end = context.marks.want();
  share_.save(context.wallet.store());
}

Result<> Hub::check_is_a_banks() const {
  if (context.wallet.follower().self()->role == notes::Role::bank) return {};
  return fail("not_allowed", "only a bank has a payment hub");
}

Result<> Hub::check_was_set_up() const {
  PLEDGER_TRY(check_is_a_banks());
  if (!share_.periods.empty()) return {};
  return fail("not_allowed", "this bank has no payment hub yet: ask an administrator to set it up");
}

void Hub::note_message(const WireFile& file) {
  context.wallet.store().put(kMessagesTable, encode(file.message_id), encode(file.id));
}

Result<std::optional<WireFile>> Hub::file_of_message(const std::string& message_id) const {
  const auto ref = context.wallet.store().get_as<std::string>(kMessagesTable, encode(message_id));
  PLEDGER_TRY(ref);
  return *ref ? files.find(**ref) : std::nullopt;
}

Tenure Hub::present_tenure() const {
  return {context.marks.store_id(),
          ledger::epoch_start_of(context.wallet.follower().head()->fields).epoch};
}

Result<> Hub::heed_tenure() {
  PLEDGER_TRY(check_caught_up(context));
  if (!context.wallet.knows_its_losses())
    return fail("catching_up", "the wallet is finding out what a recovery has lost: try again");
  const Tenure now = present_tenure();
  if (state_.tenure == now) return {};
  const bool is_restored = state_.tenure.store != now.store;
  PLEDGER_TRY(doubt_orders(is_restored));
  if (is_restored) accounts.doubt_all();
  state_.next_sequences = {};  // Entries may have moved, and another store's may now be in doubt.
  state_.tenure = now;
  ++state_.tenures;
  save_state();
  return {};
}

// Another store may have sent a rejected order again. The one that this replaces may also have
// taken back a file that the hub never had, so nobody would ask for its orders any more.
Result<> Hub::doubt_orders(bool is_restored) {
  const std::string why =
      std::string(is_restored ? "The wallet was restored" : "The ledger was recovered") +
      ", so it cannot tell whether the hub was given this order.";
  for (const OrderStage stage : {OrderStage::ready, OrderStage::rejected, OrderStage::sent}) {
    if (stage == OrderStage::sent && !is_restored) continue;
    auto doubtful = orders.table().oldest(stage, 0, UINT32_MAX);
    PLEDGER_TRY(doubtful);
    for (Order& order : *doubtful) orders.move(order, OrderStage::unknown, why);
  }
  const auto unmarked = files.oldest(WireFile::Stage::unmarked, 0, UINT32_MAX);
  PLEDGER_TRY(unmarked);
  for (const WireFile& file : *unmarked) PLEDGER_TRY(withhold(file.id));
  return {};
}

Result<> Hub::withhold(const std::string& ref) {
  auto found = files.find(ref);
  PLEDGER_TRY(found);
  WireFile& file = found->value();
  if (file.stage == WireFile::Stage::unmarked) PLEDGER_TRY(doubt_orders_of(file));
  files.put(file, std::exchange(file.stage, WireFile::Stage::withheld));
  return {};
}

Result<> Hub::doubt_orders_of(const WireFile& file) {
  return orders_of(file).map([&](std::vector<Order>&& listed) {
    for (Order& order : listed) {
      if (order.file == file.id && order.is_unheard_of()) {
        orders.move(order, OrderStage::unknown,
                    "Its file " + file.id + " was withheld, so the hub may never have had it.");
      }
    }
  });
}

Result<std::vector<Order>> Hub::orders_of(const WireFile& file) const {
  const auto ids = orders_in(context.wallet.store(), file);
  PLEDGER_TRY(ids);
  std::vector<Order> listed;
  for (const std::string& id : *ids) {
    auto order = orders.find(id);
    PLEDGER_TRY(order);
    if (!*order) return fail(wallet::damaged_store());
    listed.push_back(std::move(**order));
  }
  return listed;
}

Result<std::optional<pool::Payment>> Hub::payment_of(const Order& order) const {
  const auto members = context.wallet.follower().head()->registry().members();
  const auto& payments = service::engine_of(context).book().payments();
  return payments.find(order.payment).map([&](const std::optional<pool::Payment>& found) {
    const bool stands = found && found->is_received && found->ref == order.ref &&
                        found->amount == order.amount &&
                        members.at(found->line.borrower).name == order.borrower &&
                        (found->status == pool::PaymentStatus::accepted || found->cancelled_ms);
    return stands ? found : std::nullopt;
  });
}

Result<std::optional<Error>> Hub::obstacle_to(const Order& order) const {
  const auto payment = payment_of(order);
  PLEDGER_TRY(payment);
  if (!*payment) return Error{"lost", "A recovery lost its acceptance, which has not come back."};
  if (service::is_called_off(context, to_string(order.payment)))
    return Error{"called_off", "Its acceptance is cancelled, or a clerk has asked for that."};
  PLEDGER_TRY(service::engine_of(context).lending().loans_of({true, (*payment)->line.borrower}));
  // A loan that is repaid or set off proves nothing: the borrower may have paid for money that it
  // never got.
  const auto how = service::how_given_up(context, order.payment);
  if (how && !order.goes_if_given_up) {
    return Error{"closed",
                 fmt::format("Its loan has been {}, so it goes only if it is sent again.", *how)};
  }
  if (accounts.payee_of(order.borrower) == nullptr)
    return Error{"no_account", "Its borrower has no account that two clerks have agreed on."};
  return std::nullopt;
}

void Hub::save_state() { context.wallet.store().put(kStateTable, {}, encode(state_)); }

Result<Hub*> hub_of(Context& context) {
  PLEDGER_TRY(check_caught_up(context));
  if (context.wallet.follower().self() == nullptr)
    return fail("not_a_member", "no member of this ledger has this wallet's seed");
  return context.plugins.get<HubPlugin>().hub();
}

}  // namespace pledger::hub

std::unique_ptr<pledger::service::Plugin> pledger::pool::make_hub_plugin() {
  return std::make_unique<hub::HubPlugin>();
}
