#include "sheets/contradictions.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

using pool::Operation;

constexpr std::string_view kDrawHasNoParty =
    "would be dropped, since a draw or repayment is always this party's own. To give a borrower a "
    "limit write grant, and to have a bank pay a draw out write draw-and-pay. If the name is only "
    "a remark, delete that column";
constexpr std::string_view kOtherParty = "is another member than the row's counterparty";
constexpr std::string_view kOtherOperation =
    "is another operation than the row would be entered as";

// Reports fill an unused cell with a dash.
bool is_unused(std::string_view cell) {
  static const RE2 kNothing("[-–—]*|n/a");
  return RE2::FullMatch(fold(cell), kNothing);
}

}  // namespace

Contradictions::Contradictions(const Layout& layout, const ReadOptions& options)
    : layout_(layout), options_(options), words_(layout.mapping) {
  static const RE2 kParty(
      "(?:counterparty|to|member|borrower|obligor|exporter|customer|client|debtor|company|party|"
      "beneficiary|payee|kunde|kreditnehmer|emprunteur|cliente|prestatario)(?:name|id|no|code)?");
  static const RE2 kOperation("operation|action|.*type");
  for (const std::string& key : layout.keys) {
    kinds_.push_back(RE2::FullMatch(key, kParty)       ? Kind::party
                     : RE2::FullMatch(key, kOperation) ? Kind::operation
                                                       : Kind::other);
  }
}

std::string Contradictions::objection_to(const Record& record, const Line& line) const {
  const std::optional<Verb> verb = words_.find(line.operation);
  if (!verb) return "";
  const bool is_own = !pool::has_counterparty(verb->operation);
  if (is_own && !is_unused(line.counterparty) && named_in(line.counterparty) != Named::self) {
    return fmt::format("the name {} {}", in_quotes(line.counterparty), kDrawHasNoParty);
  }
  const std::string counterparty = fold(line.counterparty);
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const std::string& cell = record.cells[column];
    if (cell.empty() || !layout_.ignores(column)) continue;
    const Kind kind = column < kinds_.size() ? kinds_[column] : Kind::other;
    std::string_view why;
    if (names_another_party(cell, kind, *verb, counterparty)) {
      why = is_own ? kDrawHasNoParty : kOtherParty;
    }
    if (names_another_operation(cell, kind, *verb)) why = kOtherOperation;
    if (!why.empty()) {
      return fmt::format("{} in column {} {}", in_quotes(cell), layout_.name_of(column), why);
    }
  }
  return "";
}

Named Contradictions::named_in(std::string_view cell) const {
  return options_.members ? options_.members->look_up(cell) : Named::nobody;
}

// An exporter's customers are its buyers, and its reports may well name its bank. A bank's
// customers are its borrowers, however their names are spelled.
bool Contradictions::names_another_party(std::string_view cell, Kind kind, Verb verb,
                                         std::string_view folded_counterparty) const {
  const bool is_banks_own =
      options_.members && options_.members->is_bank && !pool::has_counterparty(verb.operation);
  if (kind != Kind::party) return is_banks_own && named_in(cell) == Named::another;
  if (is_banks_own) return !is_unused(cell) && named_in(cell) != Named::self;
  return named_in(cell) == Named::another && fold(cell) != folded_counterparty;
}

// Words such as "accept" and "release" have other uses, so they count only under such a heading.
bool Contradictions::names_another_operation(std::string_view cell, Kind kind, Verb verb) const {
  const std::optional<Verb> other = words_.find(cell);
  if (!other || other == verb || (verb.draws_first && other == Verb{Operation::draw})) return false;
  return kind == Kind::operation || other->draws_first || other->operation <= Operation::grant;
}

}  // namespace pledger::sheets
