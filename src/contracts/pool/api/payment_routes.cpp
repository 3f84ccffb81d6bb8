// Listing payments and the cash that was paid back, and showing where one stands.
#include "contracts/pool/api/paybacks.h"
#include "contracts/pool/api/payment_export.h"
#include "contracts/pool/api/payment_pages.h"
#include "contracts/pool/api/plugin.h"
#include "service/api/member_names.h"
#include "service/api/search.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::PaymentStatus;
using pool::Place;

constexpr size_t kMaxSearchBytes = 256;

Result<PaymentStatus> status_named(const std::string& name) {
  for (uint8_t code = 0; PaymentStatus{code} <= last_value(PaymentStatus{}); ++code) {
    if (name == to_string(PaymentStatus{code})) return PaymentStatus{code};
  }
  return fail("bad_request", "`status` is awaiting, returning, accepted or returned");
}

// Reads what payments and paybacks are both listed by, and checks `input`.
Result<PaymentQuery> read_shared_query(const Context& context, Input& input) {
  const wallet::Follower& follower = context.wallet.follower();
  const bool is_bank = follower.self()->role == notes::Role::bank;
  const std::string way = input.optional_text("direction").value_or(is_bank ? "received" : "sent");
  const auto member = input.optional_text("member");
  PaymentQuery query{.filter = {.is_received = way == "received"},
                     .search = input.optional_text("search").value_or(""),
                     .limit = input.number("limit", 1, kMostPaymentsListed).value_or(50)};
  PLEDGER_TRY(input.check());
  if (way != "received" && way != "sent")
    return fail("bad_request", "`direction` is received or sent");
  if (query.search.size() > kMaxSearchBytes) return fail("bad_request", "`search` is too long");
  if (!member) return query;
  return MemberNames(follower.head()->registry()).find(*member).map([&](notes::MemberId id) {
    query.filter.counterparty = id;
    return query;
  });
}

Result<PaymentQuery> read_query(const Context& context, Input input) {
  const auto status = input.optional_text("status");
  const auto before = input.optional_text("before");
  const auto is_csv = wants_csv(input);
  Result<PaymentQuery> query = read_shared_query(context, input);
  PLEDGER_TRY(query);
  PLEDGER_TRY(is_csv);
  query->is_csv = *is_csv;
  query->before = pool::parse_place(before.value_or(""));
  if (before && !query->before) return fail("bad_request", "`before` is a payment's id");
  if (query->is_csv && !query->search.empty())
    return fail("bad_request", "an export takes no `search`");
  if (status) {
    PLEDGER_TRY(status_named(*status).map([&](auto named) { query->filter.status = named; }));
  }
  return query;
}

Result<> list(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    const Result<PaymentQuery> query = read_query(context, query_of(*call));
    PLEDGER_TRY(query);
    if (query->is_csv) return reply_with_payments_file(context, call, *query);
    return once_saved(context, call, [&context, call, query = *query] {
      return reply_with_payments(context, call, query);
    });
  });
}

Result<> list_paybacks(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    Input input = query_of(*call);
    const auto before = input.number("before", 0, wallet::HistoryQuery::kNoEnd);
    const Result<PaymentQuery> asked = read_shared_query(context, input);
    PLEDGER_TRY(asked);
    const auto slot = asked->search.empty() ? Slots::Slot() : context.search_slots.take();
    PLEDGER_TRY(slot);
    PaybackQuery query = paybacks_beside(*asked);
    query.before = before.value_or(query.before);
    if (*slot)
      query.text = spellings_of(asked->search, context.wallet.follower().head()->registry());
    read_paybacks(context, query, [call, slot](const Result<PaybackPage>& page) {
      if (!page) return call->send_error(page.error());
      call->reply({{"paybacks", page->views},
                   {"next_before", page->next_before ? json(*page->next_before) : json()}});
    });
    return {};
  });
}

Result<> show(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook& book) -> Result<> {
    const std::optional<Place> place = pool::parse_place(call->parameter);
    const auto payment = place ? book.payments().find(*place) : std::nullopt;
    PLEDGER_TRY(payment);
    if (!*payment) return fail("not_found", "no payment has this id");
    call->reply(payment_json(context, **payment));
    return {};
  });
}

}  // namespace

Routes payment_routes() {
  return {with_query({"GET", "/v1/payments", Role::view, list}),
          {"GET", "/v1/payments/{id}", Role::view, show},
          with_query({"GET", "/v1/paybacks", Role::view, list_paybacks})};
}

}  // namespace pledger::service
