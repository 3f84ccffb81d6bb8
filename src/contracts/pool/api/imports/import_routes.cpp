// Previewing and uploading a spreadsheet.
#include "contracts/pool/api/imports/import_checks.h"
#include "contracts/pool/api/imports/import_corrections.h"
#include "contracts/pool/api/imports/import_profiles.h"
#include "contracts/pool/api/imports/import_replies.h"
#include "contracts/pool/api/imports/row_stakes.h"
#include "contracts/pool/files/lookalikes.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/member_names.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 255;
constexpr size_t kPreviewRows = 10;
constexpr std::chrono::milliseconds kBetweenTriesForTurn{2};

struct Upload {
  std::string name;
  sheets::Sheet sheet;
  ImportId id;
  bool is_sound = false;  // As far as can be told without the wallet's requests.
  bool forgets_profiles = false;
  std::string previewed;  // The reading that the caller was shown, if it says.
  std::string reading;    // That of this call: its requests, and the rows that it leaves out.
  std::shared_ptr<const Imports::Offered> offered;  // Null in a preview.
  sheets::RowRanges different_rows;
  Slots::Slot turn;
  bool needs_fresh_books = false;  // It has not been read, since old books deny a member.
};

// What the call and the wallet say of how to take the file.
struct Terms {
  sheets::ReadOptions read;
  sheets::Members members;
  sheets::Figures figures;
  bool requires_figures = false;
};

// Its functions may run on any one thread.
sheets::Members members_in(const pool::State::Ptr& state, const notes::Member* self) {
  const notes::MemberId own = self != nullptr ? self->id : notes::MemberId{notes::kMaxMembers};
  // A result has a guard before a name such as 1492.
  const auto find =
      [state, names = std::make_shared<MemberNames>(state->registry())](std::string_view name) {
        const Result<notes::MemberId> found = names->find(name);
        return !found && name.starts_with('\'') ? names->find(name.substr(1)) : found;
      };
  const auto look_up = [=](std::string_view name) {
    const Result<notes::MemberId> found = find(name);
    if (!found) return sheets::Named::nobody;
    return *found == own ? sheets::Named::self : sheets::Named::another;
  };
  const auto address = [=](pool::LedgerRequest& request, std::string_view name) {
    return find(name).and_then([&](notes::MemberId receiver) -> Result<> {
      request.to = receiver;
      if (request.is_about_loans()) PLEDGER_TRY(pool::check_has_loans(state->format()));
      return pool::check_request(state->registry(), own, pool::from_wallet(to_wallet(request)));
    });
  };
  const auto is_a_bank = [=](std::string_view name) {
    const Result<notes::MemberId> found = find(name);
    return found && state->registry().find(*found)->role == notes::Role::bank;
  };
  return {self != nullptr && self->role == notes::Role::bank,
          look_up,
          address,
          pool::check_has_loans(state->format()).has_value(),
          self != nullptr ? self->name : "",
          is_a_bank};
}

