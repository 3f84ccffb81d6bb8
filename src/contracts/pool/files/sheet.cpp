#include "contracts/pool/files/sheet.h"

#include <fmt/format.h>

#include "base/check.h"
#include "contracts/pool/files/contradictions.h"
#include "contracts/pool/files/loan_details.h"
#include "contracts/pool/files/lookalikes.h"
#include "contracts/pool/files/old_pairs.h"
#include "contracts/pool/files/own_files.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

class PoolRules : public Rules {
 public:
  explicit PoolRules(const std::optional<Members>& members) : members_(members) {}

  // A list of limits must not be steered towards the column of draws.
  std::string advice_on(const Layout& layout) const override {
    if (!layout.stated_operation.empty()) {
      return "State which holds the reference and the amount. If the list has no references, each "
             "member's name can serve as one, once";
    }
    if (!layout.operation && layout.texts.at(kCounterparty)) {
      return "If this is a list of limits to give, state that every row's operation is grant. "
             "Otherwise state which holds the reference, the operation and the amount";
    }
    return "State which holds the reference, the operation and the amount, or which holds draws "
           "and which repayments";
  }

  std::string own_name() const override { return members_ ? members_->own_name : ""; }
  bool is_a_result(ByteView file) const override { return starts_as_a_result(file); }
  std::string reason_to_skip(const Record& record) const override {
    if (!own_file_->is_left_out(record)) return "";
    return "It was left out of its upload: to enter it, put it right and clear its status and "
           "reason";
  }
  bool knows(const Record& record, size_t column, const Line& line) const override {
    return own_file_->is_wallets_word(record, column, line);
  }

  void look_at(const Layout& layout, const Record& record, Line& line) override {
    own_file_->read(record, line);
    if (!contradictions_) contradictions_.emplace(layout, members_);
    line.flaw = own_file_->is_half_read(record) ? kCorrectTheSource
                                                : contradictions_->objection_to(record, line);
    // Only a wallet has requests to compare them with.
    if (members_) line.traces = other_references(layout, record, line);
  }

  void join(std::vector<Line>& lines) const override { join_old_pairs(lines); }

  void begin(const Layout& layout) override {
    own_file_.emplace(layout);
    may_name_members_ = layout.texts.at(kCounterparty).has_value();
    words_.emplace(*layout.form, layout.mapping);
  }

  // Of what an export's own word can be confirmed to mean, only a draw-and-pay has details.
  unsigned uses_of(const Line& line) const override {
    if (line.texts.empty()) return 0;  // It was refused before its cells were read.
    const Verb* verb = words_->find(line.operation);
    const std::string& name = line.texts.at(kCounterparty);
    if (verb == nullptr && !may_name_members_) return 0;
    return uses_of_details(verb != nullptr ? order_of(*verb) : Order{pool::Operation::pay, true},
                           name, members_);
  }

 private:
  // Any of these may have been the reference in another file.
  static std::vector<Likeness> other_references(const Layout& layout, const Record& record,
                                                const Line& line) {
    std::vector<Likeness> others = likenesses_in_other_encodings(line.reference);
    const auto keep = [&](std::string_view cell) {
      if (!cell.empty() && cell.size() <= kMaxReadCellBytes) others.push_back(likeness_of(cell));
    };
    keep(line.texts.at(kCounterparty));
    for (size_t column = 0; column < record.cells.size(); ++column) {
      if (layout.ignores(column)) keep(record.cells[column]);
    }
    if (record.stored.contains(*layout.reference)) keep(record.stored.at(*layout.reference));
    return others;
  }

  const std::optional<Members>& members_;
  bool may_name_members_ = false;
  std::optional<Words> words_;
  std::optional<OwnFile> own_file_;
  std::optional<Contradictions> contradictions_;
};

bool pays_nothing(const pool::LedgerRequest& request) {
  if (request.operation != pool::Operation::pay || request.amount.cents > 0) return false;
  const pool::Details details = pool::unpack_details(request.details).value_or(pool::Details());
  return details.interest.cents == 0 && details.fees.cents == 0;
}

// Makes the requests of each line in turn.
class RequestMaker {
 public:
  RequestMaker(Sheet& sheet, const ReadOptions& options, const std::optional<Members>& members)
      : sheet_(sheet), options_(options), members_(members) {}

