#include "contracts/pool/api/imports/import_checks.h"

#include <fmt/format.h>

#include "contracts/pool/api/imports/import_lookalikes.h"
#include "contracts/pool/api/loan_requests.h"
#include "contracts/pool/files/loan_details.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/line_rules.h"
#include "service/api/orders.h"
#include "sheets/text.h"

namespace pledger::service {
namespace {

using MaybeState = std::optional<RequestState>;

bool is_a_switch(const sheets::Row& row) { return is_switch(row.request.operation); }

// Takes the rows that concern it in order, each with whatever holds its reference.
class Checks {
 public:
  Checks(const Context& context, Call::Ptr call, const sheets::Sheet& sheet)
      : context_(context),
        call_(std::move(call)),
        engine_(engine_of(context)),
        sheet_(sheet),
        marked_as_entered_(sheet.marked_as_entered),
        lookalikes_(sheet.lookalikes) {}

  std::vector<sheets::Row> rows_of_concern(std::span<const sheets::Row> rows) const {
    std::vector<sheets::Row> chosen;
    for (size_t index = 0; index < rows.size(); ++index) {
      const sheets::Row& row = rows[index];
      const bool is_paired =
          sheets::begins_pair(rows, index) || (index > 0 && sheets::begins_pair(rows, index - 1));
      if (is_paired || is_marked(row) || is_answer(row.request.operation) || is_a_switch(row) ||
          is_about_loans(row) || is_a_banks_payback(row) ||
          !lookalikes_->problem_at({row.number, row.request.operation}).empty()) {
        chosen.push_back(row);
      }
    }
    return chosen;
  }

  bool names_payments_or_loans() const {
    const notes::Member* self = context_.wallet.follower().self();
    return self != nullptr && self->role == notes::Role::bank &&
           std::ranges::any_of(sheet_.rows, [this](const sheets::Row& row) {
             return is_answer(row.request.operation) || is_about_loans(row);
           });
  }

  void check(const sheets::Row& row, const MaybeState& state) {
    std::string problem = problem_with(row, state);
    if (problem.empty() && is_about_loans(row)) problem = problem_in(complete(row, state));
    if (problem.empty() && row.number == previous_.number) problem = problem_with_pair(state);
    if (problem.empty() && (!state || !state->outcome)) {
      const auto whole = completed_.find(row.number);
      coming_.add(whole != completed_.end() ? whole->second : row.request);
    }
    if (!problem.empty()) problems_.try_emplace(row.number, std::move(problem));
    if (!state || is_corrected(row, *state)) note_new(row);
    if (is_a_switch(row)) note_switch(row, state);
    previous_ = row;
    previous_state_ = state;
  }

  Result<Objections> finish() {
    PLEDGER_TRY(delay_);
    for (const auto& [borrower, line] : switched_) {
      if (!line.empty_repeat) continue;
      problems_.try_emplace(*line.empty_repeat,
                            "this was entered before and the line has been switched back since, so "
                            "it would change nothing: give it a new reference");
    }
    Objections objections{.completed = std::move(completed_)};
    for (auto& [number, problem] : alike_) {
      if (problems_.try_emplace(number, std::move(problem)).second) {
        objections.lookalikes.push_back(number);
      }
    }
    for (auto& [number, problem] : problems_) {
      objections.bad_rows.push_back({number, std::move(problem)});
    }
    return objections;
  }

 private:
  // What the file's stops and resumptions so far do to one line.
  struct Switched {
    std::optional<pool::Operation> newest_fresh;
    std::optional<uint32_t> empty_repeat;  // The last of them, if it would not leave the line so.
  };

  bool is_about_loans(const sheets::Row& row) const {
    return row.request.is_about_loans() || sheet_.wires.contains(row.number);
  }

  // A statement may have booked it.
  bool is_a_banks_payback(const sheets::Row& row) const {
    const notes::Member* self = context_.wallet.follower().self();
    return row.request.operation == pool::Operation::pay && self != nullptr &&
           self->role == notes::Role::bank;
  }

  bool is_marked(const sheets::Row& row) const {
    return std::ranges::binary_search(marked_as_entered_, row.number);
  }

  // A retry would enter it, with content that has not been compared with other requests yet.
  bool is_corrected(const sheets::Row& row, const RequestState& state) const {
    return ending_of(row.request, state) == Ending::conflict && engine_.may_try_again(state);
  }