Result<Terms> read_terms(Context& context, Input& query) {
  sheets::ReadOptions options{.encoding = query.optional_text("encoding").value_or(""),
                              .sheet = query.optional_text("sheet").value_or(""),
                              .operation = query.optional_text("operation").value_or("")};
  for (const auto& [name, help] : sheets::pool_form().options()) {
    if (const auto value = query.optional_text(name); value > "") options.mapping[name] = *value;
  }
  options.confirmation.code = query.optional_text("confirm").value_or("");
  const auto answers = sheets::parse_answers(query.optional_text("answers").value_or(""));
  const std::string profile = query.optional_text("profile").value_or("saved");
  sheets::Figures figures{query.number("expect_rows", 0, UINT32_MAX)};
  if (const auto total = query.optional_text("expect_total")) {
    figures.total = query.value_of("expect_total", sheets::parse_total(*total));
  }
  const std::optional<std::string> decimal = query.optional_text("decimal");
  const std::optional<std::string> unit = query.optional_text("unit");
  const std::string bad_rows = query.optional_text("bad_rows").value_or("refuse");
  const auto different = sheets::parse_rows(query.optional_text("different_rows").value_or(""));
  PLEDGER_TRY(query.check());
  if (!different) return fail("bad_request", "`different_rows` lists rows, as in 4,7-9");
  if (!answers) return fail("bad_request", "`answers` are written as in 2=enter,3=skip");
  if (profile != "saved" && profile != "new")
    return fail("bad_request", "`profile` is saved or new");
  options.different_rows = *different;
  options.confirmation.answers = *answers;
  options.leaves_out_bad_rows = bad_rows == "leave_out";
  if (!options.leaves_out_bad_rows && bad_rows != "refuse") {
    return fail("bad_request", "`bad_rows` is refuse or leave_out");
  }
  if (decimal) {
    options.number_format = sheets::number_format_named(*decimal);
    if (!options.number_format) return fail("bad_request", "`decimal` is point or comma");
  }
  if (unit) {
    options.unit = sheets::unit_named(*unit);
    if (!options.unit)
      return fail("bad_request", "`unit` is dollars, thousands, millions or cents");
  }
  const auto state = current_seal(context);
  const ImportProfiles saved(context.wallet.store());
  auto profiles = saved.all();
  const Result<bool> requires_figures = saved.requires_figures();
  PLEDGER_TRY(state);
  PLEDGER_TRY(profiles);
  PLEDGER_TRY(requires_figures);
  options.profiles = std::move(*profiles);
  options.asks_again = profile == "new";
  return Terms{std::move(options),
               members_in(pool::state_of(**state), context.wallet.follower().self()), figures,
               *requires_figures};
}

void send_read_error(Call& call, const sheets::ReadError& failure) {
  call.send_error(failure.error, sheets::read_error_json(failure, sheets::kMaxListedBadRows));
}

// Leaves out the rows that the reader or the wallet objects to, if the clerk chose that. Otherwise
// any of them refuses the file, and this answers the call.
std::optional<Upload> without(Objections objections, Upload upload, Call& call,
                              const Terms& terms) {
  auto rest = sheets::settle(std::move(upload.sheet), std::move(objections.bad_rows), terms.read);
  if (!rest) {
    rest.error().lookalikes = std::move(objections.lookalikes);
    send_read_error(call, rest.error());
    return std::nullopt;
  }
  if (const auto agrees = check_figures(*rest, terms.figures, terms.requires_figures); !agrees) {
    send_read_error(call, refusal_of(*rest, agrees.error()));
    return std::nullopt;
  }
  complete(*rest, objections.completed);
  upload.id = id_of(rest->rows, rest->left_out);
  upload.sheet = std::move(*rest);
  return upload;
}

// An upload may be sent again after a lost answer. By then its own rows may have cured one that it
// left out, as an acceptance cures an extension above it.
Result<> leave_out_as_before(Context& context, const Upload& upload, Objections& found) {
  const auto id = decode<ImportId>(from_hex(upload.previewed).value_or(Bytes{}));
  const ImportTables& tables = imports_of(context).tables();
  const auto earlier = id ? tables.find(*id) : std::nullopt;
  PLEDGER_TRY(earlier);
  if (!*earlier) return {};
  auto source = tables.source(**earlier);
  PLEDGER_TRY(source);
  std::erase_if(source->left_out, [&](const sheets::BadRow& row) {
    return !std::ranges::binary_search(upload.sheet.rows, row.number, {}, &sheets::Row::number);
  });
  std::vector<sheets::BadRow> both;
  std::ranges::set_union(found.bad_rows, source->left_out, std::back_inserter(both), {},
                         &sheets::BadRow::number, &sheets::BadRow::number);
  found.bad_rows = std::move(both);
  return {};
}

// Uploads that were checked at one moment would not see each other's rows, so they take turns.
void in_turn(Context& context, const Call::Ptr& call, const std::shared_ptr<Upload>& upload,
             const std::function<void()>& check) {
  if (upload->sheet.lookalikes->has_only_stops()) return check();  // It is too urgent to wait.
  if (!call->is_wanted()) return;
  if (auto turn = imports_of(context).upload_turn.take()) {
    upload->turn = std::move(*turn);
    return check();
  }
  context.loop.after(kBetweenTriesForTurn, context.lifetime.guard([=, &context] {
    in_turn(context, call, upload, check);
  }));
}