  void take(const Line& line) {
    if (line.awaits_format && line.flaw.empty() && !line.details.empty()) return;
    std::vector<StatedDetail> details;
    details.reserve(line.details.size());
    for (const DetailCell& cell : line.details) details.push_back({cell.detail->name, cell.text});
    note(line.number, details);
    Result<Bytes> packed;
    std::vector<pool::LedgerRequest> requests;
    if (line.ref && line.verb != nullptr) {
      const Order order = order_of(*line.verb);
      if (order.draws_first) requests.push_back({pool::Operation::draw, *line.ref, line.value});
      packed = pack_stated(details, order);
      const std::string ref =
          names_a_payment(order.operation) ? pool::respell_id(*line.ref) : *line.ref;
      requests.push_back({order.operation, ref, line.value, {}, 0, packed.value_or(Bytes())});
      if (order.is_wire) note_wire(line.number, order);
    }
    const std::string name = line.texts.empty() ? "" : line.texts[kCounterparty];
    std::string problem = claim_reference(line, requests);
    if (!line.flaw.empty()) problem = line.flaw + (problem.empty() ? "" : "; ") + problem;
    PLEDGER_CHECK(!problem.empty() || !requests.empty());
    if (problem.empty() && !packed) problem = packed.error().message;
    if (problem.empty() && pays_nothing(requests.back()))
      problem = fmt::format("the amount {} is zero", in_quotes(line.amount));
    if (problem.empty()) problem = address(requests.back(), name);
    if (problem.empty()) problem = check_totals(requests);
    if (problem.empty()) return add(line, std::move(requests));
    Cells cells{line.operation, line.reference, name,
                line.value.cents > 0 ? to_string(line.value) : line.amount, std::move(details)};
    if (line.is_half_read) cells = {kSeeSource, line.reference, name};
    sheet_.left_out.push_back(
        {line.number, std::move(problem), line.flaw_spoils_others, std::move(cells)});
  }

 private:
  void note(uint32_t row, const std::vector<StatedDetail>& details) {
    for (const StatedDetail& one : details) {
      sheet_.details[row].push_back(one);
      note(one.name);
      if (one.name.starts_with("invoice")) note("loan");
      if (one.name == "invoices") note("loans");
      if (one.name == "loans") note("loan");
    }
  }
  void note_wire(uint32_t row, const Order& order) {
    sheet_.wires.emplace(row, order);
    for (const char* name : {"value_date", "fees", "interest", kPrincipalOfWire}) note(name);
    if (order.holds_surplus) note("surplus");
  }
  void note(const std::string& name) {
    if (std::ranges::count(sheet_.detail_names, name) == 0) sheet_.detail_names.push_back(name);
  }

  std::string claim_reference(const Line& line, const std::vector<pool::LedgerRequest>& requests) {
    for (const pool::LedgerRequest& request : requests) {
      const auto [first, is_new] = rows_of_.try_emplace(
          std::pair(std::get<pool::Operation>(request.identity()), notes::plain_ref(request.ref)),
          line.number);
      if (is_new) continue;
      return fmt::format("the reference {} repeats row {}", in_quotes(line.reference),
                         first->second);
    }
    return "";
  }

  std::string address(pool::LedgerRequest& request, const std::string& name) {
    if (!pool::has_counterparty(request.operation)) return objection_to_own(name, members_);
    if (is_blank(name)) {
      return fmt::format("the operation {} needs a member's name, in a column headed Counterparty",
                         to_string(request.operation));
    }
    if (const Result<> done = members_ ? members_->address(request, name) : Result<>(); !done) {
      return fmt::format("the counterparty {} is refused ({})", in_quotes(name),
                         done.error().message);
    }
    if (request.to) sheet_.names.try_emplace(*request.to, name);
    return "";
  }

  std::string check_totals(const std::vector<pool::LedgerRequest>& requests) const {
    const auto overflows = [&](const pool::LedgerRequest& request) {
      const auto sum = std::ranges::find(sheet_.sums, request.operation, &Sum::operation);
      return sum != sheet_.sums.end() && !notes::in_range(sum->total + request.amount);
    };
    return std::ranges::any_of(requests, overflows)
               ? "the amount takes the file's total past the largest amount there is"
               : "";
  }

  void add(const Line& line, std::vector<pool::LedgerRequest> requests) {
    if (line.is_marked_as_entered) sheet_.marked_as_entered.push_back(line.number);
    if (!line.upload.empty())
      sheet_.origins.push_back({line.number, line.upload, line.row_of_upload});
    const bool is_compared = members_ && !options_.says_is_different(line.number);
    for (pool::LedgerRequest& request : requests) {
      if (is_compared) sheet_.lookalikes->add(line.number, request, line.traces);
      add_to(sheet_.sums, request);
      sheet_.rows.push_back({line.number, std::move(request)});
    }
  }

  Sheet& sheet_;
  const ReadOptions& options_;
  const std::optional<Members>& members_;
  absl::flat_hash_map<std::pair<pool::Operation, std::string>, uint32_t> rows_of_;
};

Cells cells_of(const Sheet& sheet, uint32_t number) {
  const auto rows = std::ranges::equal_range(sheet.rows, number, {}, &Row::number);
  PLEDGER_CHECK(!rows.empty());
  const pool::LedgerRequest& request = rows.back().request;
  Order order{request.operation, rows.size() > 1};
  order.is_opening = pool::unpack_details(request.details).value_or(pool::Details()).is_opening;
  if (sheet.wires.contains(number)) order = sheet.wires.at(number);
  return {word_for(order), request.ref, request.to ? sheet.names.at(*request.to) : "",
          to_string(request.amount),
          sheet.details.contains(number) ? sheet.details.at(number) : std::vector<StatedDetail>()};
}

}  // namespace