  std::string problem_in(Result<> fits) {
    if (needs_fresh_books(*call_, fits)) fits = check_fresh(context_, *call_);
    if (!fits && fits.error().code == "catching_up") delay_ = fits;
    return fits ? "" : fits.error().message;
  }

  std::string problem_with(const sheets::Row& row, const MaybeState& state) {
    if (!state && is_marked(row)) {
      return fmt::format(
          "the row is marked as entered, but this wallet has no {} with the reference {}. A "
          "spreadsheet may have changed it, as by dropping zeros: put it right, or clear the row's "
          "status and receipt if it is new",
          to_string(row.request.operation), sheets::in_quotes(row.request.ref));
    }
    if (!state && could_undo_a_switch(row.request.operation))
      return problem_in(check_fresh(context_, *call_));
    if (!is_answer(row.request.operation)) return "";
    return problem_in(check_answer(engine_.book(), to_wallet(row.request)));
  }

  // A row that corrects a failed try would be entered afresh, so it owes nothing to that try.
  Result<> complete(const sheets::Row& row, const MaybeState& state) {
    Result<> as_repeat = complete(row, state, Retry{});
    if (!state || !engine_.may_try_again(*state)) return as_repeat;
    const auto whole = completed_.find(row.number);
    const pool::LedgerRequest& asked = whole != completed_.end() ? whole->second : row.request;
    if (as_repeat && ending_of(asked, *state) != Ending::conflict) return {};
    completed_.erase(row.number);
    return complete(row, state, Retry{.is_asked = true});
  }

  Result<> complete(const sheets::Row& row, const MaybeState& state, const Retry& retry) {
    pool::Details details = pool::unpack_details(row.request.details).value();
    details.payback.reset();
    nlohmann::json stated = details_json(details);
    if (details.loan == pool::Place{}) {
      stated.erase("loan");
      for (const auto& [name, value] : sheet_.details.at(row.number)) {
        if (name == "loan" || name == "invoice") stated[name] = value;
        if (name == "invoices") stated[name] = sheets::items_in(value);
      }
    }
    wallet::Request request = to_wallet(row.request);
    if (const auto wire = sheet_.wires.find(row.number); wire != sheet_.wires.end()) {
      stated[name_of_sum(wire->second.cause)] = to_string(request.amount);
      if (wire->second.holds_surplus) stated["hold_surplus"] = true;
    }
    Input in(std::move(stated));
    PLEDGER_TRY(complete_about_loans(context_, in, retry, coming_, request));
    // A call may omit a correction's amount, but a row always states it, even if it is 0.00.
    if (request.amount != row.request.amount) {
      return fail("conflict",
                  fmt::format("the principal of what it corrects is {}, and not {}",
                              to_string(request.amount), to_string(row.request.amount)));
    }
    const pool::LedgerRequest whole = pool::from_wallet(request);
    PLEDGER_TRY(check_names_the_same_loans(row.number, whole));
    if (request.details != row.request.details)
      (completed_[row.number] = whole).details = request.details;
    if (state && pool::vocabulary().same_content(request, state->request)) return {};
    PLEDGER_TRY(engine_.cancellations().check(request));
    return engine_.lending().check(*context_.wallet.follower().head(), whole,
                                   /*is_for_later=*/true);
  }

  // A result has columns for both, so a clerk may correct the invoices and leave the loans.
  Result<> check_names_the_same_loans(uint32_t row, const pool::LedgerRequest& whole) const {
    const auto stated = sheet_.details.find(row);
    const std::vector<pool::Place> loans = pool::unpack_details(whole.details)->named_loans();
    if (loans.empty() || stated == sheet_.details.end()) return {};
    for (const auto& [name, cell] : stated->second) {
      if (name == "invoice") PLEDGER_TRY(check_are_for({cell}, loans));
      if (name == "invoices") PLEDGER_TRY(check_are_for(sheets::items_in(cell), loans));
    }
    return {};
  }

