// A bank's link to its payment hub: orders go out in files, and statements come back. None of it is
// on the ledger. journal/wire-orders.md shows why no payment is given out twice.
#pragma once

#include "contracts/pool/api/hub/accounts.h"
#include "contracts/pool/api/hub/bank_entries.h"
#include "contracts/pool/api/hub/orders.h"
#include "contracts/pool/api/hub/wire_files.h"
#include "contracts/pool/api/hub_share.h"
#include "contracts/pool/api/wiring.h"
#include "contracts/pool/wallet/payments.h"

namespace pledger::hub {

using service::Call;
using service::Context;
using service::Input;

// What a store knows of its orders is whole only while both of these stay the same. Otherwise
// another store may have given them out, and the mark of that may be gone.
struct Tenure {
  wallet::StoreId store = 0;
  ledger::Epoch epoch = 0;
  bool operator==(const Tenure&) const = default;
};

// Used from the wallet's loop.
class Hub {
 public:
  struct State {
    std::vector<Account> own_accounts;  // Wires go out from the first.
    Tenure tenure;
    uint32_t tenures = 0;                   // How many there have been.
    uint64_t doubts_since_ms = UINT64_MAX;  // See `switch_on`.
    // In the history, for acceptances and for cancellations.
    std::array<uint64_t, 2> next_sequences{};
  };

  explicit Hub(Context& context);
  Result<> load();

  const State& state() const { return state_; }
  const service::HubShare& share() const { return share_; }
  // With `doubts_since_ms`, earlier acceptances from that time on get orders too, if a restore has
  // left the wallet unable to tell who wired them.
  void switch_on(std::vector<Account> own_accounts, std::optional<uint64_t> doubts_since_ms);
  void switch_off();
  // These fail with `not_allowed`.
  Result<> check_is_a_banks() const;
  Result<> check_was_set_up() const;

  // The hub gets this file no more. If it has never had it, the file's orders are put in doubt.
  Result<> withhold(const std::string& ref);
  // Puts in doubt the orders of a withheld file that only the hub could say it has had.
  Result<> doubt_orders_of(const WireFile& file);
  // All that it was made with, as they stand now.
  Result<std::vector<Order>> orders_of(const WireFile& file) const;
  // So that a status report can name a whole file.
  void note_message(const WireFile& file);
  Result<std::optional<WireFile>> file_of_message(const std::string& message_id) const;

  // Puts in doubt all that the tenure's end has. Call it first, in each task that relies on an
  // order, a file or an account. The wallet must be ready.
  Result<> heed_tenure();
  // Runs `answer` once every acceptance that the wallet has shown has its order. It answers the
  // call, or returns the error that refuses it.
  void when_up_to_date(const Call::Ptr& call, std::function<Result<>()> answer);

  // As pool::CancellationGate::Check. It first brings this one payment's order up to date.
  Result<> check_may_cancel(const pool::Place& payment);
  Result<> take_cancellation(const wallet::Request& request);
  // The order's acceptance is cancelled, and it may have been wired after all. So no later payment
  // of that invoice goes unasked.
  Result<> doubt_retries_of(const Order& order);

  // The order's payment, unless a recovery has lost that or its acceptance.
  Result<std::optional<pool::Payment>> payment_of(const Order& order) const;
  // What keeps an order that is `ready` out of a file.
  Result<std::optional<Error>> obstacle_to(const Order& order) const;

  Context& context;
  Accounts accounts;
  Orders orders;
  StagedTable<WireFile> files;
  StagedTable<BankEntry> entries;
  const service::Slots parsing_slots{3};
  const service::Slots matching_slot{1};  // Two files may have the same entries.

 private:
  Tenure present_tenure() const;
  ledger::Position next_acceptance() const;
  void save_state();
  Result<> doubt_orders(bool is_restored);

  // These are in order_intake.cpp.
  Result<> heed_losses();
  void read_history(size_t kind, const Call::Ptr& call, const std::function<Result<>()>& answer);
  Result<std::optional<Order>> take_acceptance(const wallet::RequestState& acceptance,
                                               uint64_t sealed_ms);
  Result<std::string> doubt_about(const Order& fresh, const pool::Payment& payment,
                                  service::Maker maker) const;
  Result<std::vector<Order>> others_for_the_invoice(const Order& order) const;
  Result<std::optional<Order>> current_order(const pool::Payment& payment);
  Order order_for(const pool::Payment& payment) const;
  Result<std::optional<Order>> find_or_name(const pool::Payment& payment, Order& fresh) const;

  // This is in order_upgrade.cpp. It does a slice of the work, and gives whether any is left.
  Result<bool> index_old_rows();

  bool are_old_rows_indexed_ = false;
  uint64_t last_loss_heeded_ = 0;
  State state_;
  service::HubShare share_;
};

// It is loaded at its first use.
Result<Hub*> hub_of(Context& context);

// For a route that needs the orders and accounts as they stand.
template <Result<> (*kHandler)(Hub&, const Call::Ptr&)>
Result<> with_hub(Context& context, const Call::Ptr& call) {
  return hub_of(context).map(
      [&](Hub* hub) { hub->when_up_to_date(call, [hub, call] { return kHandler(*hub, call); }); });
}

service::Routes account_routes();
service::Routes entry_routes();
service::Routes file_routes();
service::Routes order_routes();
service::Routes setting_routes();

}  // namespace pledger::hub
