// The history: searching it, and following it as it grows.
#include "notes/ref.h"
#include "service/api/member_names.h"
#include "service/api/orders.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using wallet::HistoryEntry;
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

std::optional<notes::MemberId> counterparty_of(const HistoryEntry& entry) {
  if (const auto* own = std::get_if<wallet::Decision>(&entry.what)) return own->request.to;
  if (const auto* received = std::get_if<wallet::Transfer>(&entry.what)) return received->from;
  return std::nullopt;
}

// The store finds entries by a part of their text. Whole names are compared here.
struct Search {
  Context& context;
  Call::Ptr call;
  HistoryQuery query;
  size_t limit = 0;
  std::optional<std::string> clerk{};
  std::optional<notes::MemberId> member{};
  Slots::Slot slot{};
  std::vector<HistoryEntry> found{};

  bool wants(const HistoryEntry& entry) const {
    return (!clerk || clerk == entry.clerk || clerk == entry.approver ||
            clerk == entry.declined_by) &&
           (!member || member == counterparty_of(entry));
  }

  void read() && {
    wallet::Wallet& wallet = context.wallet;
    const HistoryQuery page = query;
    wallet.history(page, [search = std::move(*this)](auto entries) mutable {
      if (!entries) return search.call->send_error(entries.error());
      for (const HistoryEntry& entry : *entries) {
        if (search.wants(entry)) search.found.push_back(entry);
      }
      if (entries->size() < search.query.limit || search.found.size() > search.limit) {
        return search.reply();
      }
      search.query.until_sequence = entries->back().sequence;
      search.query.limit = kMaxPageEntries;
      std::move(search).read();
    });
  }

  void reply() {
    const bool has_more = found.size() > limit;
    if (has_more) found.resize(limit);
    json entries = json::array();
    for (const HistoryEntry& entry : found) entries.push_back(context.views().entry(entry));
    call->reply({{"entries", std::move(entries)},
                 {"next_before", has_more ? json(found.back().sequence) : json()}});
  }
};

// Without other text to look for, a name is that text, so that the store's index is used.
Result<> add_names(Search& search, const std::optional<std::string>& clerk,
                   const std::optional<std::string>& member) {
  std::string& text = search.query.containing;
  if (member) {
    const auto head = current_seal(search.context);
    PLEDGER_TRY(head);
    const auto id = MemberNames((*head)->registry()).find(*member);
    PLEDGER_TRY(id);
    search.member = *id;
    if (text.empty()) text = (*head)->registry().members().at(*id).name;
  }
  if (clerk) {
    // The wallet's own requests carry a name that no clerk could have.
    search.clerk = normalise_clerk_name(*clerk).value_or(*clerk);
    if (text.empty()) text = *search.clerk;
  }
  return {};
}

Result<> show_history(Context& context, const Call::Ptr& call) {
  Input input = query_of(*call);
  const size_t limit = input.number("limit", 1, kMaxPageEntries).value_or(50);
  const std::string text = input.optional_text("search").value_or("");
  const auto clerk = input.optional_text("clerk");
  const auto member = input.optional_text("counterparty");
  const auto labels =
      labels_for(context, input.optional_text("operation"), input.optional_text("status"));
  const HistoryQuery query{
      .until_sequence =
          input.number("before", 0, HistoryQuery::kNoEnd).value_or(HistoryQuery::kNoEnd),
      .from_time_ms = input.time_ms("from").value_or(0),
      .until_time_ms = input.time_ms("until").value_or(HistoryQuery::kNoEnd),
      .with_labels = labels.value_or(0),
      .containing = notes::normalise_ref(text).value_or(text),
      .limit = limit + 1};
  PLEDGER_TRY(input.check());
  PLEDGER_TRY(labels);
  if (text.size() > kMaxSearchBytes) return fail("bad_request", "`search` is too long");
  if (clerk && (clerk->empty() || clerk->size() > kMaxSearchBytes)) {
    return fail("bad_request", "`clerk` is a clerk's name");
  }
  if (query.from_time_ms > query.until_time_ms)
    return fail("bad_request", "`from` is after `until`");
  Search search{context, call, query, limit};
  PLEDGER_TRY(add_names(search, clerk, member));
  const auto slot = search.query.containing.empty() ? Slots::Slot() : context.search_slots.take();
  PLEDGER_TRY(slot);
  search.slot = *slot;
  std::move(search).read();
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
