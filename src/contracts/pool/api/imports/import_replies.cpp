#include "contracts/pool/api/imports/import_replies.h"

#include <numeric>
#include "contracts/pool/rules/wire.h"

#include "contracts/pool/api/wiring.h"
#include "contracts/pool/wallet/codes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

json import_json(const Context& context, const Call& call, const Import& import,
                 const ImportCounts::Counts& counts) {
  using enum ImportCounts::Kind;
  const auto& rows = counts.rows;
  size_t by_others = counts.called_off + counts.for_hub + counts.in_doubt;
  for (const auto& [entry, count] : counts.acceptances) {
    if (who_wires(context, call, entry.first, entry.second) != Wirer::you) by_others += count;
  }
  json view = sheets::totals_json(import.sums);
  view.update({{"id", to_hex(import.id)},
               {"name", import.name},
               {"retry", import.is_retry},
               {"entered_by", import.clerk},
               {"entered_at", time_text(import.entered_ms)},
               {"rows", std::reduce(rows.begin(), rows.end())},
               {"left_out", imports_of(context).tables().count_left_out(import.id).value_or(0)},
               {"awaiting_approval", rows[held] + rows[held_for_another]},
               {"awaiting_from_others", rows[held_for_another]},
               {"pending", rows[pending]},
               {"committed", std::reduce(rows.begin() + plain, rows.end())},
               {"refused", rows[refused]},
               {"rejected", rows[rejected]},
               {"conflicts", rows[conflict]},
               {"payments_awaiting", rows[awaiting_bank]},
               {"payments_accepted", rows[accepted_by_bank]},
               {"payments_returned", rows[returned]},
               {"releases_not_kept", rows[release_not_kept]},
               {"undone", rows[undone]},
               {"lines_switched_back", counts.switched_back.size()},
               {"accepted_by_others", by_others}});
  if (counts.for_hub > 0) view["accepted_for_hub"] = counts.for_hub;
  if (!counts.by_retry.empty()) view["tried_again_in"] = to_hex(counts.by_retry.begin()->first);
  return view;
}

struct Showing {
  Context& context;
  Call::Ptr call;
  std::vector<Import> imports;
  json views;
  std::function<void(json)> answer;
  bool is_list = false;
};

// One import at a time, so that other calls are served in between.
void count_next(const std::shared_ptr<Showing>& showing) {
  Context& context = showing->context;
  if (showing->views.size() == showing->imports.size())
    return showing->answer(std::move(showing->views));
  const Import& import = showing->imports[showing->views.size()];
  pool_of(context).import_counts->count(showing->call, import, [&, showing](const auto& counts) {
    const Result<> known = check_can_show(context, *showing->call, import, counts);
    if (!known && !(showing->is_list && context.wallet.ready()))
      return showing->call->send_error(known.error());
    showing->views.push_back(import_json(context, *showing->call, import, counts));
    if (showing->views.size() == showing->imports.size()) return count_next(showing);
    context.in_next_slice(showing->call, [showing] {
      count_next(showing);
      return Result<>();
    });
  });
}

}  // namespace

bool has_acceptances(const Import& import) {
  return std::ranges::count(import.sums, pool::Operation::accept, &sheets::Sum::operation) > 0;
}

Result<> check_can_show(const Context& context, const Call& call, const Import& import,
                        const ImportCounts::Counts& counts) {
  using enum ImportCounts::Kind;
  if (import.entered_ms <= context.opened_ms &&
      counts.rows[pending] + counts.rows[awaiting_bank] + counts.rows[accepted_by_bank] > 0) {
    PLEDGER_TRY(check_caught_up(context));
  }
  const bool is_unsure = std::ranges::any_of(counts.acceptances, [&](const auto& each) {
    return who_wires(context, call, each.first.first, each.first.second) == Wirer::you_if_fresh;
  });
  return is_unsure ? check_fresh(context, call) : Result<>();
}

void when_payments_are_known(Context& context, const Call::Ptr& call,
                             std::span<const Import> imports, Task task) {
  const auto is_on_a_line = [](const Import& import) {
    return std::ranges::any_of(import.sums, pool::has_counterparty, &sheets::Sum::operation);
  };
  if (std::ranges::none_of(imports, is_on_a_line)) return task();
  if (std::ranges::any_of(imports, has_acceptances)) {
    return context.fresh_books.await(call, std::move(task));
  }
  context.wallet.when_current(
      [task = std::move(task)](const Result<>& /*current*/) mutable { task(); });
}

void show_imports(Context& context, const Call::Ptr& call, std::vector<Import> imports,
                  std::function<void(json)> answer, bool is_list) {
  const auto showing = std::make_shared<Showing>(
      Showing{context, call, std::move(imports), json::array(), std::move(answer), is_list});
  when_payments_are_known(context, call, showing->imports, [showing] { count_next(showing); });
}

bool came_to_nothing(const Context& context, const RequestState& state) {
  // A stop that was resumed may be asked afresh too, but it did what its row was for.
  const bool has_switched = is_switch(pool::from_wallet(state.request.operation)) &&
                            state.outcome == wallet::Outcome::committed;
  return !has_switched && engine_of(context).may_try_again(state);
}

json row_json(const Context& context, const WholeRow& whole, std::string_view unentered) {
  const auto& [row, is_pair, state, why_turned_away] = whole;
  const Views views = context.views();
  json view = views.request(to_wallet(row.request));
  view.update({{"row", row.number},
               {"ref", state ? state->request.ref : notes::plain_ref(row.request.ref)},
               {"status", unentered},
               {"reason", nullptr},
               {"receipt", nullptr}});
  if (is_pair) view["operation"] = pool::kNameOfPair;
  if (why_turned_away) {
    view["status"] = to_string(Status::refused);
    view["reason"] = {
        {"code", "not_entered"},
        {"message", "The wallet could not enter this row: " + *why_turned_away + "."}};
  }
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
  if (needs_completing(row.request) && state->outcome == wallet::Outcome::committed) {
    view["amount"] = answer["amount"];
    view["details"].update(answer.value("details", json::object()));
  }
  for (const char* name : {"status", "reason", "receipt", "payment", "undone", "pair"}) {
    if (answer.contains(name)) view[name] = std::move(answer[name]);
  }
  return view;
}

void begin_once(Context& context, const Call::Ptr& call, const Import& import,
                std::vector<sheets::Row> rows, Source source, Slots::Slot until_saved) {
  auto answer = [=, &context, held = std::move(until_saved)](const auto& earlier) {
    if (!earlier) return call->send_error(earlier.error());
    const bool is_repeat = *earlier && !context.recent_calls.has_entered(*call, encode(import.id));
    reply_with_import(context, call, earlier->value_or(import), is_repeat);
  };
  imports_of(context).begin_once(
      {call, import, std::move(rows), std::move(source), std::move(answer)});
}

void reply_with_import(Context& context, const Call::Ptr& call, Import import, bool is_repeat) {
  show_imports(context, call, {std::move(import)}, [&context, call, is_repeat](json views) {
    views[0]["repeat"] = is_repeat;
    context.reply_when_durable(call, std::move(views[0]), is_repeat ? 200 : 202);
  });
}

}  // namespace pledger::service
