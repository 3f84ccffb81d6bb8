// Uploading a spreadsheet, and watching it.
#include "contracts/pool/wallet/codes.h"
#include "service/api/orders.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 255;
constexpr size_t kPreviewRows = 10;
constexpr size_t kListedImports = 20;

struct Upload {
  std::string name;
  sheets::Sheet sheet;
  ImportId id;
};

void refuse_sheet(Call& call, const sheets::Refusal& refusal) {
  json rows = json::array();
  for (const sheets::BadRow& row : refusal.bad_rows) {
    rows.push_back({{"row", row.number}, {"problem", row.problem}});
  }
  call.refuse(refusal.error, {{"rows", std::move(rows)}, {"headings", refusal.headings}});
}

Result<sheets::ReadOptions> read_options(Input& query) {
  sheets::ReadOptions options;
  for (const auto& option : sheets::kTextOptions) {
    options.*option.value = query.optional_text(option.name).value_or("");
  }
  const std::optional<std::string> decimal = query.optional_text("decimal");
  PLEDGER_TRY(query.check());
  if (!decimal) return options;
  options.number_format = sheets::number_format_named(*decimal);
  if (!options.number_format) return fail("bad_request", "`decimal` is point or comma");
  return options;
}

// Reads the body off the loop, then calls `kThen(context, call, upload)` if every row is sound.
template <auto kThen>
Result<> with_upload(Context& context, const Call::Ptr& call) {
  Input query = Input::of_query(*call);
  const std::string name = query.optional_text("name").value_or("");
  const auto options = read_options(query);
  PLEDGER_TRY(options);
  if (name.size() > kMaxNameBytes) return fail("bad_request", "`name` is over 255 bytes");
  const auto read = [call, name, options = *options]() -> std::optional<Upload> {
    auto sheet = sheets::read_sheet(call->request.body, options);
    if (!sheet) {
      refuse_sheet(*call, sheet.error());
      return std::nullopt;
    }
    const ImportId id = id_of(*sheet);
    return Upload{name, std::move(*sheet), id};
  };
  return context.offload(context.setup.workers, context.upload_slots, call, read,
                         [&context, call](std::optional<Upload> upload) {
                           return upload ? kThen(context, call, std::move(*upload)) : Result<>();
                         });
}

json import_json(const Context& context, const Import& import) {
  const size_t awaiting = context.imports.awaiting_approval(import.id);
  json view = sheets::totals_json(import.draws, import.repayments);
  view.update({{"id", to_hex(import.id)},
               {"name", import.name},
               {"entered_by", import.clerk},
               {"entered_at", time_text(import.entered_ms)},
               {"rows", import.rows()},
               {"awaiting_approval", awaiting},
               {"pending", import.rows() - import.tally.final() - awaiting},
               {"committed", import.tally.committed},
               {"refused", import.tally.refused},
               {"rejected", import.tally.rejected},
               {"conflicts", import.tally.conflicts}});
  return view;
}

Result<> preview(Context& context, const Call::Ptr& call, Upload upload) {
  const auto earlier = context.imports.find(upload.id);
  PLEDGER_TRY(earlier);
  const sheets::Sheet& sheet = upload.sheet;
  json view = sheets::totals_json(sheet.draws, sheet.repayments);
  view["encoding"] = sheet.encoding;
  view["ref_to_check"] = sheet.ref_to_check ? json(*sheet.ref_to_check) : json();
  view["decimal"] = name_of(sheet.number_format);
  view["earlier"] = *earlier ? import_json(context, **earlier) : json();
  view["need_approval"] = std::ranges::count_if(sheet.rows, [&](const sheets::Row& row) {
    return needs_approval(row.request.amount, context.desk.approvals().threshold());
  });
  for (const auto& row : std::span(sheet.rows).first(std::min(kPreviewRows, sheet.rows.size()))) {
    view["first_rows"].push_back(context.views().request(to_wallet(row.request)));
    view["first_rows"].back()["row"] = row.number;
  }
  call->reply(view);
  return {};
}

Result<> begin(Context& context, const Call::Ptr& call, Upload upload) {
  PLEDGER_TRY(check_encoding_is_sure(upload.sheet));
  const auto earlier = context.imports.find(upload.id);
  PLEDGER_TRY(earlier);
  const Import import = earlier->value_or(Import{upload.id, upload.name, call->clerk.name,
                                                 context.loop.unix_time_ms(), upload.sheet.draws,
                                                 upload.sheet.repayments});
  if (!*earlier) {
    PLEDGER_TRY(pool_state(context));
    if (context.wallet.follower().self() == nullptr) {
      return fail("not_a_member", "the consortium has not admitted this party");
    }
    PLEDGER_TRY(context.imports.begin(import, std::move(upload.sheet.rows)));
  }
  json view = import_json(context, import);
  view["repeat"] = earlier->has_value();
  context.reply_when_durable(call, std::move(view), *earlier ? 200 : 202);
  return {};
}

Result<Import> named(const Context& context, const Call& call) {
  const auto found = id_in_path<ImportId>(call, "import").and_then([&](const ImportId& id) {
    return context.imports.find(id);
  });
  PLEDGER_TRY(found);
  if (!*found) return fail("not_found", "no import has this id");
  return **found;
}

Result<> list(Context& context, const Call::Ptr& call) {
  const auto newest = context.imports.newest(kListedImports);
  PLEDGER_TRY(newest);
  json imports = json::array();
  for (const Import& import : *newest) imports.push_back(import_json(context, import));
  call->reply({{"imports", std::move(imports)}});
  return {};
}

Result<> show(Context& context, const Call::Ptr& call) {
  return named(context, *call).map([&](const Import& import) {
    call->reply(import_json(context, import));
  });
}

Result<> list_setbacks(Context& context, const Call::Ptr& call) {
  auto setbacks = named(context, *call).and_then([&](const Import& import) {
    return context.imports.setbacks(import.id);
  });
  PLEDGER_TRY(setbacks);
  const auto write = [views = context.views(), setbacks = std::move(*setbacks), call] {
    json rows = json::array();
    for (const auto& [row, ticket] : setbacks) {
      json view = views.request(to_wallet(row.request));
      view["row"] = row.number;
      view["reason"] = same_content(to_wallet(row.request), ticket.request)
                           ? views.ticket(ticket)["reason"]
                           : json{{"code", "conflict"},
                                  {"message", "The reference was used for another amount."}};
      rows.push_back(std::move(view));
    }
    call->reply({{"rows", std::move(rows)}});
    return Result<>();
  };
  return context.offload(context.setup.workers, context.upload_slots, call, write, std::identity());
}

}  // namespace

Routes import_routes() {
  return {{"POST", "/v1/import-previews", Role::enter, with_upload<preview>, sheets::kMaxFileBytes},
          {"POST", "/v1/imports", Role::enter, with_upload<begin>, sheets::kMaxFileBytes},
          {"GET", "/v1/imports", Role::view, list},
          {"GET", "/v1/imports/{id}", Role::view, show},
          {"GET", "/v1/imports/{id}/setbacks", Role::view, list_setbacks}};
}

}  // namespace pledger::service
