// Statements, as JSON and as CSV.
#include <fmt/format.h>

#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/payment_views.h"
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

json view_of(const Views& views, const wallet::HistoryEntry& entry,
             std::optional<pool::PaymentStatus> payment) {
  json view = views.recorded(entry);
  if (payment) view["payment"]["status"] = to_string(*payment);
  return view;
}

// What a statement says of itself.
struct Heading {
  Period period;
  bool is_complete = false;  // Otherwise it stops before the end that was asked for.
  std::string file_name;
};

class JsonWriter final : public StatementWriter {
 public:
  JsonWriter(Call::Ptr call, Views views, Heading heading)
      : call_(std::move(call)), views_(std::move(views)), heading_(std::move(heading)) {}

  void begin(const pool::Balances& opening) override {
    download_.emplace(call_, "entries",
                      json{{"from", time_text(heading_.period.from_ms)},
                           {"until", time_text(heading_.period.until_ms)},
                           {"complete", heading_.is_complete},
                           {"opening", balances_json(opening)}},
                      net::Headers{{"Content-Disposition", as_attachment(heading_.file_name)}});
  }
  void add(const wallet::HistoryEntry& entry, std::optional<pool::PaymentStatus> payment) override {
    download_->add(view_of(views_, entry, payment));
  }
  void finish(const pool::Balances& closing) override {
    download_->finish({{"closing", balances_json(closing)}});
  }

 private:
  Call::Ptr call_;
  Views views_;
  Heading heading_;
  std::optional<JsonDownload> download_;
};

std::vector<Column> statement_columns() {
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
          {"payment reference", "/payment/ref", true},
          {"interest", "/details/interest"},
          {"fees", "/details/fees"},
          {"total", "/total"}};
}

class CsvWriter final : public StatementWriter {
 public:
  CsvWriter(Call::Ptr call, Views views, const Heading& heading)
      : views_(std::move(views)),
        period_(heading.period),
        csv_(std::move(call), heading.file_name, statement_columns()) {}

  void begin(const pool::Balances& opening) override {
    add_balances("opening balance", period_.from_ms, opening);
  }
  void add(const wallet::HistoryEntry& entry, std::optional<pool::PaymentStatus> payment) override {
    json line = view_of(views_, entry, payment);
    if (line["received"] == true) line["operation"].get_ref<std::string&>() += " received";
    add_total(line);
    csv_.add(line);
  }
  void finish(const pool::Balances& closing) override {
    add_balances("closing balance", period_.until_ms, closing);
    csv_.finish();
  }

 private:
  void add_balances(const char* name, uint64_t time_ms, const pool::Balances& balances) {
    csv_.add(
        {{"time", time_text(time_ms)}, {"operation", name}, {"balances", balances_json(balances)}});
  }

  Views views_;
  Period period_;
  CsvReply csv_;
};

void send(Context& context, const Call::Ptr& call, Period closed, bool is_complete, bool is_csv,
          const Slots::Slot& slot) {
  const notes::Member* self = context.wallet.follower().self();
  const Heading heading{closed, is_complete,
                        file_name(self ? self->name : "no-member", closed, is_csv)};
  std::shared_ptr<StatementWriter> writer;
  if (is_csv) {
    writer = std::make_shared<CsvWriter>(call, context.views(), heading);
  } else {
    writer = std::make_shared<JsonWriter>(call, context.views(), heading);
  }
  send_statement(context, call, closed, std::move(writer), slot);
}

Result<> show_statement(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const Period period{query.time_ms("from").value_or(0), query.time_ms("until").value_or(kOpenEnd)};
  const Result<bool> is_csv = wants_csv(query);
  PLEDGER_TRY(query.check());
  PLEDGER_TRY(is_csv);
  if (period.from_ms > period.until_ms) return fail("bad_request", "`from` is after `until`");
  const auto slot = context.download_slots.take();
  PLEDGER_TRY(slot);
  context.close_period(period.until_ms, [=, &context](const Result<uint64_t>& until_ms) {
    if (!until_ms) return call->send_error(until_ms.error());
    if (const Result<> key = check_key_is_present(context); !key)
      return call->send_error(key.error());
    if (const Result<> begun = check_has_begun({period.from_ms, *until_ms}); !begun)
      return call->send_error(begun.error());
    send(context, call, {period.from_ms, *until_ms}, *until_ms == period.until_ms, *is_csv, *slot);
  });
  return {};
}

}  // namespace

Result<> check_key_is_present(const Context& context) {
  const wallet::Follower& follower = context.wallet.follower();
  const notes::Address own =
      address_of(notes::viewing_key(notes::spending_key(context.setup.seed)));
  if (follower.self() == nullptr || follower.self()->keys.address == own) return {};
  return follower.check_key();
}

Result<> check_has_begun(Period closed) {
  if (closed.from_ms <= closed.until_ms) return {};
  return fail("too_soon",
              "the period has not begun: the ledger's time is " + time_text(closed.until_ms));
}

Routes statement_routes() {
  return {with_query({"GET", "/v1/statement", Role::view, show_statement})};
}

}  // namespace pledger::service