// The rows' numbers say which requests are one draw-and-pay, and where the clerk finds them. So a
// file is the stored import of its requests only if those agree too. This compares them from
// `first` on, and then calls `kThen` with the upload under its final id.
template <auto kThen>
Result<> identify(Context& context, const Call::Ptr& call, Upload upload, Slots::Slot held,
                  size_t first = 0) {
  const ImportTables& tables = imports_of(context).tables();
  const std::span<const sheets::Row> rows = upload.sheet.rows;
  const auto earlier = tables.find(upload.id);
  const auto last = tables.slice(upload.id, rows.size() - 1);
  const auto stored = tables.slice(upload.id, first);
  PLEDGER_TRY(earlier);
  PLEDGER_TRY(last);
  PLEDGER_TRY(stored);
  // An import that finished under release 0.1 lacks rows, and takes those of this file.
  if (!*earlier || last->empty()) return kThen(context, call, std::move(upload));
  const size_t end = std::min(first + ImportTables::kSliceRows, rows.size());
  if (!std::ranges::equal(*stored, rows.subspan(first, end - first), {}, &sheets::Row::number,
                          &sheets::Row::number)) {
    upload.id = id_by_numbers(upload.id, rows);
  } else if (end < rows.size()) {
    context.in_next_slice(
        call, [&context, call, upload = std::move(upload), held = std::move(held), end]() mutable {
          return identify<kThen>(context, call, std::move(upload), std::move(held), end);
        });
    return {};
  }
  return kThen(context, call, std::move(upload));
}

// A colleague's upload may have changed the saved answers, or made a row a lookalike.
template <auto kThen>
Result<> if_as_previewed(Context& context, const Call::Ptr& call, Upload upload, Slots::Slot held) {
  upload.reading = to_hex(upload.id);
  if (!upload.previewed.empty() && upload.previewed != upload.reading) {
    return fail("reading_changed",
                "the file no longer gives the requests that its preview showed, as after a "
                "colleague's upload, so nothing is entered now: preview it again, which also "
                "shows the rows that were entered before");
  }
  return identify<kThen>(context, call, std::move(upload), std::move(held));
}

