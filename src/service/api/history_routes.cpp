// Balances, now and over time, and the lines that led to them.
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/routes.h"
#include "service/desk/statement.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using wallet::HistoryQuery;

constexpr size_t kMaxPageEntries = 1'000;
constexpr size_t kMaxPoints = 200;
constexpr size_t kMaxSearchBytes = 256;

Result<> reply_with_balances(Context& context, const Call::Ptr& call) {
  const auto standing = pool::standing_of(context.wallet);
  PLEDGER_TRY(standing);
  if (context.wallet.follower().self() == nullptr) {
    return fail("not_a_member", "no member of this ledger has this wallet's seed");
  }
  json view = balances_json(standing->balances);
  view["available"] = to_string(standing->available);
  view["in_flight"] = to_string(standing->in_flight);
  view["pending"] = context.wallet.pending().size();
  view["awaiting_approval"] = context.wallet.held().size();
  view["ledger_reachable"] = context.health.is_ledger_reachable();
  view["frozen"] = pool::state_of(*context.wallet.follower().head())->terms().frozen;
  call->reply(view);
  return {};
}

Result<> show_balances(Context& context, const Call::Ptr& call) {
  context.wallet.when_current([&context, call](const Result<>& current) {
    const auto replied = current.and_then([&] { return reply_with_balances(context, call); });
    if (!replied) call->refuse(replied.error());
  });
  return {};
}

struct Series {
  std::vector<uint64_t> times;
  bool ends_now = false;
  json points = json::array();
};

// One point at a time, so that a chart does not queue ahead of the wallet's own disk work.
void add_points(wallet::Wallet& wallet, const Call::Ptr& call, Series series) {
  const size_t left = series.times.size() - series.points.size();
  if (left == 0) return call->reply({{"points", std::move(series.points)}});
  const uint64_t time = series.times[series.points.size()];
  const uint64_t until = left == 1 && series.ends_now ? kOpenEnd : time + 1;
  read_balances_at(wallet, until,
                   [&wallet, call, time, series = std::move(series)](auto balances) mutable {
                     if (!balances) return call->refuse(balances.error());
                     series.points.push_back(balances_json(*balances));
                     series.points.back()["time"] = time_text(time);
                     add_points(wallet, call, std::move(series));
                   });
}

// With no `until` it ends at the newest seal, so that an open page does not keep the ledger
// sealing.
void draw_series(Context& context, const Call::Ptr& call, uint64_t from,
                 std::optional<uint64_t> until, size_t count) {
  context.wallet.history({.newest_first = false, .limit = 1}, [=, &context](auto first) {
    if (!first) return call->refuse(first.error());
    const uint64_t end = until.value_or(context.wallet.follower().head()->header.unix_time_ms);
    const uint64_t start =
        first->empty() ? end : std::min(std::max(first->front().unix_time_ms, from), end);
    Series series{.ends_now = !until};
    for (size_t step = 0; step < count; ++step) {
      series.times.push_back(start + (end - start) * step / (count - 1));
    }
    add_points(context.wallet, call, std::move(series));
  });
}

Result<> show_series(Context& context, const Call::Ptr& call) {
  Input query = Input::of_query(*call);
  const uint64_t from = query.time_ms("from").value_or(0);
  const std::optional<uint64_t> until = query.time_ms("until");
  const size_t count = query.number("points", 2, kMaxPoints).value_or(60);
  PLEDGER_TRY(query.check());
  if (until && from > *until) return fail("bad_request", "`from` is after `until`");
  if (!until) {
    draw_series(context, call, from, std::nullopt, count);
    return {};
  }
  context.close_period(*until, [=, &context](const Result<uint64_t>& end) {
    end ? draw_series(context, call, from, *end, count) : call->refuse(end.error());
  });
  return {};
}

Result<uint32_t> labels_for(const std::optional<std::string>& operation,
                            const std::optional<std::string>& status) {
  if (status && status != "committed" && status != "refused") {
    return fail("bad_request", "`status` is committed or refused");
  }
  uint32_t labels = 0;
  if (status) labels = status == "committed" ? wallet::kCommittedLabel : wallet::kRefusedLabel;
  if (!operation) return labels;
  return pool::parse_operation(*operation).map([&](pool::Operation parsed) {
    return labels | wallet::label_of(to_wallet(parsed));
  });
}

Result<> show_history(Context& context, const Call::Ptr& call) {
  Input input = Input::of_query(*call);
  const size_t limit = input.number("limit", 1, kMaxPageEntries).value_or(50);
  const std::string search = input.optional_text("search").value_or("");
  const auto labels = labels_for(input.optional_text("operation"), input.optional_text("status"));
  HistoryQuery query{
      .until_sequence =
          input.number("before", 0, HistoryQuery::kNoEnd).value_or(HistoryQuery::kNoEnd),
      .from_time_ms = input.time_ms("from").value_or(0),
      .until_time_ms = input.time_ms("until").value_or(HistoryQuery::kNoEnd),
      .limit = limit + 1};
  PLEDGER_TRY(input.check());
  PLEDGER_TRY(labels);
  if (search.size() > kMaxSearchBytes) return fail("bad_request", "`search` is too long");
  query.with_labels = *labels;
  query.containing = notes::normalise_ref(search).value_or(search);
  const auto slot = search.empty() ? Slots::Slot() : context.search_slots.take();
  PLEDGER_TRY(slot);
  context.wallet.history(query, [&context, call, limit, slot](auto found) {
    if (!found) return call->refuse(found.error());
    const bool has_more = found->size() > limit;
    if (has_more) found->pop_back();
    json entries = json::array();
    for (const auto& entry : *found) entries.push_back(context.views().entry(entry));
    call->reply({{"entries", std::move(entries)},
                 {"next_before", has_more ? json(found->back().sequence) : json()}});
  });
  return {};
}

Result<> stream_events(Context& context, const Call::Ptr& call) {
  json given(call->request.query());
  if (const auto id = net::find_header(call->request.headers, "Last-Event-ID"))
    given["after"] = *id;
  Input query(std::move(given));
  const std::optional<uint64_t> after = query.number("after", 0, HistoryQuery::kNoEnd - 1);
  PLEDGER_TRY(query.check());
  return context.events.subscribe(call, after ? *after + 1 : 0);
}

}  // namespace

Routes history_routes() {
  return {{"GET", "/v1/balances", Role::view, show_balances},
          {"GET", "/v1/balances/series", Role::view, show_series},
          {"GET", "/v1/history", Role::view, show_history},
          {"GET", "/v1/events", Role::view, stream_events}};
}

}  // namespace pledger::service
