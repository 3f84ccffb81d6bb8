#include "contracts/pool/api/import_replies.h"

#include "contracts/pool/wallet/codes.h"

namespace pledger::service {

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
  return view;
}

bool came_to_nothing(const RequestState& state) {
  return state.outcome && status_of(state) != Status::committed;
}

json row_json(const Views& views, const sheets::Row& row, const std::optional<RequestState>& state,
              std::string_view unentered) {
  json view = views.request(to_wallet(row.request));
  view.update({{"row", row.number},
               {"ref", state ? state->request.ref : notes::plain_ref(row.request.ref)},
               {"status", unentered},
               {"reason", nullptr},
               {"receipt", nullptr}});
  if (!state) return view;
  if (ending_of(row.request, *state) == Ending::conflict) {
    view["status"] = "conflict";
    view["may_try_again"] = came_to_nothing(*state);
    view["reason"] = {
        {"code", "conflict"},
        {"message", came_to_nothing(*state)
                        ? "The reference was tried with another amount or counterparty, "
                          "and that came to nothing. Try again to enter this row."
                        : "The reference was used for another amount or counterparty."}};
    return view;
  }
  json answer = views.state(*state);
  for (const char* name : {"status", "reason", "receipt"}) view[name] = std::move(answer[name]);
  return view;
}

Result<> begin_once(Context& context, const Call::Ptr& call, const Import& import,
                    std::span<const sheets::Row> rows, const Source& source) {
  const auto earlier = imports_of(context).find(import.id);
  PLEDGER_TRY(earlier);
  if (*earlier) {
    PLEDGER_TRY(imports_of(context).tables().complete_rows(import.id, rows));
  } else {
    if (context.wallet.follower().self() == nullptr) {
      return fail("not_a_member", "the consortium has not admitted this party");
    }
    PLEDGER_TRY(imports_of(context).begin(import, rows));
    imports_of(context).tables().put_source(import.id, source);
  }
  json view = import_json(context, earlier->value_or(import));
  view["repeat"] = earlier->has_value();
  context.reply_when_durable(call, std::move(view), *earlier ? 200 : 202);
  return {};
}

}  // namespace pledger::service
