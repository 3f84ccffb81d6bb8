#include "contracts/pool/api/hub/orders.h"

#include "contracts/pool/api/hub_share.h"
#include "crypto/hash.h"
#include "iso20022/credit_transfer.h"

namespace pledger::hub {
namespace {

constexpr std::string_view kByPaymentTable = "hub_orders_by_payment.1";
constexpr std::string_view kOrderPrefix = "PW";
constexpr size_t kShortIdCharacters = 20;

using Hash = std::array<uint8_t, 32>;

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

bool is_present_attempt(const Order& order, const iso20022::SendersIds& ids) {
  if (order.attempt == 0 || ids.instruction == order.instruction_id() || ids.uetr == order.uetr())
    return true;
  const std::string message = order.batch.substr(0, order.batch.rfind('-'));
  return !order.batch.empty() && (ids.batch == order.batch || ids.message == message);
}

bool may_be_present_attempt(const Order& order, const iso20022::SendersIds& ids) {
  return is_present_attempt(order, ids) || !ids.instruction.starts_with(order.id);
}

Result<std::optional<Order>> Orders::find(const pool::Place& payment) const {
  const auto id = store_.get_as<std::string>(kByPaymentTable, encode(payment));
  PLEDGER_TRY(id);
  return *id ? find(**id) : std::nullopt;
}

Result<std::optional<Order>> Orders::find_transfer(const std::string& end_to_end,
                                                   const std::string& instruction) const {
  for (const std::string& given : {end_to_end, instruction.substr(0, instruction.rfind('-'))}) {
    const std::string id = iso20022::plain_id(given);
    if (is_short_id(kOrderPrefix, id)) return find(id);
  }
  return std::nullopt;
}

void Orders::move(Order& order, OrderStage stage, std::string why) {
  const bool is_new = order.number == 0;
  const bool was_out = !is_new && order.may_have_been_wired();
  const OrderStage was = std::exchange(order.stage, stage);
  order.why = std::move(why);
  if (was != stage) ++order.revision;
  table_.put(order, was);
  if (is_new) store_.put(kByPaymentTable, encode(order.payment), encode(order.id));
  if (was_out != order.may_have_been_wired())
    service::set_is_with_hub(store_, order.payment, !was_out);
}

// Two payments may have swapped places, so another order may have the old one by now.
Result<> Orders::rebind(Order& order, const pool::Place& payment) {
  const auto holder = store_.get_as<std::string>(kByPaymentTable, encode(order.payment));
  PLEDGER_TRY(holder);
  if (*holder == order.id) {
    store_.erase(kByPaymentTable, encode(order.payment));
    service::set_is_with_hub(store_, order.payment, false);
  }
  order.payment = payment;
  store_.put(kByPaymentTable, encode(payment), encode(order.id));
  service::set_is_with_hub(store_, payment, order.may_have_been_wired());
  save(order);
  return {};
}

}  // namespace pledger::hub
