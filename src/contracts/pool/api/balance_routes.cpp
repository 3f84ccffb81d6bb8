// Balances, now and over time.
#include "contracts/pool/api/book_reading.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/statement.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/state_of.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxPoints = 200;

Result<> reply_with_balances(Context& context, const Call::Ptr& call) {
  const auto standing = pool::standing_of(context.wallet);
  PLEDGER_TRY(standing);
  json view = balances_json(standing->balances);
  const wallet::Follower& follower = context.wallet.follower();
  const bool is_frozen = pool::state_of(*follower.head())->terms().frozen;
  const bool is_barred =
      pool::bar(is_frozen, *follower.self(), pool::Operation::draw) || !follower.check_key();
  view["available"] = to_string(is_barred ? notes::Amount{} : standing->available);
  view["in_flight"] = to_string(standing->in_flight);
  view["reserved_room"] = to_string(standing->reserve.room);
  view["reserved_cash"] = to_string(standing->reserve.cash);
  view["pending"] = context.wallet.pending().size();
  view["awaiting_approval"] = context.wallet.held().size();
  view["ledger_reachable"] =
      context.health.is_ledger_reachable() && !follower.progress().is_host_cut_off;
  view["frozen"] = is_frozen;
  call->reply(view);
  return {};
}

Result<> reply_with_past_balances(Context& context, const Call::Ptr& call,
                                  const BookMoment& moment) {
  read_balances_at(context.wallet, moment.until_ms, [call, moment](const auto& balances) {
    if (!balances) return call->send_error(balances.error());
    json view = balances_json(*balances);
    view.update(moment.heading);
    call->reply(view);
  });
  return {};
}

Result<> show_balances(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const std::optional<uint64_t> until = query.time_ms("until");
  PLEDGER_TRY(query.check());
  return with_book(context, call, [&context, call, until](const pool::LineBook&) {
    if (!until) return reply_with_balances(context, call);
    return at_moment(context, call, {until},
                     std::bind_front(reply_with_past_balances, std::ref(context), call));
  });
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
                     if (!balances) return call->send_error(balances.error());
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
    if (!first) return call->send_error(first.error());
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
  Input query = query_of(*call);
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
    end ? draw_series(context, call, from, *end, count) : call->send_error(end.error());
  });
  return {};
}

}  // namespace

Routes balance_routes() {
  return {with_query({"GET", "/v1/balances", Role::view, show_balances}),
          with_query({"GET", "/v1/balances/series", Role::view, show_series})};
}

}  // namespace pledger::service
