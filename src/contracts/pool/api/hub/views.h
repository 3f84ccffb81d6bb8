// What the hub's routes share in reading calls and writing answers.
#pragma once

#include <fmt/ranges.h>

#include "contracts/pool/api/hub/hub.h"

namespace pledger::hub {

using nlohmann::json;

inline constexpr size_t kMostAtOnce = 1'000;  // In one call, and in one file.

inline json text_or_null(const std::string& text) { return text.empty() ? json() : json(text); }
inline json reason_json(const Error& reason) {
  return {{"code", reason.code}, {"message", reason.message}};
}

// Reads the list `accounts`, and checks `input`: read its other values first.
Result<std::vector<Account>> read_accounts(Input& input);
json account_json(const Account& account);
json accounts_json(std::span<const Account> accounts);

json order_json(const Hub& hub, const Order& order);

// Answers with a page of a table, by the query's `status`, `before` and `limit`. It checks `query`.
template <class Row>
Result<> reply_with_page(Hub& hub, const Call::Ptr& call, Input& query, const std::string& name,
                         const StagedTable<Row>& table, std::span<const char* const> stages,
                         json (*view)(const Hub&, const Row&)) {
  using Stage = StagedTable<Row>::Stage;
  const std::optional<std::string> status = query.optional_text("status");
  const uint64_t before = query.number("before", 1, INT64_MAX).value_or(INT64_MAX);
  const size_t limit = query.number("limit", 1, kMostAtOnce).value_or(50);
  PLEDGER_TRY(query.check());
  json rest{{"next_before", nullptr}};
  std::optional<Stage> only;
  for (size_t code = 0; code < stages.size(); ++code) {
    rest["counts"][stages[code]] = table.count(static_cast<Stage>(code));
    if (status == stages[code]) only = static_cast<Stage>(code);
  }
  if (status && !only)
    return fail("bad_request", fmt::format("`status` is one of {}", fmt::join(stages, ", ")));
  auto rows = table.newest(only, before, limit + 1);
  PLEDGER_TRY(rows);
  if (rows->size() > limit) rest["next_before"] = rows->at(limit - 1).number;
  const size_t count = std::min(rows->size(), limit);
  hub.context.reply_with_list(
      call, name, count,
      [&hub, view, rows = std::move(*rows)](size_t index) { return view(hub, rows[index]); },
      std::move(rest));
  return {};
}

}  // namespace pledger::hub
