// Showing wire orders, and an administrator's word on those that the wallet cannot settle itself.
#include <absl/strings/str_join.h>

#include "contracts/pool/api/hub/views.h"
#include "crypto/hash.h"

namespace pledger::hub {
namespace {

Result<Order> order_named(const Hub& hub, const std::string& typed) {
  const std::optional<pool::Place> payment = pool::parse_place(pool::respell_id(typed));
  const auto order =
      payment ? hub.orders.find(*payment) : hub.orders.find(iso20022::plain_id(typed));
  PLEDGER_TRY(order);
  if (!*order) return fail("not_found", "no wire order has this id, or is for this payment");
  return **order;
}

Result<> list_orders(Hub& hub, const Call::Ptr& call) {
  Input query = query_of(*call);
  return reply_with_page(hub, call, query, "orders", hub.orders.table(), kOrderStages, order_json);
}

Result<> show_order(Hub& hub, const Call::Ptr& call) {
  return order_named(hub, call->parameter).map([&](const Order& order) {
    call->reply(order_json(hub, order));
  });
}

struct Ruling {
  const char* name;
  OrderStage stage;
  const char* words;
};
constexpr std::array kRulings{
    Ruling{"wired", OrderStage::confirmed, "found that it was wired"},
    Ruling{"not_wired", OrderStage::rejected, "found that it was not wired"},
    Ruling{"send", OrderStage::ready, "had it given to the hub afresh"}};

bool is_cancelled(const Hub& hub, const Order& order) {
  const std::optional<pool::Payment> payment = hub.payment_of(order).value_or(std::nullopt);
  return payment && payment->cancelled_ms;
}

// Gives whether the ruling has yet to be applied.
Result<bool> is_due(const Hub& hub, const Order& order, uint64_t revision, const Ruling& ruling) {
  if (revision > order.revision) return fail("conflict", order.id + " has no such revision");
  const bool is_as_ruled =
      order.stage == ruling.stage ||
      (ruling.stage == OrderStage::ready && revision < order.revision &&
       order.stage <= OrderStage::confirmed) ||
      (ruling.stage == OrderStage::rejected && order.stage == OrderStage::cancelled);
  if (is_as_ruled) return false;
  if (revision < order.revision)
    return fail("conflict", order.id + " has changed since that revision: look at it again");
  if (order.stage == OrderStage::cancelled ||
      (ruling.stage == OrderStage::ready && is_cancelled(hub, order)))
    return fail("conflict", "the acceptance of " + order.id + " was cancelled");
  if (order.is_anothers && ruling.stage == OrderStage::ready)
    return fail("conflict", order.id + " is for the store that accepted it to wire");
  if (order.stage == OrderStage::confirmed && ruling.stage == OrderStage::ready) {
    return fail("conflict", order.id +
                                " was wired. If the money has come back, say first that it "
                                "was not");
  }
  return true;
}

// A consent holds for these words, so they show every order, and cover each as it stands.
std::string words_for(std::span<const Order> orders) {
  std::vector<std::string> named;
  __int128_t total = 0;  // A thousand amounts may not fit in one.
  Bytes all;
  for (const Order& order : orders) {
    append_encoded(all, order.id, order.revision);
    total += order.amount.cents;
    named.push_back(fmt::format("{} ({} to {}, now {}{})", order.id, to_string(order.amount),
                                order.borrower, kOrderStages.at(static_cast<size_t>(order.stage)),
                                order.debit.empty() ? "" : ", though a statement has its debit"));
  }
  const auto digest = crypto::hash<std::array<uint8_t, 32>>("pledger.hub.ruling", all);
  return fmt::format("{}.{:02} in all: {} [{}]", total / 100, total % 100, fmt::join(named, "; "),
                     short_id("", digest));
}

void apply(Hub& hub, Order& order, const Ruling& ruling, const std::string& administrator) {
  if (order.stage == OrderStage::confirmed) order.setback = Setback::returned;
  if (ruling.stage == OrderStage::ready) {
    order.may_reuse_ids |= order.setback == Setback::none || order.tenure != hub.state().tenures;
    if (std::exchange(order.setback, Setback::none) != Setback::none) ++order.attempt;
    hub.orders.index_uetrs(order);
    order.goes_if_given_up = service::how_given_up(hub.context, order.payment).has_value();
    order.has_pending_debit = false;
    order.was_refused = false;
    order.bank_status.clear();
    order.debit.clear();
    order.file.clear();
    order.batch.clear();
    order.account.reset();
  }
  order.others_mark_at_ruling = hub.context.marks.last_of_others();
  const bool is_over = ruling.stage == OrderStage::rejected && is_cancelled(hub, order);
  hub.orders.move(order, is_over ? OrderStage::cancelled : ruling.stage,
                  fmt::format("{} {}.", administrator, ruling.words));
}

Result<> resolve(Hub& hub, const Call::Ptr& call) {
  Input body = body_of(*call);
  const std::string finding = body.text("as");
  std::vector<Input> stated = body.objects("orders", kMostAtOnce);
  PLEDGER_TRY(body.check());
  const auto* ruling = std::ranges::find(kRulings, finding, &Ruling::name);
  if (ruling == kRulings.end()) return fail("bad_request", "`as` is wired, not_wired or send");
  if (stated.empty()) return fail("bad_request", "`orders` lists from 1 to 1,000 orders");
  std::vector<Order> due;
  std::map<std::string, json> views;
  for (Input& one : stated) {
    const std::string id = one.text("id");
    const uint64_t revision = one.integer("revision");
    PLEDGER_TRY(one.check());
    const Result<Order> order = order_named(hub, id);
    PLEDGER_TRY(order);
    if (!views.emplace(order->id, order_json(hub, *order)).second)
      return fail("bad_request", "`orders` has " + order->id + " twice");
    PLEDGER_TRY(is_due(hub, *order, revision, *ruling).map([&](bool is) {
      if (is) due.push_back(*order);
    }));
  }
  const std::string words = words_for(due);
  if (!due.empty() && ruling->stage == OrderStage::ready)
    PLEDGER_TRY(hub.context.consents.require(call->clerk.name, "have the hub wire " + words));
  if (ruling->stage == OrderStage::rejected && std::ranges::any_of(due, &Order::is_anothers)) {
    PLEDGER_TRY(hub.context.consents.require(
        call->clerk.name,
        fmt::format("record that no store of this wallet has wired {}, as of the mark at {}", words,
                    hub.context.marks.last_of_others())));
  }
  // The hub may still be asking for an order's file, whatever the ruling.
  std::set<std::string> files;
  for (Order& order : due) {
    if (!order.file.empty()) files.insert(order.file);
    apply(hub, order, *ruling, call->clerk.name);
    views[order.id] = order_json(hub, order);
  }
  for (const std::string& file : files) PLEDGER_TRY(hub.withhold(file));
  json reply{{"orders", json::array()}};
  for (auto& [id, view] : views) reply["orders"].push_back(std::move(view));
  due.empty() ? hub.context.reply_when_recorded(call, std::move(reply))
              : hub.context.reply_to_change_of_access(
                    call, fmt::format("resolved as {} the wire orders {}", ruling->name, words),
                    std::move(reply));
  return {};
}

std::optional<Error> attention_for(const Hub& hub, const Order& order) {
  if (order.stage == OrderStage::ready) return hub.obstacle_to(order).value_or(std::nullopt);
  const auto payment = hub.payment_of(order);
  if (!payment || !order.may_have_been_wired()) return std::nullopt;
  if (!*payment) return Error{"lost", "A recovery lost its acceptance, which has not come back."};
  if ((*payment)->cancelled_ms)
    return Error{"called_off", "Its acceptance was cancelled, so recall the money if it has gone."};
  if (!order.is_unheard_of()) return std::nullopt;
  const std::optional<WireFile> file = hub.files.find(order.file).value_or(std::nullopt);
  if (!file || file->stage != WireFile::Stage::withheld) return std::nullopt;
  if (hub.orders.was_delivered(order.file).value_or(false)) return std::nullopt;
  return Error{"withheld",
               "Its file is given out no more. If the hub never had that, send it again."};
}

}  // namespace

json order_json(const Hub& hub, const Order& order) {
  const std::optional<Error> attention = attention_for(hub, order);
  return {{"id", order.id},
          {"status", kOrderStages.at(static_cast<size_t>(order.stage))},
          {"revision", order.revision},
          {"payment", to_string(order.payment)},
          {"member", order.borrower},
          {"ref", order.ref},
          {"amount", to_string(order.amount)},
          {"accepted_at", service::time_text(order.accepted_ms)},
          {"message", text_or_null(order.why)},
          {"attention", attention ? reason_json(*attention) : json()},
          {"file", text_or_null(order.file)},
          {"account", order.account ? account_json(*order.account) : json()},
          {"bank_status", text_or_null(order.bank_status)},
          {"debit", text_or_null(order.debit)}};
}

service::Routes order_routes() {
  using service::Role;
  return {service::with_query({"GET", "/v1/wires", Role::view, with_hub<list_orders>}),
          {"GET", "/v1/wires/{id}", Role::view, with_hub<show_order>},
          service::repeatable({"POST", "/v1/wires/resolve", Role::administer, with_hub<resolve>})};
}

}  // namespace pledger::hub
