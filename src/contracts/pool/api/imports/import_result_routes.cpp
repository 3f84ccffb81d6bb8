// The progress and result of uploads, and trying their refused rows again.
#include <absl/strings/str_split.h>

#include "contracts/pool/api/imports/import_corrections.h"
#include "contracts/pool/api/imports/import_replies.h"
#include "contracts/pool/api/imports/import_result_file.h"
#include "contracts/pool/api/pair_views.h"
#include "contracts/pool/api/wiring.h"
#include "contracts/pool/rules/pair.h"
#include "crypto/hash.h"
#include "notes/ref.h"
#include "service/api/input.h"
#include "wallet/requests/overtaken.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxListedImports = 1'000;

Result<Import> named(const Context& context, const Call& call) {
  const auto found = id_in_path<ImportId>(call, "import").and_then([&](const ImportId& id) {
    return imports_of(context).find(id);
  });
  PLEDGER_TRY(found);
  if (!*found) return fail("not_found", "no import has this id");
  return **found;
}

struct Reading {
  Import import;
  std::set<uint32_t> switched_back;  // As in ImportCounts.
};

// Passes each row of the import in the call's path to `reader.visit`, while that returns true.
// Then `reader.finish(call, import)` answers the call, or returns the error that refuses it.
template <class Reader>
Result<> answer_from_rows(Context& context, const Call::Ptr& call, Reader reader) {
  const auto import = named(context, *call);
  const auto slot = context.download_slots.take();
  PLEDGER_TRY(import);
  PLEDGER_TRY(slot);
  const auto shared = std::make_shared<Reader>(std::move(reader));
  const auto read = [&context, call, shared, import = *import, held = *slot](const auto& counts) {
    if (const Result<> known = check_can_show(context, *call, import, counts); !known) {
      return call->send_error(known.error());
    }
    imports_of(context).walk(
        call, imports_of(context).rows_of(import.id), Imports::Pairs::whole,
        std::bind_front(&Reader::visit, shared, Reading{import, counts.switched_back}),
        [call, shared, import, held] { return shared->finish(call, import); }, import.id);
  };
  when_payments_are_known(context, call, {&*import, 1}, [&context, call, import = *import, read] {
    const bool needs_counts =
        !context.wallet.ready() || has_acceptances(import) ||
        std::ranges::any_of(import.sums, pool::is_switch, &sheets::Sum::operation);
    needs_counts ? pool_of(context).import_counts->count(call, import, read)
                 : read(ImportCounts::Counts{});
  });
  return {};
}

Result<> list_imports(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const size_t limit = query.number("limit", 1, kMaxListedImports).value_or(20);
  const std::optional<std::string> last_seen = query.optional_text("before");
  PLEDGER_TRY(query.check());
  std::optional<ImportId> before;
  if (last_seen)
    before = decode<ImportId>(from_hex(*last_seen).value_or(Bytes{})).value_or(ImportId{});
  const auto newest = imports_of(context).newest(limit, before);
  PLEDGER_TRY(newest);
  show_imports(
      context, call, *newest, [call](json views) { call->reply({{"imports", std::move(views)}}); },
      /*is_list=*/true);
  return {};
}

Result<> show_import(Context& context, const Call::Ptr& call) {
  return named(context, *call).map([&](const Import& import) {
    show_imports(context, call, {import}, [call](const json& views) { call->reply(views[0]); });
  });
}

// Whoever accepts a payment wires the money, so such a row is no success for any other caller.
std::optional<Wiring> why_not_to_wire(const Context& context, const Call& call,
                                      const WholeRow& row) {
  if (row.row.request.operation != pool::Operation::accept || row.ending() != Ending::committed ||
      is_opening(row.state->request)) {
    return std::nullopt;
  }
  Wiring wiring = wiring_of(context, call, *row.state);
  return wiring.by != Wirer::you ? std::optional(std::move(wiring)) : std::nullopt;
}

