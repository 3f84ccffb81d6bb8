// Decrypting the sum of all that is drawn, at a period's end.
#include <absl/strings/numbers.h>

#include "consortium/api/routes.h"
#include "consortium/discrete_log.h"
#include "consortium/sums.h"

namespace pledger::service {
namespace {

using namespace consortium;

Json period_json(const PublicView& view, const PeriodEnd& end) {
  const bool closes_sum = std::ranges::any_of(sums_of(view.fields), [&](const Sum& sum) {
    return sum.closing_act != 0 && sum.closing_act == end.act;
  });
  return {{"seal", end.seal},
          {"act", end.act},
          {"time", time_text(end.unix_time_ms)},
          {"too_soon", end.too_soon},
          {"closes_sum", closes_sum}};
}

Result<PeriodEnd> period_of(const Context& context, const Call& call) {
  ledger::SealNumber seal = 0;
  if (!absl::SimpleAtoi(call.parameter, &seal))
    return fail("not_found", "a seal is named by its number");
  return period_ends_of(context).find(seal);
}

Result<> list_periods(Context& context, const Call::Ptr& call) {
  return with_fresh_view(context, call, [&context, call](const PublicView& view) -> Result<> {
    Json periods = Json::array();
    for (const PeriodEnd& end : period_ends_of(context).all()) {
      periods.push_back(period_json(view, end));
    }
    call->reply({{"periods", periods}});
    return {};
  });
}

// The share leaves only once the record of it is durable.
Result<> share(Context& context, const Call::Ptr& call) {
  constexpr std::string_view kSharedTable = "shared_totals.1";  // By the whole row.
  return with_fresh_view(context, call, [=, &context](const PublicView& view) -> Result<> {
    wallet::Store& store = context.wallet.store();
    const Result<PeriodEnd> end = period_of(context, *call);
    PLEDGER_TRY(end);
    const Result<Share> given = give_share(view, *end, notes::spending_key(context.setup.seed),
                                           context.loop.unix_time_ms());
    PLEDGER_TRY(given);
    const auto shared = store.list_as<SharedTotal>(kSharedTable);
    PLEDGER_TRY(shared);
    PLEDGER_TRY(check_apart_from(view, *end, *shared));
    const Bytes row = encode(SharedTotal{end->unix_time_ms, end->outstanding});
    store.put(kSharedTable, row, row);
    context.reply_when_durable(call, {{"share", to_document(*given)}});
    return {};
  });
}

// A change may be negative, so the search for it starts from minus the capacity.
Result<Json> amount_json(const Combined& combined, notes::Amount capacity,
                         const std::stop_token& stop) {
  const notes::Amount offset = combined.since_unix_ms
                                   ? std::min(capacity, notes::Amount{kMaxFindable.cents / 2})
                                   : notes::Amount{};
  const crypto::Point point =
      combined.point + crypto::Point::generator_times(crypto::Scalar::of(offset.cents));
  return find_amount(point, capacity + offset, 0, stop).map([&](notes::Amount found) -> Json {
    if (!combined.since_unix_ms) return {{"outstanding", to_string(found)}};
    return {{"change", to_string(found - offset)}, {"since", time_text(*combined.since_unix_ms)}};
  });
}

Result<> open(Context& context, const Call::Ptr& call) {
  const auto shares =
      read_object(json_in(*call), [](Reader& in) { return in.items("shares", read_share); });
  PLEDGER_TRY(shares);
  return with_fresh_view(context, call,
                         [&context, call, shares](const PublicView& view) -> Result<> {
                           const Result<PeriodEnd> end = period_of(context, *call);
                           PLEDGER_TRY(end);
                           const Result<Combined> combined = combine_shares(view, *end, *shares);
                           PLEDGER_TRY(combined);
                           return context.slow_calls.run(
                               call, [combined, period = period_json(view, *end),
                                      most = view.pool->capacity()](const std::stop_token& stop) {
                                 return amount_json(*combined, most, stop).map([&](Json&& answer) {
                                   answer.update(period);
                                   return json_reply(answer);
                                 });
                               });
                         });
}

}  // namespace

Routes total_routes() {
  // Giving a share is the officer's consent, so it takes the role that approves.
  return {{"GET", "/v1/totals", Role::view, list_periods},
          without_body({"POST", "/v1/totals/{seal}/share", Role::approve, share}),
          repeatable({"POST", "/v1/totals/{seal}/open", Role::view, open})};
}

}  // namespace pledger::service
