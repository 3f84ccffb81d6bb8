// Listing payments and the cash that was paid back, and showing where one stands.
#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/paybacks.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/wiring.h"
#include "service/api/member_names.h"
#include "service/api/search.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Payment;
using pool::PaymentStatus;
using pool::Place;

constexpr size_t kMaxListed = 1'000;
constexpr size_t kMostEntriesSearched = 4'000;
constexpr size_t kMaxSearchBytes = 256;

bool has_no_clerk_to_wire(const Context& context, const RequestState& answer) {
  return answer.request.operation == to_wallet(pool::Operation::accept) &&
         status_of(answer) <= Status::committed && !answer.clerk.empty() &&
         (answer.clerk == wallet::kUnknownClerk ||
          may_have_changed_hands(context, answer.clerk, answer.entered_ms));
}

json payment_json(const Context& context, const Payment& payment) {
  const auto members = context.wallet.follower().head()->registry().members();
  const std::string id = to_string(payment.place);
  json view{{"id", id},
            {"from", members.at(payment.line.borrower).name},
            {"from_role", to_string(members.at(payment.line.borrower).role)},
            {"to", members.at(payment.line.lender).name},
            {"ref", payment.ref.empty() ? json() : json(payment.ref)},
            {"amount", to_string(payment.amount)},
            {"time", time_text(payment.unix_time_ms)},
            {"status", to_string(payment.status)},
            {"reason", payment.objection ? json(to_string(*payment.objection)) : json()},
            {"decided_at", payment.decided_ms ? json(time_text(*payment.decided_ms)) : json()},
            {"decided_by", nullptr},
            {"clerk_in_doubt", false},
            {"answer", nullptr}};
  if (const auto due = pool::unpack_details(payment.details).value().due)
    view["due"] = to_string(*due);
  if (!payment.is_received) return view;
  const auto answer = context.wallet.find(to_wallet(pool::Operation::accept), id);
  if (!answer || !*answer) return view;
  const RequestState& state = **answer;
  if (payment.is_open() && !state.outcome) view["answer"] = context.views().state(state);
  if (!payment.is_open() && status_of(state) == Status::committed && !state.clerk.empty()) {
    view["decided_by"] = state.clerk;
  }
  view["clerk_in_doubt"] = !payment.cancelled_ms && has_no_clerk_to_wire(context, state);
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

// Reads what payments and paybacks are both listed by, and checks `input`.
Result<Query> read_shared_query(const Context& context, Input& input) {
  const wallet::Follower& follower = context.wallet.follower();
  const bool is_bank = follower.self()->role == notes::Role::bank;
  const std::string way = input.optional_text("direction").value_or(is_bank ? "received" : "sent");
  const auto member = input.optional_text("member");
  Query query{.filter = {.is_received = way == "received"},
              .search = input.optional_text("search").value_or(""),
              .limit = input.number("limit", 1, kMaxListed).value_or(50)};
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

Result<Query> read_query(const Context& context, Input input) {
  const auto status = input.optional_text("status");
  const auto before = input.optional_text("before");
  const auto is_csv = wants_csv(input);
  Result<Query> query = read_shared_query(context, input);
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

PaybackQuery paybacks_beside(const Query& query) {
  return {.is_lender = query.filter.is_received,
          .counterparty = query.filter.counterparty,
          .limit = query.limit};
}

// Clerks' names are not on the ledger, so they stand apart from the payments, which are the same in
// every copy of a wallet.
json deciders_of(const Context& context, const std::vector<Payment>& payments) {
  json clerks = json::object();
  for (const Payment& payment : payments) {
    if (!payment.is_received || payment.is_open()) continue;
    const std::string id = to_string(payment.place);
    const auto answer = context.wallet.find(to_wallet(pool::Operation::accept), id);
    if (answer && *answer && !(*answer)->clerk.empty()) clerks[id] = (*answer)->clerk;
  }
  return clerks;
}

// `found` has one more than the limit if there is a next page, unless a search gave up at a place.
void reply_with_page(Context& context, const Call::Ptr& call, const Query& query,
                     std::vector<Payment> found, std::optional<Place> next = std::nullopt) {
  if (found.size() > query.limit) {
    found.resize(query.limit);
    next = found.back().place;
  }
  json rest{{"decided_by", deciders_of(context, found)},
            {"awaiting", engine_of(context).book().count_awaiting(query.filter.is_received)},
            {"next_before", next ? json(to_string(*next)) : json()}};
  const size_t count = found.size();
  context.reply_with_list(
      call, "payments", count,
      [&context, found = std::move(found)](size_t index) {
        return payment_json(context, found[index]);
      },
      std::move(rest));
}

// Adds the payments from before `query.before` that the entries name.
Result<> reply_with_entries(Context& context, const Call::Ptr& call, const Query& query,
                            std::vector<Payment> found,
                            const std::vector<wallet::HistoryEntry>& entries) {
  std::optional<Place> last;
  for (const wallet::HistoryEntry& entry : entries) {
    const std::optional<Place> place = pool::parse_place(entry.about);
    if (!place || *place >= *query.before || found.size() > query.limit) continue;
    last = place;
    const auto payment = engine_of(context).book().payments().find(*place);
    PLEDGER_TRY(payment);
    if (*payment && query.filter.accepts(**payment)) found.push_back(**payment);
  }
  reply_with_page(context, call, query, std::move(found),
                  entries.size() == kMostEntriesSearched ? last : std::nullopt);
  return {};
}

// The book has an index for the filter, and history has one for the text. A search reads a bounded
// number by each in turn, so it is quick unless both match many payments and few are in both.
Result<> search(Context& context, const Call::Ptr& call, Query query) {
  const wallet::HistoryQuery text{
      .containing = {spellings_of(query.search, context.wallet.follower().head()->registry())}};
  auto found = engine_of(context).book().payments().list(query.filter, query.before, kMaxListed);
  const auto slot = context.search_slots.take();
  PLEDGER_TRY(found);
  PLEDGER_TRY(slot);
  const bool has_older = found->size() == kMaxListed;
  if (has_older) query.before = found->back().place;
  const auto members = context.wallet.follower().head()->registry().members();
  std::erase_if(*found, [&](const Payment& payment) {
    return payment.predates_lines() ||
           !text.accepts(0, payment.ref + '\n' + members.at(payment.counterparty()).name + '\n' +
                                to_string(payment.place));
  });
  if (!has_older || found->size() > query.limit) {
    reply_with_page(context, call, query, std::move(*found));
    return {};
  }
  wallet::HistoryQuery older = text;
  older.until_sequence = wallet::sequence_after(query.before->position);
  older.with_labels = wallet::label_of(to_wallet(pool::Operation::pay)) |
                      (query.filter.is_received ? wallet::kReceivedLabel : 0);
  older.limit = kMostEntriesSearched;
  older.is_abandoned = [call] { return !call->is_wanted(); };
  context.wallet.history(older, [&context, call, query, slot, found](const auto& entries) {
    const Result<> replied = entries.and_then(
        [&](const auto& read) { return reply_with_entries(context, call, query, *found, read); });
    if (!replied) call->send_error(replied.error());
  });
  return {};
}

// The books as they stood when an export began. A decided payment changes only by a cancellation,
// which is dated, so only the others are copied.
struct Moment {
  ledger::Position end = 0;
  uint64_t until_ms = 0;
  std::shared_ptr<const std::map<Place, Payment>> open;
  std::vector<json> set_offs;
};

Moment moment_of(const Context& context, const pool::PaymentFilter& filter) {
  const pool::LineBook& book = engine_of(context).book();
  const wallet::Follower& follower = context.wallet.follower();
  const auto members = follower.head()->registry().members();
  Moment moment{follower.head()->header.end, follower.head()->header.unix_time_ms + 1,
                std::make_shared<std::map<Place, Payment>>(book.payments().open())};
  for (const auto& [id, line] : book.lines()) {
    const notes::MemberId other = filter.is_received ? id.borrower : id.lender;
    if (other == follower.self()->id || filter.counterparty.value_or(other) != other) continue;
    if (line.paid_out >= notes::Amount{}) continue;
    moment.set_offs.push_back({{"from", members.at(id.lender).name},
                               {"to", members.at(id.borrower).name},
                               {"amount", to_string(-line.paid_out)},
                               {"status", "set off"},
                               {"change", to_string(-line.paid_out)}});
  }
  return moment;
}

struct Export {
  Context& context;
  Call::Ptr call;
  Slots::Slot slot;
  Moment moment;
  CsvReply csv;
};

Result<> export_paybacks(const std::shared_ptr<Export>& out, PaybackQuery query) {
  query.limit = Slicer::kRows;
  read_paybacks(out->context, query, [out, query](Result<PaybackPage> page) mutable {
    if (!page) return out->call->send_error(page.error());
    for (json& view : page->views) {
      view.update({{"status", "paid back"}, {"change", "-" + view["amount"].get<std::string>()}});
      if (view.contains("reversal")) view.update({{"status", "reversed"}, {"change", nullptr}});
      out->csv.add(view);
    }
    if (!page->next_before) {
      for (const json& view : out->moment.set_offs) out->csv.add(view);
      return out->csv.finish();
    }
    query.before = *page->next_before;
    out->context.in_next_slice(out->call, [out, query] { return export_paybacks(out, query); });
  });
  return {};
}

// The next payments that may pass the filter, each as it stood at the export's moment.
Result<std::vector<Payment>> page_of_export(const Export& out, const Query& query) {
  const std::map<Place, Payment>& open = *out.moment.open;
  if (query.filter.status && *query.filter.status <= PaymentStatus::returning) {
    std::vector<Payment> page;
    for (auto next = open.lower_bound(query.before.value());
         next != open.begin() && page.size() < Slicer::kRows;) {
      page.push_back((--next)->second);
    }
    return page;
  }
  pool::PaymentFilter filter = query.filter;
  if (filter.status == PaymentStatus::accepted) filter.status.reset();
  auto page = engine_of(out.context).book().payments().list(filter, query.before, Slicer::kRows);
  PLEDGER_TRY(page);
  for (Payment& payment : *page) {
    const auto then = open.find(payment.place);
    payment = then != open.end() ? then->second : payment.before(out.moment.until_ms);
  }
  return page;
}

Result<> export_payments(const std::shared_ptr<Export>& out, Query query) {
  const auto page = page_of_export(*out, query);
  PLEDGER_TRY(page);
  for (const Payment& payment : *page) {
    if (!query.filter.accepts(payment)) continue;
    json view = payment_json(out->context, payment);
    if (payment.status == PaymentStatus::accepted) view["change"] = view["amount"];
    out->csv.add(view);
  }
  if (page->size() == Slicer::kRows) {
    query.before = page->back().place;
    out->context.in_next_slice(out->call, [out, query] { return export_payments(out, query); });
    return {};
  }
  if (query.filter.status) {
    out->csv.finish();
    return {};
  }
  PaybackQuery paybacks = paybacks_beside(query);
  paybacks.before = out->moment.end == 0 ? 0 : wallet::sequence_after(out->moment.end - 1);
  paybacks.undecided = out->moment.open;
  paybacks.until_ms = out->moment.until_ms;
  return export_paybacks(out, paybacks);
}

// The index of payments and the history are read from the disk.
Result<> once_saved(Context& context, const Call::Ptr& call, std::function<Result<>()> answer) {
  if (const auto& failure = context.wallet.store().failure()) return fail(*failure);
  context.wallet.store().when_durable(context.lifetime.guard([call, answer = std::move(answer)] {
    if (const Result<> done = answer(); !done) call->send_error(done.error());
  }));
  return {};
}

Result<> begin_export(Context& context, const Call::Ptr& call, Query query) {
  if (!context.wallet.follower().has_applied_head()) {
    context.in_next_slice(call,
                          [&context, call, query] { return begin_export(context, call, query); });
    return {};
  }
  const auto slot = context.download_slots.take();
  PLEDGER_TRY(slot);
  const Moment moment = moment_of(context, query.filter);
  query.before = std::min(query.before.value_or(Place{moment.end}), Place{moment.end});
  return once_saved(context, call, [&context, call, query, moment, held = *slot] {
    CsvReply csv(call, "payments.csv",
                 {{"id", "/id"},
                  {"time", "/time"},
                  {"from", "/from", true},
                  {"to", "/to", true},
                  {"reference", "/ref", true},
                  {"amount", "/amount"},
                  {"status", "/status"},
                  {"reason", "/reason"},
                  {"decided at", "/decided_at"},
                  {"paid out change", "/change"}});
    return export_payments(std::make_shared<Export>(context, call, held, moment, std::move(csv)),
                           query);
  });
}

Result<> reply_with_payments(Context& context, const Call::Ptr& call, const Query& query) {
  if (!query.search.empty()) return search(context, call, query);
  return engine_of(context)
      .book()
      .payments()
      .list(query.filter, query.before, query.limit + 1)
      .map([&](std::vector<Payment> found) {
        reply_with_page(context, call, query, std::move(found));
      });
}

Result<> list(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    const Result<Query> query = read_query(context, query_of(*call));
    PLEDGER_TRY(query);
    if (query->is_csv) return begin_export(context, call, *query);
    return once_saved(context, call, [&context, call, query = *query] {
      return reply_with_payments(context, call, query);
    });
  });
}

Result<> list_paybacks(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    Input input = query_of(*call);
    const auto before = input.number("before", 0, wallet::HistoryQuery::kNoEnd);
    const Result<Query> asked = read_shared_query(context, input);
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
