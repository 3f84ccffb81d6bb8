// Statements, as JSON and as CSV.
#include <fmt/format.h>

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/statement.h"
#include "sheets/csv.h"

namespace pledger::service {
namespace {

using nlohmann::json;

// A million entries are hundreds of megabytes, so the text leaves for the reply in parts, and is
// never a single JSON tree or string.
void pass_on_if_long(std::string& text, net::HttpReply& reply) {
  constexpr size_t kPartBytes = 1 << 20;
  if (text.size() < kPartBytes) return;
  reply.body.push_back(net::share(text));
  text.clear();
}

net::HttpReply write_json(const Statement& statement, const Views& views) {
  net::HttpReply reply{.headers = {{"Content-Type", "application/json"}}};
  std::string text = to_text({{"from", time_text(statement.period.from_ms)},
                              {"until", time_text(statement.period.until_ms)},
                              {"complete", statement.is_complete},
                              {"opening", balances_json(statement.opening)},
                              {"closing", balances_json(statement.closing)}});
  text.back() = ',';
  text += R"("entries":[)";
  for (const wallet::HistoryEntry& entry : statement.entries) {
    text += (&entry == statement.entries.data() ? "\n" : ",\n") + to_text(views.entry(entry));
    pass_on_if_long(text, reply);
  }
  reply.body.push_back(net::share(text + "]}\n"));
  return reply;
}

struct Column {
  std::string heading;
  json::json_pointer value;
  bool is_users_text = false;
};

const std::vector<Column>& columns() {
  using Pointer = json::json_pointer;
  static const std::vector<Column> kColumns = {{"time", Pointer("/time")},
                                               {"entry", Pointer("/operation")},
                                               {"reference", Pointer("/ref"), true},
                                               {"counterparty", Pointer("/counterparty"), true},
                                               {"amount", Pointer("/amount")},
                                               {"limit change", Pointer("/change/limit")},
                                               {"drawn change", Pointer("/change/drawn")},
                                               {"cash change", Pointer("/change/cash")},
                                               {"limit", Pointer("/balances/limit")},
                                               {"drawn", Pointer("/balances/drawn")},
                                               {"cash", Pointer("/balances/cash")},
                                               {"entered by", Pointer("/entered_by"), true},
                                               {"approved by", Pointer("/approved_by"), true},
                                               {"receipt", Pointer("/receipt/position")}};
  return kColumns;
}

std::string cell_of(const json& line, const Column& column) {
  if (!line.contains(column.value) || line[column.value].is_null()) return "";
  const json& value = line[column.value];
  const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  return column.is_users_text ? sheets::as_text_cell(text) : text;
}

void append_line(std::string& text, const json& line) {
  std::vector<std::string> cells;
  for (const Column& column : columns()) cells.push_back(cell_of(line, column));
  sheets::append_record(text, cells);
}

json balance_line(const char* name, uint64_t time_ms, const pool::Balances& balances) {
  return {{"time", time_text(time_ms)}, {"operation", name}, {"balances", balances_json(balances)}};
}

net::HttpReply write_csv(const Statement& statement, const Views& views) {
  net::HttpReply reply{.headers = {{"Content-Type", "text/csv; charset=utf-8"}}};
  std::string text = "\uFEFF";  // Without it, Excel reads the file in a local code page.
  std::vector<std::string> headings;
  for (const Column& column : columns()) headings.push_back(column.heading);
  sheets::append_record(text, headings);
  append_line(text, balance_line("opening balance", statement.period.from_ms, statement.opening));
  for (const wallet::HistoryEntry& entry : statement.entries) {
    json line = views.entry(entry);
    if (line["received"] == true) line["operation"].get_ref<std::string&>() += " received";
    append_line(text, line);
    pass_on_if_long(text, reply);
  }
  append_line(text, balance_line("closing balance", statement.period.until_ms, statement.closing));
  reply.body.push_back(net::share(text));
  return reply;
}

net::HttpReply as_download(const Statement& statement, const Views& views, bool is_csv) {
  net::HttpReply reply = is_csv ? write_csv(statement, views) : write_json(statement, views);
  reply.headers.emplace_back("Content-Disposition", fmt::format("attachment; filename=statement.{}",
                                                                is_csv ? "csv" : "json"));
  return reply;
}

void send(Context& context, const Call::Ptr& call, Period closed, bool is_complete, bool is_csv,
          const Slots::Slot& slot) {
  read_statement(context.wallet, closed, [=, &context](Result<Statement> statement) {
    if (!statement) return call->refuse(statement.error());
    statement->is_complete = is_complete;
    context.setup.workers.run(
        [call, is_csv, slot, views = context.views(), statement = std::move(*statement)] {
          call->send(as_download(statement, views, is_csv));
        });
  });
}

Result<> show(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Period period{query.time_ms("from").value_or(0), query.time_ms("until").value_or(kOpenEnd)};
  const std::string format = query.optional_text("format").value_or("json");
  PLEDGER_TRY(query.check());
  if (format != "json" && format != "csv") return fail("bad_request", "`format` is json or csv");
  if (period.from_ms > period.until_ms) return fail("bad_request", "`from` is after `until`");
  const auto slot = pool_of(context).statement_slots.take();
  PLEDGER_TRY(slot);
  context.close_period(period.until_ms, [=, &context](const Result<uint64_t>& until_ms) {
    if (!until_ms) return call->refuse(until_ms.error());
    if (period.from_ms > *until_ms) {
      return call->refuse(
          {"too_soon", "the period has not begun: the ledger's time is " + time_text(*until_ms)});
    }
    send(context, call, {period.from_ms, *until_ms}, *until_ms == period.until_ms, format == "csv",
         *slot);
  });
  return {};
}

}  // namespace

Routes statement_routes() { return {{"GET", "/v1/statement", Role::view, show}}; }

}  // namespace pledger::service
