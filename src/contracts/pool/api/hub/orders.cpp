#include "contracts/pool/api/hub/orders.h"

#include "contracts/pool/api/hub/wire_files.h"
#include "crypto/hash.h"
#include "iso20022/credit_transfer.h"

namespace pledger::hub {
namespace {

constexpr std::string_view kByPaymentTable = "hub_orders_by_payment.1";
constexpr std::string_view kByUetrTable = "hub_orders_by_uetr.1";
constexpr std::string_view kStraysTable = "hub_strays.1";  // By an order's id or a UETR.
constexpr std::string_view kDeliveredTable = "hub_files_delivered.1";
constexpr std::string_view kOrderPrefix = "PW";
constexpr size_t kShortIdCharacters = 20;

using Hash = std::array<uint8_t, 32>;

std::optional<std::string> order_id_in(const iso20022::SendersIds& ids) {
  for (const std::string& given :
       {ids.end_to_end, ids.instruction.substr(0, ids.instruction.rfind('-'))}) {
    if (std::string id = iso20022::plain_id(given); is_short_id(kOrderPrefix, id)) return id;
  }
  return std::nullopt;
}

}  // namespace

std::string Order::uetr() const {
  const auto hash = crypto::hash<Hash>("pledger.hub.uetr", id, attempt);
  std::array<uint8_t, 16> bytes{};
  std::copy_n(hash.begin(), bytes.size(), bytes.begin());
  return iso20022::uetr_of(bytes);
}

std::string order_id(const ledger::LedgerId& ledger, const std::string& bank, const Order& order,
                     uint32_t earlier) {
  return short_id(kOrderPrefix,
                  crypto::hash<Hash>("pledger.hub.order", ledger, bank, order.borrower, order.ref,
                                     order.amount, earlier));
}

std::string short_id(std::string_view prefix, const Hash& hash) {
  constexpr std::string_view kCrockford = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
  std::string id(prefix);
  for (size_t at = 0; at < kShortIdCharacters; ++at) id += kCrockford[hash.at(at) % 32];
  return id;
}

bool is_short_id(std::string_view prefix, std::string_view text) {
  return text.starts_with(prefix) && text.size() == prefix.size() + kShortIdCharacters;
}

std::string message_named_by(const iso20022::SendersIds& ids) {
  const std::string of_batch = ids.batch.substr(0, ids.batch.rfind('-'));
  return is_short_id(kMessagePrefix, of_batch) ? of_batch : ids.message;
}

Result<std::optional<Order>> Orders::find(const pool::Place& payment) const {
  const auto id = store_.get_as<std::string>(kByPaymentTable, encode(payment));
  PLEDGER_TRY(id);
  return *id ? find(**id) : std::nullopt;
}

Result<std::optional<Order>> Orders::find_transfer(const iso20022::SendersIds& ids) const {
  if (const std::optional<std::string> id = order_id_in(ids)) return find(*id);
  if (ids.uetr.empty()) return std::nullopt;
  const auto id = store_.get_as<std::string>(kByUetrTable, encode(ids.uetr));
  PLEDGER_TRY(id);
  return *id ? find(**id) : std::nullopt;
}

void Orders::index_uetrs(const Order& order) {
  for (Order then{.id = order.id}; then.attempt <= order.attempt; ++then.attempt)
    store_.put(kByUetrTable, encode(then.uetr()), encode(order.id));
}

void Orders::note_stray(const iso20022::SendersIds& ids) {
  const std::string name = order_id_in(ids).value_or(ids.uetr);
  if (!name.empty()) store_.put(kStraysTable, encode(name), encode(true));
}

Result<bool> Orders::was_a_stray(const Order& order) const {
  for (const std::string& name : {order.id, order.uetr()}) {
    const auto row = store_.get(kStraysTable, encode(name));
    PLEDGER_TRY(row);
    if (*row) return true;
  }
  return false;
}

void Orders::note_as_delivered(const std::string& file) {
  store_.put(kDeliveredTable, encode(file), encode(true));
}

Result<bool> Orders::was_delivered(const std::string& file) const {
  return store_.get(kDeliveredTable, encode(file)).map([](const auto& row) {
    return row.has_value();
  });
}

void Orders::move(Order& order, OrderStage stage, std::string why) {
  const bool is_new = order.number == 0;
  const OrderStage was = std::exchange(order.stage, stage);
  order.why = std::move(why);
  if (was != stage) ++order.revision;
  table_.put(order, was);
  if (!is_new) return;
  store_.put(kByPaymentTable, encode(order.payment), encode(order.id));
  index_uetrs(order);
}

// Two payments may have swapped places, so another order may have the old one by now.
Result<> Orders::rebind(Order& order, const pool::Place& payment) {
  const auto holder = store_.get_as<std::string>(kByPaymentTable, encode(order.payment));
  PLEDGER_TRY(holder);
  if (*holder == order.id) store_.erase(kByPaymentTable, encode(order.payment));
  order.payment = payment;
  store_.put(kByPaymentTable, encode(payment), encode(order.id));
  save(order);
  return {};
}

}  // namespace pledger::hub
