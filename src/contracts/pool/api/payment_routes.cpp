// Listing payments, and showing where one stands.
#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/plugin.h"
#include "notes/ref.h"
#include "service/api/member_names.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Payment;
using pool::PaymentStatus;
using pool::Place;

constexpr size_t kMaxListed = 1'000;
constexpr size_t kMaxSearchBytes = 256;

json payment_json(const Context& context, const Payment& payment) {
  const auto members = context.wallet.follower().head()->registry().members();
  const std::string id = to_string(payment.place);
  json view{{"id", id},
            {"from", members.at(payment.line.borrower).name},
            {"to", members.at(payment.line.lender).name},
            {"ref", payment.ref.empty() ? json() : json(payment.ref)},
            {"amount", to_string(payment.amount)},
            {"time", time_text(payment.unix_time_ms)},
            {"status", to_string(payment.status)},
            {"reason", payment.objection ? json(to_string(*payment.objection)) : json()},
            {"decided_at", payment.decided_ms ? json(time_text(*payment.decided_ms)) : json()},
            {"answer", nullptr}};
  if (!payment.is_received || !payment.is_open()) return view;
  const auto answer = context.wallet.find(to_wallet(pool::Operation::accept), id);
  if (answer && *answer && !(*answer)->outcome) view["answer"] = context.views().ticket(**answer);
  return view;
}

struct Query {
  pool::PaymentFilter filter;
  std::optional<Place> before;
  std::string search;
  size_t limit = 0;
  bool is_csv = false;
};

Result<PaymentStatus> status_named(const std::string& name) {
  for (uint8_t code = 0; PaymentStatus{code} <= last_value(PaymentStatus{}); ++code) {
    if (name == to_string(PaymentStatus{code})) return PaymentStatus{code};
  }
  return fail("bad_request", "`status` is awaiting, returning, accepted or returned");
}

Result<Query> read_query(const Context& context, Input input) {
  const wallet::Follower& follower = context.wallet.follower();
  const bool is_bank = follower.self()->role == notes::Role::bank;
  const std::string way = input.optional_text("direction").value_or(is_bank ? "received" : "sent");
  const auto status = input.optional_text("status");
  const auto member = input.optional_text("member");
  const auto before = input.optional_text("before");
  const auto is_csv = wants_csv(input);
  Query query{.filter = {.is_received = way == "received"},
              .before = pool::parse_place(before.value_or("")),
              .search = input.optional_text("search").value_or(""),
              .limit = input.number("limit", 1, kMaxListed).value_or(50),
              .is_csv = is_csv.value_or(false)};
  PLEDGER_TRY(input.check());
  PLEDGER_TRY(is_csv);
  if (way != "received" && way != "sent")
    return fail("bad_request", "`direction` is received or sent");
  if (before && !query.before) return fail("bad_request", "`before` is a payment's id");
  if (query.search.size() > kMaxSearchBytes) return fail("bad_request", "`search` is too long");
  if (query.is_csv && !query.search.empty())
    return fail("bad_request", "an export takes no `search`");
  if (status) {
    PLEDGER_TRY(status_named(*status).map([&](auto named) { query.filter.status = named; }));
  }
  if (!member) return query;
  return MemberNames(follower.head()->registry()).find(*member).map([&](notes::MemberId id) {
    query.filter.counterparty = id;
    return query;
  });
}

// `found` has one more than the limit if there is a next page.
void reply_with_page(Context& context, Call& call, const Query& query, std::vector<Payment> found) {
  const bool has_more = found.size() > query.limit;
  found.resize(std::min(found.size(), query.limit));
  json payments = json::array();
  for (const Payment& payment : found) payments.push_back(payment_json(context, payment));
  call.reply({{"payments", std::move(payments)},
              {"awaiting", engine_of(context).book().count_awaiting(query.filter.is_received)},
              {"next_before", has_more ? json(to_string(found.back().place)) : json()}});
}

// History has the index of references, and names each payment since the switch by its id.
struct Search {
  Context& context;
  Call::Ptr call;
  Query query;
  Slots::Slot slot;
  std::vector<Payment> found{};