// Reads the body off the loop, then calls `kThen(context, call, upload)` if every row is sound.
template <auto kThen, bool kEnters>
Result<> with_upload(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const std::string name = query.optional_text("name").value_or("");
  const std::string size = query.optional_text("size").value_or("long");  // The router heeds it.
  const std::string previewed = query.optional_text("reading").value_or("");
  auto terms = read_terms(context, query);
  PLEDGER_TRY(terms);
  if (size != "long") return fail("bad_request", "`size` can only be long");
  terms->read.is_abandoned = [call] { return !call->is_wanted(); };
  if (name.size() > kMaxNameBytes) return fail("bad_request", "`name` is over 255 bytes");
  // An act that the wallet has yet to read may admit the member.
  const auto is_denied = std::make_shared<bool>(false);
  if (!call->has_fresh_books) {
    terms->members.address = [call, is_denied, address = terms->members.address](
                                 pool::LedgerRequest& request, std::string_view member) {
      Result<> done = address(request, member);
      *is_denied |= !done && needs_fresh_books(*call, done);
      return done;
    };
  }
  const auto read = [call, name, previewed, is_denied, terms = *terms]() -> std::optional<Upload> {
    if (!call->is_wanted()) return std::nullopt;
    auto sheet =
        sheets::read_unsettled(call->request.body, terms.read, terms.members, terms.figures.total);
    if (*is_denied) return Upload{.needs_fresh_books = true};
    if (!sheet) {
      send_read_error(*call, sheet.error());
      return std::nullopt;
    }
    const ImportId id = id_of(sheet->rows);
    const bool is_sound =
        sheet->left_out.empty() && check_figures(*sheet, terms.figures, terms.requires_figures);
    const auto offered = kEnters ? std::make_shared<Imports::Offered>(sheet->rows) : nullptr;
    if (offered) offered->index.add(offered->rows, 0);
    return Upload{
        name,    std::move(*sheet),        id, is_sound, terms.read.asks_again, previewed, "",
        offered, terms.read.different_rows};
  };
  const auto go_on = [&context, call, terms = *terms](std::optional<Upload> read) -> Result<> {
    if (!read) return {};
    if (read->needs_fresh_books) {
      return deny_only_on_fresh_books(context, call, [&context, call]() -> Result<> {
        if (!call->has_fresh_books) return fail("old_books", "the wallet may not know a member");
        return with_upload<kThen, kEnters>(context, call);
      });
    }
    const auto slot = imports_of(context).check_slots.take();
    PLEDGER_TRY(slot);
    const auto upload = std::make_shared<Upload>(std::move(*read));
    const auto check = [=, &context, held = *slot] {
      if (kEnters) imports_of(context).announce(upload->offered);
      check_against_wallet(
          context, call, upload->sheet,
          [=, &context, still_held = held](Objections found) -> Result<> {
            if (terms.read.leaves_out_bad_rows)
              PLEDGER_TRY(leave_out_as_before(context, *upload, found));
            if (upload->is_sound && found.bad_rows.empty() && found.completed.empty()) {
              return if_as_previewed<kThen>(context, call, std::move(*upload), still_held);
            }
            return context.offload(
                context.setup.workers, pool_of(context).upload_slots, call,
                [=] { return without(found, std::move(*upload), *call, terms); },
                [&context, call, still_held](std::optional<Upload> sound) {
                  return sound
                             ? if_as_previewed<kThen>(context, call, std::move(*sound), still_held)
                             : Result<>();
                });
          });
    };
    kEnters ? in_turn(context, call, upload, check) : check();
    return {};
  };
  return context.offload(context.setup.workers, pool_of(context).upload_slots, call, read, go_on);
}

// What entering a file would do, given the requests that the wallet has.
struct Forecast {
  const Context& context;
  std::optional<notes::Amount> approval_above;
  std::vector<sheets::Sum> new_sums;
  size_t new_rows = 0;
  size_t entered_before = 0;
  size_t conflicts = 0;
  std::vector<sheets::Sum> corrected_sums;
  size_t corrected = 0;
  size_t past_due = 0;
  size_t need_approval = 0;
  RowStakes stakes{};
  json first_rows = json::array();

  bool has_standing_draw(const std::string& ref) const {
    const auto draw = context.wallet.find(to_wallet(pool::Operation::draw), ref);
    return draw && *draw && status_of(**draw) <= Status::committed;
  }

  // In every time zone.
  bool is_past_due(const pool::LedgerRequest& request) const {
    constexpr uint64_t kLatestOffsetMs = 12 * 3'600'000;
    if (request.details.empty()) return false;
    const auto due = pool::unpack_details(request.details).value_or(pool::Details()).due;
    const uint64_t now_ms = std::max(engine_of(context).lending().now_ms(), kLatestOffsetMs);
    return due && *due < date_at(now_ms - kLatestOffsetMs, pool::UtcOffset{});
  }

  bool visit(const WholeRow& whole) {
    const auto& [row, is_pair, state, why_turned_away] = whole;
    if (first_rows.size() < kPreviewRows) first_rows.push_back(row_json(context, whole, "new"));
    if (state) {
      const bool is_conflict = ending_of(row.request, *state) == Ending::conflict;
      ++(is_conflict ? conflicts : entered_before);
      if (came_to_nothing(context, *state) &&
          (is_conflict || !has_last_word(context, whole, state))) {
        ++corrected;
        add_to(corrected_sums, row.request);
        past_due += is_past_due(row.request) ? 1 : 0;
      }
      return true;
    }
    past_due += is_past_due(row.request) ? 1 : 0;
    ++new_rows;
    if (is_pair && !has_standing_draw(row.request.ref))
      add_to(new_sums, {pool::Operation::draw, row.request.ref, row.request.amount});
    add_to(new_sums, row.request);
    const notes::Amount stake = stakes.of_next(engine_of(context), to_wallet(row.request));
    need_approval += needs_approval(stake, approval_above) ? 1 : 0;
    return true;
  }