json result_of(const Context& context, const Call& call, const WholeRow& row) {
  json view = row_json(context, row, "pending");
  if (const auto wiring = why_not_to_wire(context, call, row)) {
    const char* code = wiring->by == Wirer::hub ? "wired_by_hub" : "accepted_by_another";
    view["reason"] = {{"code", wiring->is_called_off ? "cancelled" : code},
                      {"message", wiring->message}};
  } else if (row.row.request.operation == pool::Operation::accept &&
             row.ending() == Ending::committed && is_opening(row.state->request)) {
    // It is no setback, but a row with no reason would be wired.
    view["reason"] = {{"code", "paid_out_before"},
                      {"message", wiring_of(context, call, *row.state).message}};
  }
  if (view.value("may_try_again", false) && !has_last_word(context, row, row.state)) {
    view["may_try_again"] = false;
    view["reason"]["message"] =
        "The reference has been stated otherwise since. To go back to this row, upload its file "
        "again.";
  }
  return view;
}

using Kinds = std::set<std::string, std::less<>>;

Result<Kinds> kinds_in(const std::string& stated) {
  Kinds kinds = absl::StrSplit(stated, ',');
  if (std::ranges::includes(Kinds{"corrected", "refused", "rejected", "returned"}, kinds))
    return kinds;
  return fail("bad_request", "`rows` lists any of refused, rejected, returned and corrected");
}

// The round that a retry of these kinds of row would follow, if it takes this one.
std::optional<uint16_t> round_to_follow(const Context& context, const Kinds& kinds,
                                        const WholeRow& whole) {
  const auto& [row, is_pair, state, why_turned_away] = whole;
  std::optional<RequestState> holder = state;
  if (why_turned_away) {
    holder = context.approvals.find(filing_name(to_wallet(row.request))).value_or(std::nullopt);
  } else if (state && is_answer(row.request.operation)) {
    // What holds the reference of a failed answer to a payment may be the other answer.
    holder = context.approvals.find(name_of(state->request)).value_or(state);
  }
  if (!why_turned_away && (!holder || !came_to_nothing(context, *holder))) return std::nullopt;
  if (!has_last_word(context, whole, holder)) return std::nullopt;
  const auto if_asked_for = [&](std::string_view kind) {
    const uint16_t round = holder ? holder->request.round : 0;
    return kinds.contains(kind) ? std::optional(round) : std::nullopt;
  };
  if (holder && ending_of(row.request, *holder) == Ending::conflict)
    return if_asked_for("corrected");
  if (why_turned_away) return if_asked_for("refused");
  const Status status = status_of(*holder);
  // Nobody said no to one that was overtaken, so it goes with the refused ones too.
  const bool is_overtaken =
      status == Status::rejected && wallet::means_overtaken(holder->declined_by);
  if (is_overtaken && kinds.contains("refused")) return if_asked_for("refused");
  return if_asked_for(status == Status::committed ? "returned" : to_string(status));
}

// Takes a file's rows for a retry, and must be shown each of them in order. A payment that fell
// with the draw above it goes with that draw, and never without it, when it would take other cash.
class Choice {
 public:
  explicit Choice(Kinds kinds) : kinds_(std::move(kinds)) {}

  // As `round_to_follow`.
  std::optional<uint16_t> take(const Context& context, const WholeRow& whole) {
    const auto& [row, is_pair, state, why_turned_away] = whole;
    const std::optional<uint16_t> round = round_to_follow(context, kinds_, whole);
    const auto key = [&asked = row.request] {
      return std::pair(notes::plain_ref(asked.ref), asked.amount);
    };
    if (!is_pair && row.request.operation == pool::Operation::draw) {
      if (whole.ending().value_or(Ending::committed) != Ending::committed) {
        goes_on_[key()] = round.has_value();
      } else if (state && state->request.round > 0) {  // It has been tried again by itself.
        goes_on_[key()] = kinds_.contains("refused") || kinds_.contains("rejected");
      }
    }
    const bool has_fallen = !is_pair && row.request.operation == pool::Operation::pay && state &&
                            state->outcome == wallet::Outcome::withdrawn &&
                            state->declined_by.empty() && whole.ending() != Ending::conflict;
    const auto draw = has_fallen ? goes_on_.find(key()) : goes_on_.end();
    if (draw == goes_on_.end()) return round;
    return draw->second ? round_to_follow(context, {"rejected"}, whole) : std::nullopt;
  }

 private:
  Kinds kinds_;
  // For each draw that has failed, whether its payment is taken.
  std::map<std::pair<std::string, notes::Amount>, bool> goes_on_;
};

