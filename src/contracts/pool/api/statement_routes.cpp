// Statements, as JSON and as CSV.
#include <fmt/format.h>

#include "contracts/pool/api/aftermath.h"
#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/statement.h"

namespace pledger::service {
namespace {

using nlohmann::json;

// With the first and the last day that it covers, in UTC.
std::string file_name(std::string_view party, Period period, bool is_csv) {
  const auto day = [](uint64_t unix_ms) {
    const std::string time = time_text(unix_ms);
    return time.substr(0, time.find('T'));
  };
  return fmt::format(
      "statement-{}-{}-to-{}.{}", party, period.from_ms == 0 ? "start" : day(period.from_ms),
      day(std::max(period.until_ms, period.from_ms + 1) - 1), is_csv ? "csv" : "json");
}

net::HttpReply write_json(const Statement& statement, const Views& views, const std::string& name) {
  net::HttpReply reply{.headers = {{"Content-Type", "application/json"},
                                   {"Content-Disposition", as_attachment(name)}}};
  std::string text = to_text({{"from", time_text(statement.period.from_ms)},
                              {"until", time_text(statement.period.until_ms)},
                              {"complete", statement.is_complete},
                              {"opening", balances_json(statement.opening)},
                              {"closing", balances_json(statement.closing)}});
  text.back() = ',';
  text += R"("entries":[)";
  const PaymentsAtEnd payments(statement.entries);
  for (const wallet::HistoryEntry& entry : statement.entries) {
    text += (&entry == statement.entries.data() ? "\n" : ",\n") +
            to_text(payments.added_to(views.recorded(entry)));
    pass_on_if_long(text, reply);
  }
  reply.body.push_back(net::share(text + "]}\n"));
  return reply;
}

std::vector<Column> columns() {
  return {{"time", "/time"},
          {"entry", "/operation"},
          {"reference", "/ref", true},
          {"counterparty", "/counterparty", true},
          {"amount", "/amount"},
          {"limit change", "/change/limit"},
          {"drawn change", "/change/drawn"},
          {"cash change", "/change/cash"},
          {"limit", "/balances/limit"},
          {"drawn", "/balances/drawn"},
          {"cash", "/balances/cash"},
          {"entered by", "/entered_by", true},
          {"approved by", "/approved_by", true},
          {"receipt", "/receipt/position"},
          {"payment", "/payment/status"},
          {"payment reference", "/payment/ref", true}};
}

json balance_line(const char* name, uint64_t time_ms, const pool::Balances& balances) {
  return {{"time", time_text(time_ms)}, {"operation", name}, {"balances", balances_json(balances)}};
}

net::HttpReply write_csv(const Statement& statement, const Views& views, const std::string& name) {
  CsvReply csv(columns());
  const PaymentsAtEnd payments(statement.entries);
  csv.add(balance_line("opening balance", statement.period.from_ms, statement.opening));
  for (const wallet::HistoryEntry& entry : statement.entries) {
    json line = payments.added_to(views.recorded(entry));
    if (line["received"] == true) line["operation"].get_ref<std::string&>() += " received";
    csv.add(line);
  }
  csv.add(balance_line("closing balance", statement.period.until_ms, statement.closing));
  return std::move(csv).finish(name);
}

// A key reads nothing after the act that replaces it, so its statement would lack later entries.
Result<> check_key_is_present(const Context& context) {
  const wallet::Follower& follower = context.wallet.follower();
  const notes::Address own =
      address_of(notes::viewing_key(notes::spending_key(context.setup.seed)));
  if (follower.self() == nullptr || follower.self()->keys.address == own) return {};
  return follower.check_key();
}

void send(Context& context, const Call::Ptr& call, Period closed, bool is_complete, bool is_csv,
          const Slots::Slot& slot) {
  read_statement(context.wallet, closed, [=, &context](Result<Statement> statement) {
    if (!statement) return call->send_error(statement.error());
    statement->is_complete = is_complete;
    const notes::Member* self = context.wallet.follower().self();
    const std::string name = file_name(self ? self->name : "no-member", closed, is_csv);
    context.setup.workers.run([call, is_csv, slot, name, views = context.views(),
                               statement = std::move(*statement)] {
      call->send(is_csv ? write_csv(statement, views, name) : write_json(statement, views, name));
    });
  });
}

Result<> show(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Period period{query.time_ms("from").value_or(0), query.time_ms("until").value_or(kOpenEnd)};
  const Result<bool> is_csv = wants_csv(query);
  PLEDGER_TRY(query.check());
  PLEDGER_TRY(is_csv);
  if (period.from_ms > period.until_ms) return fail("bad_request", "`from` is after `until`");
  const auto slot = pool_of(context).statement_slots.take();
  PLEDGER_TRY(slot);
  context.close_period(period.until_ms, [=, &context](const Result<uint64_t>& until_ms) {
    if (!until_ms) return call->send_error(until_ms.error());
    if (const Result<> key = check_key_is_present(context); !key)
      return call->send_error(key.error());
    if (period.from_ms > *until_ms) {
      return call->send_error(
          {"too_soon", "the period has not begun: the ledger's time is " + time_text(*until_ms)});
    }
    send(context, call, {period.from_ms, *until_ms}, *until_ms == period.until_ms, *is_csv, *slot);
  });
  return {};
}

}  // namespace

Routes statement_routes() { return {{"GET", "/v1/statement", Role::view, show}}; }

}  // namespace pledger::service