  json to_json() const {
    return {{"new", new_rows},
            {"new_totals", sheets::totals_json(new_sums)},
            {"entered_before", entered_before},
            {"conflicts", conflicts},
            {"corrected", corrected},
            {"corrected_totals", sheets::totals_json(corrected_sums)},
            {"past_due", past_due},
            {"need_approval", need_approval},
            {"first_rows", first_rows}};
  }
};

Result<> preview(Context& context, const Call::Ptr& call, Upload upload) {
  const auto earlier = imports_of(context).find(upload.id);
  const auto slot = pool_of(context).preview_slots.take();
  PLEDGER_TRY(earlier);
  PLEDGER_TRY(slot);
  json view = sheets::preview_json(upload.sheet);
  view["reading"] = upload.reading;
  const auto forecast =
      std::make_shared<Forecast>(Forecast{context, context.approvals.threshold()});
  imports_of(context).walk(call, Imports::rows_in(std::move(upload.sheet.rows)),
                           Imports::Pairs::whole, std::bind_front(&Forecast::visit, forecast),
                           [&context, call, forecast, earlier = *earlier, view = std::move(view),
                            held = *slot]() mutable {
                             view.update(forecast->to_json());
                             std::vector<Import> imports;
                             if (earlier) imports.push_back(*earlier);
                             show_imports(context, call, std::move(imports),
                                          [call, view](const json& shown) mutable {
                                            view["earlier"] = shown.empty() ? json() : shown[0];
                                            call->reply(view);
                                          });
                             return Result<>();
                           });
  return {};
}

Result<> save(Context& context, const Call::Ptr& call, Upload upload) {
  sheets::Sheet& sheet = upload.sheet;
  PLEDGER_TRY(call->check_rights_hold());
  PLEDGER_TRY(ImportProfiles(context.wallet.store())
                  .remember(std::move(sheet.profile), upload.forgets_profiles));
  const uint64_t entered_ms = context.audit_trail.date_entry_by(call->clerk.name);
  imports_of(context).tables().note_different(upload.id, upload.different_rows, entered_ms);
  begin_once(context, call, {upload.id, upload.name, call->clerk.name, entered_ms, sheet.sums},
             std::move(sheet.rows),
             {sheet.encoding.empty(), std::move(sheet.left_out), sheet.detail_names},
             std::make_shared<std::pair<Slots::Slot, Slots::Slot>>(upload.turn, upload.offered));
  return {};
}

Result<> begin(Context& context, const Call::Ptr& call, Upload upload) {
  PLEDGER_TRY(call->check_rights_hold());
  PLEDGER_TRY(check_encoding_is_sure(upload.sheet));
  Imports& imports = imports_of(context);
  Imports::Rows rows = Imports::rows_in(upload.sheet.rows);
  const ImportId id = upload.id;
  imports.walk(
      call, std::move(rows), Imports::Pairs::whole,
      [&context, id](const WholeRow& row) {
        give_last_word(context, id, row);
        return true;
      },
      [&context, call, upload = std::move(upload)]() mutable {
        return save(context, call, std::move(upload));
      });
  return {};
}

}  // namespace

Routes import_routes() {
  const auto for_files = [](std::string path, decltype(Route::handle) handle) {
    return repeatable({.method = "POST",
                       .path = std::move(path),
                       .need = Role::enter,
                       .handle = handle,
                       .max_body_bytes = sheets::kMaxFileBytes,
                       .max_long_body_bytes = sheets::kMaxResultBytes,
                       .reads_query = true});
  };
  return {for_files("/v1/import-previews", with_upload<preview, false>),
          for_files("/v1/imports", with_upload<begin, true>)};
}

}  // namespace pledger::service