void add_to(std::vector<Sum>& sums, const pool::LedgerRequest& request) {
  const auto found = std::ranges::find(sums, request.operation, &Sum::operation);
  Sum& sum = found != sums.end() ? *found : sums.emplace_back(Sum{request.operation});
  ++sum.count;
  sum.total += request.amount;
}

void complete(Sheet& sheet, const std::map<uint32_t, pool::LedgerRequest>& requests) {
  for (const auto& [number, whole] : requests) {
    const auto rows = std::ranges::equal_range(sheet.rows, number, {}, &Row::number);
    if (rows.empty()) continue;  // It is left out.
    rows.back().request.details = whole.details;
  }
}

ReadError refusal_of(const Reading& reading, Error error) {
  return {.error = std::move(error),
          .headings = reading.headings,
          .unit = reading.unit,
          .was_confirmed = !reading.known.answers.empty() || !reading.known.mapping.empty()};
}

namespace {

tl::expected<Sheet, ReadError> read_once(ByteView file, const ReadOptions& options,
                                         const std::optional<Members>& members) {
  PoolRules rules(members);
  Table table = read_table(file, pool_form(), options, rules);
  Sheet sheet{std::move(table.reading)};
  sheet.lookalikes = std::make_shared<Lookalikes>();
  RequestMaker maker(sheet, options, members);
  for (const Line& line : table.lines) maker.take(line);
  if (sheet.rows.size() > kMaxRows) {
    table.error = Error{
        "too_large",
        fmt::format("the file has over {} rows: split it. A draw-and-pay counts as two", kMaxRows)};
  }
  if (table.error) {
    ReadError refusal = refusal_of(sheet, *table.error);
    refusal.bad_rows = std::move(sheet.left_out);
    refusal.questions = std::move(table.questions);
    return tl::unexpected(std::move(refusal));
  }
  sheet.lookalikes->finish();
  return sheet;
}

}  // namespace

tl::expected<Sheet, ReadError> read_unsettled(ByteView file, const ReadOptions& options,
                                              const std::optional<Members>& members,
                                              std::optional<notes::Amount> expected_total) {
  auto sheet = read_once(file, options, members);
  if (sheet || !sheet.error().questions.is_only_of_unit ||
      sheet.error().questions.code == options.confirmation.code ||
      expected_total.value_or(notes::Amount{}).cents == 0) {
    return sheet;
  }
  ReadOptions stated = options;
  stated.unit_is_tried = true;
  for (const char* name : kUnitNames) {
    stated.unit = unit_named(name);
    auto in_unit = read_once(file, stated, members);
    if (!in_unit || !check_figures(*in_unit, {.total = expected_total}, false)) continue;
    if (stated.unit != Unit::dollars || !in_unit->has_words_against_dollars) return in_unit;
    // A report in thousands has its total in thousands too, and a clerk may have copied that.
    sheet.error().error.message +=
        ". The expected total is the sum of its bare numbers, so it may not be in dollars";
    return sheet;
  }
  sheet.error().error.message += ". Its rows add up to the expected total in no unit";
  return sheet;
}

tl::expected<Sheet, ReadError> settle(Sheet sheet, std::vector<BadRow> bad_rows,
                                      const ReadOptions& options) {
  if (bad_rows.empty() && sheet.left_out.empty()) return sheet;
  for (BadRow& row : bad_rows) row.cells = cells_of(sheet, row.number);
  std::vector<BadRow> all;
  std::ranges::merge(sheet.left_out, bad_rows, std::back_inserter(all), {}, &BadRow::number,
                     &BadRow::number);
  std::erase_if(sheet.rows, [&](const Row& row) {
    return std::ranges::binary_search(all, row.number, {}, &BadRow::number);
  });
  const bool may_leave_out = !sheet.rows.empty() && all.size() <= kMaxListedBadRows &&
                             std::ranges::none_of(all, &BadRow::spoils_others);
  if (!may_leave_out || !options.leaves_out_bad_rows) {
    Error error{"bad_rows", fmt::format("{} {} be read, so nothing is entered", all.size(),
                                        all.size() == 1 ? "row cannot" : "rows cannot")};
    ReadError refusal = refusal_of(sheet, std::move(error));
    refusal.bad_rows = std::move(all);
    refusal.may_leave_out = may_leave_out;
    return tl::unexpected(std::move(refusal));
  }
  sheet.left_out = std::move(all);
  sheet.sums.clear();
  for (const Row& row : sheet.rows) add_to(sheet.sums, row.request);
  return sheet;
}

tl::expected<Sheet, ReadError> read_sheet(ByteView file, const ReadOptions& options,
                                          const std::optional<Members>& members) {
  return read_unsettled(file, options, members).and_then([&](Sheet sheet) {
    return settle(std::move(sheet), {}, options);
  });
}

}  // namespace pledger::sheets