  Result<> check_are_for(const std::vector<std::string>& invoices,
                         std::span<const pool::Place> loans) const {
    if (invoices.size() != loans.size()) {
      return fail("bad_request",
                  fmt::format("its loans and its invoices differ in number, {} and {}: clear one "
                              "of the two",
                              loans.size(), invoices.size()));
    }
    for (size_t at = 0; at < loans.size(); ++at) {
      const auto ref = notes::normalise_ref(invoices[at]).map(notes::plain_ref);
      const auto payment = engine_.book().payments().find(loans[at]);
      PLEDGER_TRY(ref);
      PLEDGER_TRY(payment);
      if (!*payment || notes::plain_ref((*payment)->ref) == *ref) continue;
      return fail("bad_request",
                  fmt::format("the loan {} is for the invoice {}, and not {}: clear one of the two",
                              to_string(loans[at]), sheets::in_quotes((*payment)->ref),
                              sheets::in_quotes(invoices[at])));
    }
    return {};
  }

  void note_new(const sheets::Row& row) {
    std::string problem = lookalikes_->problem_at({row.number, row.request.operation});
    if (problem.empty())
      problem = problem_in(context_.approvals.claims.check_unlike(to_wallet(row.request)));
    if (!problem.empty()) alike_.try_emplace(row.number, std::move(problem));
  }

  // Half of a draw-and-pay may be new only if it pays out a draw that stands.
  std::string problem_with_pair(const MaybeState& pay) const {
    const MaybeState& draw = previous_state_;
    if (draw.has_value() == pay.has_value()) return "";
    if (pay) return "the reference was already used for a payment with no draw";
    const Ending ending = ending_of(previous_.request, *draw).value_or(Ending::committed);
    if (ending == Ending::committed) return "";
    return ending == Ending::conflict
               ? "the reference was already used for a draw of another amount"
               : "the draw with this reference came to nothing: try that again first";
  }

  // A result lists what once happened, so its rows claim nothing about the line as it is now.
  void note_switch(const sheets::Row& row, const MaybeState& state) {
    Switched& line = switched_[row.request.to.value()];
    line.empty_repeat.reset();
    if (!state) line.newest_fresh = row.request.operation;
    if (!state || is_marked(row) || ending_of(row.request, *state) != Ending::committed) return;
    const bool holds = line.newest_fresh ? line.newest_fresh == row.request.operation
                                         : !engine_.undoing_of(*state);
    if (!holds) line.empty_repeat = row.number;
  }

  const Context& context_;
  Call::Ptr call_;
  const pool::Engine& engine_;
  const sheets::Sheet& sheet_;
  std::map<uint32_t, pool::LedgerRequest> completed_;
  ComingLoans coming_{context_.wallet};
  Result<> delay_;  // It is no fault of a row, which must not be left out for it.
  std::vector<uint32_t> marked_as_entered_;
  std::shared_ptr<const sheets::Lookalikes> lookalikes_;
  sheets::Row previous_;
  MaybeState previous_state_;
  std::map<notes::MemberId, Switched> switched_;
  std::map<uint32_t, std::string> problems_;
  std::map<uint32_t, std::string> alike_;
};

void check_each_row(Context& context, const Call::Ptr& call, const sheets::Sheet& sheet,
                    absl::AnyInvocable<Result<>(Objections)> done) {
  const auto checks = std::make_shared<Checks>(context, call, sheet);
  auto walk = [&context, call, checks, rows = checks->rows_of_concern(sheet.rows),
               done = std::move(done)]() mutable {
    imports_of(context).walk(
        call, Imports::rows_in(std::move(rows)), Imports::Pairs::by_halves,
        [checks](const WholeRow& half) {
          checks->check(half.row, half.state);
          return true;
        },
        [checks, done = std::move(done)]() mutable {
          return checks->finish().and_then(std::move(done));
        });
  };
  if (std::ranges::none_of(sheet.rows, is_a_switch) && !checks->names_payments_or_loans())
    return walk();
  // Another copy of the wallet may have switched the line or made the loan. If the ledger is out of
  // reach, a file with no resumption, terms, unknown payment or loan is taken all the same, since a
  // stop is urgent.
  context.fresh_books.await(call, std::move(walk));
}

}  // namespace

void check_against_wallet(Context& context, const Call::Ptr& call, const sheets::Sheet& sheet,
                          absl::AnyInvocable<Result<>(Objections)> done) {
  compare_with_requests(context, call, sheet.lookalikes,
                        [&context, call, &sheet, done = std::move(done)]() mutable {
                          check_each_row(context, call, sheet, std::move(done));
                          return Result<>();
                        });
}

}  // namespace pledger::service
