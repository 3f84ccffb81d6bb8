// A bank's link to its payment hub: orders go out in files, and statements come back. None of it is
// on the ledger. journal/wire-orders.md shows why no payment is given out twice.
#pragma once

#include "contracts/pool/api/hub/accounts.h"
#include "contracts/pool/api/hub/bank_entries.h"
#include "contracts/pool/api/hub/orders.h"
#include "contracts/pool/api/hub/wire_files.h"
#include "contracts/pool/api/hub_share.h"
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
  Result<> withhold(const std::string& ref, const std::string& why);
  // So that a status report can name a whole file.
  void note_message(const WireFile& file);
  Result<std::optional<WireFile>> file_of_message(const std::string& message_id) const;

  // Puts in doubt all that the tenure's end has. Call it first, in each task that relies on an
  // order, a file or an account. The wallet must be ready.
  Result<> heed_tenure();
  // Runs `answer` once every acceptance that the wallet has shown has its order. It answers the
  // call, or returns the error that refuses it.
  void when_up_to_date(const Call::Ptr& call, std::function<Result<>()> answer);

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
  Result<> doubt_orders(const std::string& cause);

  // These are in order_intake.cpp.
  void read_history(size_t kind, const Call::Ptr& call, const std::function<Result<>()>& answer);
  Result<> take_acceptance(const wallet::HistoryEntry& entry, const wallet::Request& request);
  Result<> take_cancellation(const wallet::Request& request);
  Result<std::optional<Order>> find_or_name(const pool::Payment& payment, Order& fresh) const;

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