bool is_setback(const Context& context, const Call& call, const Reading& file,
                const WholeRow& row) {
  if (row.ending().value_or(Ending::committed) != Ending::committed) return true;
  if (is_switch(row.row.request.operation)) return file.switched_back.contains(row.row.number);
  return why_not_to_wire(context, call, row) || engine_of(context).undoing_of(*row.state);
}

bool awaits_approval(const Context& context, const Call& /*call*/, const Reading& file,
                     const WholeRow& row) {
  return !row.ending() && imports_of(context).is_held_as_its_own(file.import, row);
}

struct RowList {
  const Context& context;
  Call::Ptr caller;
  JsonDownload download;
  bool (*is_wanted)(const Context&, const Call&, const Reading&, const WholeRow&) = nullptr;
  uint64_t after = 0;
  uint64_t limit = 0;
  std::optional<Choice> to_retry{};
  uint64_t listed = 0;

  bool visit(const Reading& file, const WholeRow& row) {
    if ((to_retry && !to_retry->take(context, row)) || row.row.number <= after ||
        (!row.state && !row.ending()) || !is_wanted(context, *caller, file, row))
      return true;
    download.add(result_of(context, *caller, row));
    return ++listed < limit;
  }

  Result<> finish(const Call::Ptr& /*call*/, const Import& /*import*/) {
    download.finish();
    return {};
  }
};

template <auto kIsWanted>
Result<> list_rows(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  RowList list{context,
               call,
               {call, "rows"},
               kIsWanted,
               query.number("after", 0, UINT32_MAX).value_or(0),
               query.number("limit", 1, sheets::kMaxRows).value_or(sheets::kMaxRows)};
  const auto kinds = kIsWanted == is_setback ? query.optional_text("rows") : std::nullopt;
  PLEDGER_TRY(query.check());
  if (kinds)
    PLEDGER_TRY(kinds_in(*kinds).map([&](Kinds each) { list.to_retry.emplace(std::move(each)); }));
  return answer_from_rows(context, call, std::move(list));
}

struct ResultRows {
  Context& context;
  Call::Ptr caller;
  std::vector<sheets::BadRow> left_out;
  ResultFile file;
  size_t left_out_added = 0;

  bool visit(const Reading& /*file*/, const WholeRow& row) {
    json view = result_of(context, *caller, row);
    if (view.contains("undone")) view["reason"] = view["undone"];
    if (row.is_pair && row.ending() != Ending::committed && view["reason"].is_object() &&
        view.value("/pair/drawn"_json_pointer, false)) {
      view["reason"]["message"].get_ref<std::string&>() += " The amount was drawn.";
    }
    add_rows_before(row.row.number);
    file.add(std::move(view));
    return true;
  }

  void add_rows_before(uint32_t number) {
    while (left_out_added < left_out.size() && left_out[left_out_added].number < number) {
      file.add(left_out_json(left_out[left_out_added++]));
    }
  }

  Result<> finish(const Call::Ptr& call, const Import& /*import*/) {
    add_rows_before(UINT32_MAX);
    file.finish(context, call);
    return {};
  }
};

Result<> download(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const std::optional<std::string> format = query.optional_text("format");
  PLEDGER_TRY(query.check());
  if (format && format != "csv" && format != "xlsx") {
    return fail("bad_request", "`format` is csv or xlsx");
  }
  const auto import = named(context, *call);
  PLEDGER_TRY(import);
  auto source = imports_of(context).tables().source(*import);
  PLEDGER_TRY(source);
  // A workbook can only be made whole, so few are under way at once.
  const bool is_workbook = format ? format == "xlsx" : source->is_workbook;
  const auto slot = is_workbook ? imports_of(context).workbook_slots.take() : Slots::Slot();
  PLEDGER_TRY(slot);
  ResultFile file(call, import->name, is_workbook, source->detail_names, *slot);
  return answer_from_rows(context, call,
                          ResultRows{context, call, std::move(source->left_out), std::move(file)});
}

// The chosen rows become an import of their own, which keeps their order across a restart. Its id
// comes from their failures, so two clerks who ask at once make one retry.
struct RetriedRows {
  Context& context;
  Choice choice;
  std::vector<sheets::Row> rows;
  std::vector<uint16_t> rounds;
  std::optional<ImportId> under_way{};  // Another retry that has one of the rows.

