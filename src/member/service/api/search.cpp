#include "service/api/search.h"

#include <absl/strings/ascii.h>

#include "notes/ref.h"
#include "service/api/member_names.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using wallet::HistoryQuery;

std::string folded(const std::string& text) {
  return notes::normalise_ref(text).value_or(std::string(absl::StripAsciiWhitespace(text)));
}

std::optional<notes::MemberId> counterparty_of(const wallet::HistoryEntry& entry) {
  if (const auto* own = std::get_if<wallet::Decision>(&entry.what)) return own->request.to;
  if (const auto* received = std::get_if<wallet::Transfer>(&entry.what)) return received->from;
  return std::nullopt;
}

template <class Record>
bool has_clerk(const Record& record, const std::optional<std::string>& clerk) {
  return !clerk || clerk == record.clerk || clerk == record.approver || clerk == record.declined_by;
}

}  // namespace

std::string as_searched(const std::string& text) { return notes::plain_ref(folded(text)); }

HistoryQuery::Spellings spellings_of(const std::string& typed, const notes::Registry& registry) {
  const std::string normal = folded(typed);
  const std::string plain = notes::plain_ref(normal);
  HistoryQuery::Spellings spellings{plain};
  // Release 0.1 kept a reference's dashes as they were typed.
  if (normal != plain) spellings.push_back(normal);
  // A member's name is stored as it is written, and the store ignores the case of ASCII alone.
  for (const notes::Member& member : registry.members()) {
    if (std::ranges::all_of(member.name, absl::ascii_isascii)) continue;
    if (!HistoryQuery::has_one_of(spellings, member.name) &&
        as_searched(member.name).find(plain) != std::string::npos) {
      spellings.push_back(member.name);
    }
  }
  return spellings;
}

Result<Search> Search::read(const Context& context, Input& query) {
  const std::string text = query.optional_text("search").value_or("");
  const auto clerk = query.optional_text("clerk");
  const auto member = query.optional_text("counterparty");
  const auto operation = query.optional_text("operation");
  Search search{.from_time_ms = query.time_ms("from").value_or(0),
                .until_time_ms = query.time_ms("until").value_or(HistoryQuery::kNoEnd)};
  PLEDGER_TRY(query.check());
  if (text.size() > kMaxSearchBytes) return fail("bad_request", "`search` is too long");
  if (clerk && (clerk->empty() || clerk->size() > kMaxSearchBytes)) {
    return fail("bad_request", "`clerk` is a clerk's name");
  }
  if (search.from_time_ms > search.until_time_ms) {
    return fail("bad_request", "`from` is after `until`");
  }
  if (operation) {
    PLEDGER_TRY(operation_named(context, *operation).map([&](auto is) { search.operation = is; }));
  }
  PLEDGER_TRY(current_seal(context).map([&](auto head) { search.head = std::move(head); }));
  const notes::Registry& registry = search.head->registry();
  if (member) {
    PLEDGER_TRY(MemberNames(registry).find(*member).map([&](auto id) { search.member = id; }));
  }
  if (!folded(text).empty()) search.text = spellings_of(text, registry);
  if (clerk) search.clerk = absl::AsciiStrToLower(as_searched(*clerk));
  return search;
}

HistoryQuery Search::to_query() const {
  HistoryQuery query{.from_time_ms = from_time_ms,
                     .until_time_ms = until_time_ms,
                     .with_labels = operation ? wallet::label_of(*operation) : 0};
  if (!text.empty()) query.containing.push_back(text);
  if (clerk) query.containing.push_back(wallet::spellings_of_clerk(*clerk));
  if (member) query.containing.push_back({head->registry().members().at(*member).name});
  return query;
}

bool Search::names(const wallet::HistoryEntry& entry) const {
  return has_clerk(entry, clerk) && (!member || member == counterparty_of(entry));
}

bool Search::finds(const RequestState& state) const {
  const wallet::Request& request = state.request;
  if (!has_clerk(state, clerk) || (member && member != request.to) ||
      (operation && operation != request.operation) || state.entered_ms < from_time_ms ||
      state.entered_ms >= until_time_ms) {
    return false;
  }
  const auto is_in = [&](std::string_view field) { return HistoryQuery::has_one_of(text, field); };
  const notes::Member* to = request.to ? head->registry().find(*request.to) : nullptr;
  return text.empty() || is_in(request.ref) || is_in(state.clerk) || is_in(state.approver) ||
         is_in(state.declined_by) || (to != nullptr && is_in(to->name));
}

}  // namespace pledger::service
