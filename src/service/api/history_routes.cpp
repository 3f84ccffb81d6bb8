// The history: searching it, and following it as it grows.
#include "notes/ref.h"
#include "service/api/orders.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using wallet::HistoryQuery;

constexpr size_t kMaxPageEntries = 1'000;
constexpr size_t kMaxSearchBytes = 256;

Result<uint32_t> labels_for(const Context& context, const std::optional<std::string>& operation,
                            const std::optional<std::string>& status) {
  static const std::map<std::string, uint32_t> kStatuses = {{"committed", wallet::kCommittedLabel},
                                                            {"refused", wallet::kRefusedLabel},
                                                            {"rejected", wallet::kRejectedLabel}};
  if (status && !kStatuses.contains(*status)) {
    return fail("bad_request", "`status` is committed, refused or rejected");
  }
  const uint32_t labels = status ? kStatuses.at(*status) : 0;
  if (!operation) return labels;
  return operation_named(context, *operation).map([&](wallet::Operation named) {
    return labels | wallet::label_of(named);
  });
}

Result<> show_history(Context& context, const Call::Ptr& call) {
  Input input = query_of(*call);
  const size_t limit = input.number("limit", 1, kMaxPageEntries).value_or(50);
  const std::string search = input.optional_text("search").value_or("");
  const auto labels =
      labels_for(context, input.optional_text("operation"), input.optional_text("status"));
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
  return {{"GET", "/v1/history", Role::view, show_history},
          {"GET", "/v1/events", Role::view, stream_events}};
}

}  // namespace pledger::service