  bool visit(const Reading& file, const WholeRow& whole) {
    if (!whole.state && !whole.why_turned_away) return false;  // Later rows would overtake it.
    if (!under_way && !whole.ending()) {
      under_way = imports_of(context).retry_that_awaits(*whole.state);
      if (under_way == file.import.id) under_way.reset();
    }
    if (const auto round = choice.take(context, whole)) add(whole, *round);
    return true;
  }

  void add(const WholeRow& whole, uint16_t last_round) {
    const sheets::Row& row = whole.row;
    if (whole.is_pair)
      rows.push_back({row.number, pool::halves_of({row.request}, 0).first.request});
    rows.push_back(row);
    rounds.resize(rows.size(), last_round);
  }

  Result<> finish(const Call::Ptr& call, const Import& import) {
    if (rows.empty() && under_way) {  // The call has been sent again.
      return imports_of(context).find(*under_way).map([&](const std::optional<Import>& retry) {
        reply_with_import(context, call, retry.value(), /*is_repeat=*/true);
      });
    }
    if (rows.empty()) return fail("no_change", "this file has no such row to try again");
    const auto could_undo = [](auto& row) { return could_undo_a_switch(row.request.operation); };
    if (std::ranges::any_of(rows, could_undo)) PLEDGER_TRY(check_fresh(context, *call));
    const Result<Source> source = imports_of(context).tables().source(import);
    PLEDGER_TRY(source);
    Import retry{
        {}, import.name, call->clerk.name, context.audit_trail.date_entry_by(call->clerk.name)};
    retry.is_retry = true;
    auto name_it = [retry, rows = std::move(rows), rounds = std::move(rounds),
                    turned_away = uint64_t{imports_of(context).rows_turned_away()}]() mutable {
      crypto::Hasher hasher("pledger.import.retry");
      encode_to(hasher, id_of(rows));
      encode_to(hasher, rounds);
      if (turned_away > 0) encode_to(hasher, turned_away);  // Such a failure has no round.
      retry.id = {hasher.finish()};
      for (const sheets::Row& row : rows) add_to(retry.sums, row.request);
      return std::tuple(retry, std::move(rows), std::move(rounds));
    };
    auto begin = [&context = context, call, origin = import.id,
                  its_source = Source{source->is_workbook, {}, source->detail_names}](auto named) {
      auto& [whole, its_rows, its_rounds] = named;
      imports_of(context).tables().put_retry(whole.id, origin, its_rounds);
      begin_once(context, call, whole, std::move(its_rows), its_source);
      return Result<>();
    };
    return context.offload(context.setup.workers, pool_of(context).upload_slots, call,
                           std::move(name_it), std::move(begin));
  }
};

Result<> retry(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const std::string stated = query.optional_text("rows").value_or("refused");
  PLEDGER_TRY(query.check());
  const Result<Kinds> kinds = kinds_in(stated);
  PLEDGER_TRY(kinds);
  RetriedRows retry{context, Choice(*kinds)};
  if (kinds->contains("returned") && !call->has_fresh_books) {
    return fail("old_books", "the wallet may not have read a return");
  }
  const notes::Member* self = context.wallet.follower().self();
  if (self == nullptr || self->role != notes::Role::bank)
    return answer_from_rows(context, call, std::move(retry));
  // Some of the rows may be resumptions or terms. Other rows are taken in an outage too.
  context.fresh_books.await(call, [&context, call, retry = std::move(retry)]() mutable {
    const Result<> begun = answer_from_rows(context, call, std::move(retry));
    if (!begun) call->send_error(begun.error());
  });
  return {};
}

}  // namespace

Routes import_result_routes() {
  return {
      with_query({"GET", "/v1/imports", Role::view, list_imports}),
      {"GET", "/v1/imports/{id}", Role::view, show_import},
      with_query({"GET", "/v1/imports/{id}/setbacks", Role::view, list_rows<is_setback>}),
      with_query({"GET", "/v1/imports/{id}/approvals", Role::view, list_rows<awaits_approval>}),
      with_query({"GET", "/v1/imports/{id}/result", Role::view, download}),
      with_query(without_body({"POST", "/v1/imports/{id}/retry", Role::enter, denying<retry>}))};
}

}  // namespace pledger::service
