// A wire order is the record of whether an acceptance's money has gone out. Only one that is
// `ready` can be put in a file, and only a new acceptance or an administrator makes one so.
#pragma once

#include "base/growing_row.h"
#include "contracts/pool/api/hub/staged_table.h"
#include "contracts/pool/rules/date.h"
#include "contracts/pool/rules/place.h"
#include "iso20022/account.h"
#include "iso20022/bank_file.h"
#include "notes/amount.h"

namespace pledger::hub {

enum class OrderStage : uint8_t { ready, sent, confirmed, rejected, unknown, cancelled };
constexpr OrderStage last_value(OrderStage) { return OrderStage::cancelled; }
inline constexpr std::array kOrderStages{"ready",    "sent",    "confirmed",
                                         "rejected", "unknown", "cancelled"};

// What the bank has said against an order's present attempt.
enum class Setback : uint8_t { none, rejected, returned };
constexpr Setback last_value(Setback) { return Setback::returned; }

struct Order {
  std::string id;
  OrderStage stage{};
  uint64_t number = 0;
  pool::Place payment;  // A recovery may give it another.
  std::string borrower;
  std::string ref;
  notes::Amount amount;
  std::optional<pool::Date> value_date{};  // If its acceptance names one.
  uint64_t accepted_ms = 0;
  // It rises with each change of stage and each word of the bank's. An administrator restates it,
  // and a consent covers it, so neither outlives what it was based on.
  uint32_t revision = 0;
  // A bank refuses ids that it has seen, which is a last defence against wiring twice. So an order
  // gets new ones only once the bank has said that it will not pay under the old.
  uint32_t attempt = 0;
  Setback setback{};
  std::string why{};  // It is in this stage, as a sentence.
  // Of the last file that it was put in.
  uint32_t tenure = 0;  // See Hub::State.
  std::string file{};
  std::string batch{};
  std::optional<iso20022::Account> account{};
  std::string bank_status{};  // The last in a status report, such as ACCP.
  std::string debit{};        // The id of the statement's entry.
  bool has_pending_debit = false;
  // An administrator has sent it again under ids that the bank may have had before: the same ones,
  // or those of an attempt that a restore has lost.
  bool may_reuse_ids = false;
  bool goes_if_given_up = false;  // The administrator who sent it knew of the write-off or waiver.
  // Another store accepted it, and would wire it. This one has the order only so that two people
  // can say that nothing was wired, before the acceptance is cancelled here.
  bool is_anothers = false;
  // A report has spoken against this transfer alone, and not of a duplicate. It may not be plain.
  bool was_refused = false;
  // Marks::last_of_others at the last ruling. Any later mark may be that of a file with another
  // store's order, so a finding that it was not wired holds only until then.
  ledger::Position others_mark_at_ruling = 0;

  bool is_sent_again() const { return may_reuse_ids || attempt > 0; }
  // It is in a file, and nothing shows that the hub has had that.
  bool is_unheard_of() const {
    return stage == OrderStage::sent && bank_status.empty() && !has_pending_debit;
  }
  std::string instruction_id() const { return id + "-" + std::to_string(attempt + 1); }
  std::string uetr() const;
  bool may_have_been_wired() const {
    return stage == OrderStage::sent || stage == OrderStage::confirmed ||
           stage == OrderStage::unknown;
  }
};

inline bool read_custom(Decoder& in, Order& order) { return read_as_far_as_stored(in, order); }

// An id comes from what a payment says, and not from its place. So every store gives the same one,
// before and after a recovery, and the banks that carry the wire cannot find it in the ledger.
// `earlier` counts the orders for other payments that said the same.
std::string order_id(const ledger::LedgerId& ledger, const std::string& bank, const Order& order,
                     uint32_t earlier);

// The first 100 bits of a hash, in the capitals and digits that every payment network carries.
std::string short_id(std::string_view prefix, const std::array<uint8_t, 32>& hash);
bool is_short_id(std::string_view prefix, std::string_view text);

// The MsgId that these ids give, by itself or as the start of a batch's id.
std::string message_named_by(const iso20022::SendersIds& ids);

class Orders {
 public:
  explicit Orders(wallet::Store& store) : store_(store), table_(store, "hub_orders") {}
  Result<> load() { return table_.load(); }

  const StagedTable<Order>& table() const { return table_; }
  Result<std::optional<Order>> find(const std::string& id) const { return table_.find(id); }
  // The last order that had this payment.
  Result<std::optional<Order>> find(const pool::Place& payment) const;
  // The order of a file's transfer, by any id that a bank may give it back under.
  Result<std::optional<Order>> find_transfer(const iso20022::SendersIds& ids) const;
  // Lets `find_transfer` know the order by the UETRs of its attempts so far.
  void index_uetrs(const Order& order);

  // A bank has spoken of a transfer that has no order here. A restore and a recovery together may
  // have lost that order, which then comes back under the same ids.
  void note_stray(const iso20022::SendersIds& ids);
  Result<bool> was_a_stray(const Order& order) const;

  // A bank has spoken of one of this file's orders, which shows that the hub has had the file.
  void note_as_delivered(const std::string& file);
  Result<bool> was_delivered(const std::string& file) const;

  void save(Order& order) { move(order, order.stage, order.why); }
  void move(Order& order, OrderStage stage, std::string why);
  Result<> rebind(Order& order, const pool::Place& payment);

 private:
  wallet::Store& store_;
  StagedTable<Order> table_;
};

}  // namespace pledger::hub
