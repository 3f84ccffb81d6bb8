#include "contracts/pool/api/import_replies.h"

#include "contracts/pool/api/wiring.h"
#include "contracts/pool/wallet/codes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

json import_json(const Context& context, const Import& import) {
  const auto [awaiting, from_others] = imports_of(context).awaiting_approval(import);
  json view = sheets::totals_json(import.sums);
  view.update({{"id", to_hex(import.id)},
               {"name", import.name},
               {"retry", import.is_retry},
               {"entered_by", import.clerk},
               {"entered_at", time_text(import.entered_ms)},
               {"rows", import.rows()},
               {"left_out", imports_of(context).tables().count_left_out(import.id).value_or(0)},
               {"awaiting_approval", awaiting},
               {"awaiting_from_others", from_others},
               {"pending", import.rows() - import.tally.final() - awaiting},
               {"committed", import.tally.committed},
               {"refused", import.tally.refused},
               {"rejected", import.tally.rejected},
               {"conflicts", import.tally.conflicts}});
  if (const auto retry = imports_of(context).retry_of(import.id)) {
    view["tried_again_in"] = to_hex(*retry);
  }
  return view;
}

json with_counts(const Context& context, json view, const ImportAftermath::Counts& counts,
                 const Call& call) {
  size_t by_others = 0;
  for (const auto& [entry, count] : counts.acceptances) {
    if (who_wires(context, call, entry.first, entry.second) != Wirer::you) by_others += count;
  }
  const auto add = [&view](std::string_view name, int64_t change) {
    view[name] = std::max<int64_t>(0, view[name].get<int64_t>() + change);
  };
  for (const auto& [status, rows] : counts.tried_again) {
    add("committed", -int64_t(rows));
    add(to_string(status), int64_t(rows));
  }
  add("committed", -int64_t(counts.conflicts));
  add("conflicts", int64_t(counts.conflicts));
  add("awaiting_from_others", int64_t(counts.held_for_others));
  view.update({{"payments_awaiting", counts.awaiting},
               {"payments_accepted", counts.accepted},
               {"payments_returned", counts.returned},
               {"releases_not_kept", counts.releases_not_kept},
               {"accepted_by_others", by_others}});
  return view;
}

struct Showing {
  Context& context;
  Call::Ptr call;
  std::vector<Import> imports;
  json views;
  std::function<void(json)> answer;
};

// One import at a time, so that other calls are served in between.
void count_from(const std::shared_ptr<Showing>& showing, size_t index) {
  Context& context = showing->context;
  for (; index < showing->imports.size(); ++index) {
    if (ImportAftermath::concerns(showing->imports[index])) break;
  }
  if (index == showing->imports.size()) return showing->answer(std::move(showing->views));
  const auto with_rows = [&context, showing, index](json by_row) {
    if (!by_row.is_null()) showing->views[index]["by_row"] = std::move(by_row);
    context.in_next_slice(showing->call, [showing, index] {
      count_from(showing, index + 1);
      return Result<>();
    });
  };
  pool_of(context).import_aftermath->count(
      showing->call, showing->imports[index],
      [&context, showing, index, with_rows](const auto& counts) {
        showing->views[index] =
            with_counts(context, std::move(showing->views[index]), counts, *showing->call);
        pool_of(context).import_row_counts->count(showing->call, showing->imports[index],
                                                  with_rows);
      });
}

}  // namespace

void when_payments_are_known(Context& context, std::span<const Import> imports, Task task) {
  if (std::ranges::none_of(imports, ImportAftermath::concerns)) return task();
  context.wallet.when_current(
      [task = std::move(task)](const Result<>& /*current*/) mutable { task(); });
}

void show_imports(Context& context, const Call::Ptr& call, std::vector<Import> imports,
                  std::function<void(json)> answer) {
  json views = json::array();
  for (const Import& import : imports)
    views.push_back(with_counts(context, import_json(context, import), {}, *call));
  const auto showing = std::make_shared<Showing>(
      Showing{context, call, std::move(imports), std::move(views), std::move(answer)});
  when_payments_are_known(context, showing->imports, [showing] { count_from(showing, 0); });
}

bool came_to_nothing(const Context& context, const RequestState& state) {
  // A stop that was resumed may be asked afresh too, but it did what its row was for.
  const bool has_switched = is_switch(pool::from_wallet(state.request.operation)) &&
                            state.outcome == wallet::Outcome::committed;
  return !has_switched && engine_of(context).may_try_again(state);
}

json row_json(const Context& context, const sheets::Row& row,
              const std::optional<RequestState>& state, std::string_view unentered) {
  const Views views = context.views();
  json view = views.request(to_wallet(row.request));
  view.update({{"row", row.number},
               {"ref", state ? state->request.ref : notes::plain_ref(row.request.ref)},
               {"status", unentered},
               {"reason", nullptr},
               {"receipt", nullptr}});
  if (!state) return view;
  if (ending_of(row.request, *state) == Ending::conflict) {
    view["status"] = "conflict";
    const bool may_try_again = came_to_nothing(context, *state);
    view["may_try_again"] = may_try_again;
    view["reason"] = {
        {"code", "conflict"},
        {"message", may_try_again ? "The reference was tried with another amount or counterparty, "
                                    "and that came to nothing. Try again to enter this row."
                                  : "The reference was used for another amount or counterparty."}};
    return view;
  }
  json answer = views.state(*state);
  for (const char* name : {"status", "reason", "receipt", "payment", "undone", "pair"}) {
    if (answer.contains(name)) view[name] = std::move(answer[name]);
  }
  return view;
}

void begin_once(Context& context, const Call::Ptr& call, const Import& import,
                std::vector<sheets::Row> rows, Source source, Slots::Slot until_saved) {
  const auto answer = [&context, call](json view, bool is_repeat) {
    view["repeat"] = is_repeat;
    context.reply_when_durable(call, std::move(view), is_repeat ? 200 : 202);
  };
  imports_of(context).begin_once(
      import, std::move(rows), std::move(source),
      [=, &context, held = std::move(until_saved)](const auto& earlier) {
        if (!earlier) return call->send_error(earlier.error());
        if (!*earlier) {
          context.recent_calls.note(*call, encode(import.id));
          return answer(with_counts(context, import_json(context, import), {}, *call),
                        false);  // No row is counted yet.
        }
        const bool is_repeat = !context.recent_calls.has_entered(*call, encode(import.id));
        show_imports(context, call, {**earlier},
                     [=](const json& views) { answer(views[0], is_repeat); });
      });
}

}  // namespace pledger::service
