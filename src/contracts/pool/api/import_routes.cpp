// Previewing and uploading a spreadsheet.
#include "contracts/pool/api/import_replies.h"
#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/member_names.h"
#include "service/api/orders.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 255;
constexpr size_t kPreviewRows = 10;
constexpr size_t kMaxListedBadRows = 1'000;

struct Upload {
  std::string name;
  sheets::Sheet sheet;
  ImportId id;
};

// The function may run on any one thread.
auto addressing(pool::State::Ptr state, const notes::Member* self) {
  return [state, sender = self != nullptr ? self->id : notes::MemberId{notes::kMaxMembers},
          names = MemberNames(state->registry())](pool::Request& request,
                                                  std::string_view name) mutable {
    return names.find(name).and_then([&](notes::MemberId receiver) {
      request.to = receiver;
      return pool::check_request(state->registry(), sender, pool::from_wallet(to_wallet(request)));
    });
  };
}

Result<sheets::ReadOptions> read_options(Context& context, Input& query) {
  sheets::ReadOptions options{.encoding = query.optional_text("encoding").value_or(""),
                              .sheet = query.optional_text("sheet").value_or("")};
  for (const auto& option : sheets::kMappingOptions) {
    options.mapping.*option.value = query.optional_text(option.name).value_or("");
  }
  const std::optional<std::string> decimal = query.optional_text("decimal");
  PLEDGER_TRY(query.check());
  if (decimal) {
    options.number_format = sheets::number_format_named(*decimal);
    if (!options.number_format) return fail("bad_request", "`decimal` is point or comma");
  }
  const auto state = current_seal(context);
  auto layouts = imports_of(context).tables().layouts();
  PLEDGER_TRY(state);
  PLEDGER_TRY(layouts);
  options.known_layouts = std::move(*layouts);
  options.address = addressing(pool::state_of(**state), context.wallet.follower().self());
  return options;
}

// The rows that answer a payment which this party did not receive as they state it.
std::vector<sheets::BadRow> false_answers(const Context& context, const sheets::Sheet& sheet) {
  std::vector<sheets::BadRow> bad_rows;
  for (const auto& [number, request] : sheet.rows) {
    if (!is_answer(request.operation)) continue;
    const Result<> checked = check_answer(engine_of(context).book(), to_wallet(request));
    if (!checked) bad_rows.push_back({number, checked.error().message});
  }
  return bad_rows;
}

void send_read_error(Call& call, const sheets::ReadError& failure) {
  call.send_error(failure.error, sheets::read_error_json(failure, kMaxListedBadRows));
}

// Reads the body off the loop, then calls `kThen(context, call, upload)` if every row is sound.
template <auto kThen>
Result<> with_upload(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const std::string name = query.optional_text("name").value_or("");
  const auto options = read_options(context, query);
  PLEDGER_TRY(options);
  if (name.size() > kMaxNameBytes) return fail("bad_request", "`name` is over 255 bytes");
  const auto read = [call, name, options = *options]() -> std::optional<Upload> {
    auto sheet = sheets::read_sheet(call->request.body, options);
    if (!sheet) {
      send_read_error(*call, sheet.error());
      return std::nullopt;
    }
    const ImportId id = id_of(sheet->rows);
    return Upload{name, std::move(*sheet), id};
  };
  const auto go_on = [&context, call](std::optional<Upload> upload) -> Result<> {
    if (!upload) return {};
    std::vector<sheets::BadRow> bad_rows = false_answers(context, upload->sheet);
    if (bad_rows.empty()) return kThen(context, call, std::move(*upload));
    send_read_error(*call, {{"bad_rows", "some rows fit no payment, so nothing is entered"},
                            std::move(bad_rows)});
    return {};
  };
  return context.offload(context.setup.workers, pool_of(context).upload_slots, call, read, go_on);
}

// What entering a file would do, given the requests that the wallet has.
struct Forecast {
  Views views;
  const pool::Engine& engine;
  std::optional<notes::Amount> approval_above;
  std::vector<sheets::Sum> new_sums;
  size_t new_rows = 0;
  size_t entered_before = 0;
  size_t conflicts = 0;
  size_t need_approval = 0;
  json first_rows = json::array();

  void add(const sheets::Row& row, const std::optional<RequestState>& state) {
    if (first_rows.size() < kPreviewRows) first_rows.push_back(row_json(views, row, state, "new"));
    if (state) {
      ++(ending_of(row.request, *state) == Ending::conflict ? conflicts : entered_before);
      return;
    }
    ++new_rows;
    add_to(new_sums, row.request);
    need_approval += needs_approval(engine.stake(to_wallet(row.request)), approval_above) ? 1 : 0;
  }

  json to_json() const {
    return {{"new", new_rows},
            {"new_totals", sheets::totals_json(new_sums)},
            {"entered_before", entered_before},
            {"conflicts", conflicts},
            {"need_approval", need_approval},
            {"first_rows", first_rows}};
  }
};

Result<> preview(Context& context, const Call::Ptr& call, Upload upload) {
  const auto earlier = imports_of(context).find(upload.id);
  const auto slot = pool_of(context).import_walk_slots.take();
  PLEDGER_TRY(earlier);
  PLEDGER_TRY(slot);
  json view = sheets::preview_json(upload.sheet);
  view["earlier"] = *earlier ? import_json(context, **earlier) : json();
  const auto forecast = std::make_shared<Forecast>(
      Forecast{context.views(), engine_of(context), context.approvals.threshold()});
  imports_of(context).walk(
      [rows = std::move(upload.sheet.rows)](size_t first) {
        const size_t end = std::min(first + ImportTables::kSliceRows, rows.size());
        return std::vector(rows.begin() + first, rows.begin() + end);
      },
      [forecast](const sheets::Row& row, const std::optional<RequestState>& state) {
        forecast->add(row, state);
        return true;
      },
      [call, forecast, view = std::move(view), held = *slot](const Result<>& walked) mutable {
        if (!walked) return call->send_error(walked.error());
        view.update(forecast->to_json());
        call->reply(view);
      });
  return {};
}

Result<> begin(Context& context, const Call::Ptr& call, Upload upload) {
  sheets::Sheet& sheet = upload.sheet;
  PLEDGER_TRY(check_encoding_is_sure(sheet));
  PLEDGER_TRY(imports_of(context).tables().remember(std::move(sheet.layout)));
  return begin_once(
      context, call,
      {upload.id, upload.name, call->clerk.name, context.loop.unix_time_ms(), sheet.sums},
      sheet.rows);
}

}  // namespace

Routes import_routes() {
  return {{"POST", "/v1/import-previews", Role::enter, with_upload<preview>, sheets::kMaxFileBytes},
          {"POST", "/v1/imports", Role::enter, with_upload<begin>, sheets::kMaxFileBytes}};
}

}  // namespace pledger::service
