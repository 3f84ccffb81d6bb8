#include "contracts/pool/api/import_checks.h"

#include <fmt/format.h>

#include "contracts/pool/wallet/line_rules.h"
#include "sheets/text.h"

namespace pledger::service {
namespace {

using MaybeState = std::optional<RequestState>;

class Checks {
 public:
  Checks(const pool::Engine& engine, const sheets::Sheet& sheet)
      : engine_(engine), marked_as_entered_(sheet.marked_as_entered) {}

  bool concern(const sheets::Row& row) const {
    return is_marked(row) || is_answer(row.request.operation);
  }

  void check(const sheets::Row& row, const MaybeState& state) {
    if (!bad_rows.empty() && bad_rows.back().number == row.number) return;
    std::string problem = problem_with(row, state);
    if (!problem.empty()) bad_rows.push_back({row.number, std::move(problem)});
  }

  std::vector<sheets::BadRow> bad_rows;

 private:
  bool is_marked(const sheets::Row& row) const {
    return std::ranges::binary_search(marked_as_entered_, row.number);
  }

  std::string problem_with(const sheets::Row& row, const MaybeState& state) const {
    if (!state && is_marked(row)) {
      return fmt::format(
          "the row is marked as entered, but this wallet has no {} with the reference {}. A "
          "spreadsheet may have changed it, as by dropping zeros: put it right, or clear the row's "
          "status and receipt if it is new",
          to_string(row.request.operation), sheets::quoted(row.request.ref));
    }
    if (!is_answer(row.request.operation)) return "";
    const Result<> fits = check_answer(engine_.book(), to_wallet(row.request));
    return fits ? "" : fits.error().message;
  }

  const pool::Engine& engine_;
  std::vector<uint32_t> marked_as_entered_;
};

}  // namespace

void check_against_wallet(Context& context, const sheets::Sheet& sheet,
                          Callback<Result<std::vector<sheets::BadRow>>> done) {
  const auto checks = std::make_shared<Checks>(engine_of(context), sheet);
  std::vector<sheets::Row> rows;
  std::ranges::copy_if(sheet.rows, std::back_inserter(rows),
                       std::bind_front(&Checks::concern, checks));
  imports_of(context).walk(
      Imports::rows_in(std::move(rows)),
      [checks](const sheets::Row& row, const MaybeState& state) {
        checks->check(row, state);
        return true;
      },
      [checks, done = std::move(done)](const Result<>& walked) mutable {
        done(walked.map([&] { return std::move(checks->bad_rows); }));
      });
}

}  // namespace pledger::service