  void read(uint64_t until_sequence) && {
    const uint32_t way = query.filter.is_received ? wallet::kReceivedLabel : 0;
    wallet::Wallet& wallet = context.wallet;
    const wallet::HistoryQuery page{
        .until_sequence = until_sequence,
        .with_labels = wallet::label_of(to_wallet(pool::Operation::pay)) | way,
        .containing = query.search,
        .limit = std::max<size_t>(query.limit + 1, 200)};
    wallet.history(page, [search = std::move(*this), most = page.limit](auto entries) mutable {
      const Result<> taken = entries.and_then([&](const auto& all) { return search.take(all); });
      if (!taken) return search.call->refuse(taken.error());
      if (entries->size() == most && search.found.size() <= search.query.limit) {
        return std::move(search).read(entries->back().sequence);
      }
      reply_with_page(search.context, *search.call, search.query, std::move(search.found));
    });
  }

  Result<> take(const std::vector<wallet::HistoryEntry>& entries) {
    for (const wallet::HistoryEntry& entry : entries) {
      const std::optional<Place> place = pool::parse_place(entry.about);
      if (!place || (query.before && *place >= *query.before)) continue;
      const auto payment = engine_of(context).book().payments().find(*place);
      PLEDGER_TRY(payment);
      if (*payment && query.filter.accepts(**payment)) found.push_back(**payment);
    }
    return {};
  }
};

// If few payments pass the filter, it is quicker to read them all than to find them in history.
Result<> search(Context& context, const Call::Ptr& call, Query query) {
  query.search = notes::normalise_ref(query.search).value_or(query.search);
  auto few = engine_of(context).book().payments().list(query.filter, query.before, kMaxListed);
  PLEDGER_TRY(few);
  if (few->size() == kMaxListed) {
    return context.search_slots.take().map([&](const Slots::Slot& slot) {
      Search{context, call, query, slot}.read(query.before
                                                  ? wallet::sequence_after(query.before->position)
                                                  : wallet::HistoryQuery::kNoEnd);
    });
  }
  const auto members = context.wallet.follower().head()->registry().members();
  const wallet::HistoryQuery text{.containing = query.search};
  std::erase_if(*few, [&](const Payment& payment) {
    return payment.predates_lines() ||
           !text.accepts(0, payment.ref + '\n' + members.at(payment.counterparty()).name + '\n' +
                                to_string(payment.place));
  });
  reply_with_page(context, *call, query, std::move(*few));
  return {};
}

// A page at a time, so that the wallet's own work goes on between them.
void export_from(Context& context, const Call::Ptr& call, Query query, Slots::Slot slot,
                 CsvReply csv) {
  const auto page =
      engine_of(context).book().payments().list(query.filter, query.before, kMaxListed);
  if (!page) return call->refuse(page.error());
  for (const Payment& payment : *page) csv.add(payment_json(context, payment));
  if (page->size() < kMaxListed) return call->send(std::move(csv).finish("payments.csv"));
  query.before = page->back().place;
  context.loop.after(std::chrono::milliseconds(5),
                     context.lifetime.guard([=, &context, csv = std::move(csv)]() mutable {
                       export_from(context, call, query, slot, std::move(csv));
                     }));
}

Result<> answer(Context& context, const Call::Ptr& call, const Query& query) {
  if (query.is_csv) {
    return pool_of(context).statement_slots.take().map([&](const Slots::Slot& slot) {
      export_from(context, call, query, slot,
                  CsvReply({{"id", "/id"},
                            {"time", "/time"},
                            {"from", "/from", true},
                            {"to", "/to", true},
                            {"reference", "/ref", true},
                            {"amount", "/amount"},
                            {"status", "/status"},
                            {"reason", "/reason"},
                            {"decided at", "/decided_at"}}));
    });
  }
  if (!query.search.empty()) return search(context, call, query);
  return engine_of(context)
      .book()
      .payments()
      .list(query.filter, query.before, query.limit + 1)
      .map([&](auto&& found) { reply_with_page(context, *call, query, std::move(found)); });
}

Result<> list(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    const Result<Query> query = read_query(context, query_of(*call));
    PLEDGER_TRY(query);
    if (const auto& failure = context.wallet.store().failure()) return fail(*failure);
    // The index is read from the disk.
    context.wallet.store().when_durable(context.lifetime.guard([&context, call, query = *query] {
      if (const Result<> done = answer(context, call, query); !done) call->refuse(done.error());
    }));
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
  return {{"GET", "/v1/payments", Role::view, list},
          {"GET", "/v1/payments/{id}", Role::view, show}};
}

}  // namespace pledger::service
