// The statement of one line. Its bank's and its borrower's are the same, but for write-offs.
#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/line_views.h"
#include "contracts/pool/api/period_report.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/details_json.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Posting;

std::vector<Column> line_statement_columns() {
  return {{"time", "/time"},
          {"entry", "/entry"},
          {"reference", "/ref", true},
          {"id", "/id"},
          {"amount", "/amount"},
          {"interest", "/details/interest"},
          {"fees", "/details/fees"},
          {"value date", "/value_date"},
          {"due", "/details/due"},
          {"paid out change", "/change"},
          {"limit", "/line/limit"},
          {"paid out", "/line/paid_out"},
          {"set off", "/line/set_off"},
          {"awaiting", "/line/awaiting"},
          {"written off", "/line/written_off"},
          {"receipt", "/receipt/position"},
          {"side", "/side"},
          {"surplus", "/details/surplus"},
          {"credit", "/line/credit"}};
}

// As they were before anything happened on them.
struct Opened {
  pool::CreditLine lent;
  pool::CreditLine borrowed;
};

class LineStatement final : public PeriodReport {
 public:
  LineStatement(const Call::Ptr& call, bool is_csv, const PeriodQuery& query, const BookMoment& end,
                const Opened& opened)
      : from_ms_(query.from_ms), until_ms_(end.until_ms), opened_(opened) {
    const std::string& member = end.name_of(query.sides.front().other.value());
    json heading = end.heading;
    heading.update({{"member", member}, {"from", time_text(from_ms_)}});
    if (is_csv) {
      csv_.emplace(call, "line-" + member + ".csv", line_statement_columns());
    } else {
      json_.emplace(call, "entries", heading);
    }
  }

  void begin_side(const Accounts& accounts) override {
    is_lent_ = accounts.is_lent;
    line_ = is_lent_ ? opened_.lent : opened_.borrowed;
    summary_.clear();
  }

  void pass(const Posting& posting) override { line_ = posting.after; }

  void add(const Posting& posting, const EntryDay& entry_day) override {
    open();
    line_ = posting.after;
    const bool is_set_off = posting.change_of_paid_out() != notes::Amount{} &&
                            posting.change_of_loans() == notes::Amount{};
    const bool is_credit = posting.kind == Posting::payback && credit_spent_by(posting);
    const std::string_view entry = is_credit ? "credit" : name_of_entry(posting);
    json view{{"time", time_text(posting.unix_time_ms)},
              {"entry", is_set_off ? "set-off" : entry},
              {"ref", posting.ref.empty() ? json() : json(posting.ref)},
              {"id", posting.id ? json(to_string(*posting.id)) : json()},
              {"amount", to_string(posting.amount)},
              {"details", details_json(pool::unpack_details(posting.details).value())},
              {"change", to_string(posting.change_of_paid_out())},
              {"line", LineAmounts(line_, posting.unix_time_ms).view(is_lent_)},
              {"receipt", {{"position", posting.step.position}}}};
    if (posting.moves_money()) view["value_date"] = to_string(entry_day.day);
    csv_ ? add_row(std::move(view)) : json_->add(view);
  }

  void end_side(const std::map<notes::MemberId, Charges>& charges) override {
    open();
    const Charges sums = charges.empty() ? Charges() : charges.begin()->second;
    add_charges("charged", sums.interest, sums.fees);
    add_charges("paid", sums.interest_paid - sums.interest_waived,
                sums.fees_paid - sums.fees_waived);
    const pool::Charge interest_waived = sums.interest_waived - sums.interest_lapsed;
    const pool::Charge fees_waived = sums.fees_waived - sums.fees_lapsed;
    if (interest_waived != pool::Charge{} || fees_waived != pool::Charge{})
      add_charges("waived", interest_waived, fees_waived);
    if (sums.interest_on_no_loan != pool::Charge{} || sums.fees_on_no_loan != pool::Charge{})
      add_charges("unallotted", sums.interest_on_no_loan, sums.fees_on_no_loan);
    add_line("closing", until_ms_);
  }

  void finish() override { csv_ ? csv_->finish() : json_->finish(summary_); }

 private:
  void add_row(json row) {
    row["side"] = is_lent_ ? "lent" : "borrowed";
    csv_->add(row);
  }

  void open() {
    if (summary_.empty()) add_line("opening", from_ms_);
  }

  void add_line(const std::string& name, uint64_t time_ms) {
    const json& line = summary_[name] =
        line_json(line_, is_lent_, pool::Viewpoint::at_end(time_ms).last_ms());
    if (csv_) add_row({{"time", time_text(time_ms)}, {"entry", name + " balance"}, {"line", line}});
  }

  void add_charges(const std::string& name, pool::Charge interest, pool::Charge fees) {
    const json& both =
        summary_[name] = {{"interest", to_string(interest)}, {"fees", to_string(fees)}};
    if (!csv_) return;
    add_row(
        {{"time", time_text(until_ms_)}, {"entry", name + " in the period"}, {"details", both}});
  }

  uint64_t from_ms_;
  uint64_t until_ms_;
  Opened opened_;
  bool is_lent_ = false;
  pool::CreditLine line_;
  json summary_;
  std::optional<CsvReply> csv_;
  std::optional<JsonDownload> json_;
};

// Only a bank lends.
std::vector<Accounts> possible_sides(const Context& context, notes::MemberId other) {
  const wallet::Follower& follower = context.wallet.follower();
  const bool lends = follower.self()->role == notes::Role::bank;
  const bool may_lend_back = follower.head()->registry().find(other)->role == notes::Role::bank;
  if (lends && may_lend_back) return {{true, other}, {false, other}};
  return {{lends, other}};
}

Result<> show_line_statement(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook& book) -> Result<> {
    Input in = query_of(*call);
    const Result<bool> is_csv = wants_csv(in);
    Result<PeriodQuery> query = read_period_query(context, in);
    PLEDGER_TRY(is_csv);
    PLEDGER_TRY(query);
    const std::optional<notes::MemberId> other = query->sides.front().other;
    if (!other) return fail("bad_request", "`member` is missing");
    if (query->sides.size() > 1) {
      if (!*is_csv) return fail("bad_request", "only CSV has both sides");
      query->sides = possible_sides(context, *other);
    }
    const Opened opened{as_opened(book.lent_to(*other)), as_opened(book.borrowed_from(*other))};
    return send_report(context, call, *query, [=](const BookMoment& end) {
      return std::make_unique<LineStatement>(call, *is_csv, *query, end, opened);
    });
  });
}

}  // namespace

Routes line_statement_routes() {
  return {with_query({"GET", "/v1/lines/statement", Role::view, show_line_statement})};
}

}  // namespace pledger::service
