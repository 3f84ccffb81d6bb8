#include "contracts/pool/files/contradictions.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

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

bool is_unused(std::string_view cell) { return is_a_filler(fold(cell)); }

}  // namespace

std::string objection_to_own(std::string_view counterparty, const std::optional<Members>& members) {
  if (counterparty.empty() || is_unused(counterparty)) return "";
  if (members && members->look_up(counterparty) == Named::self) return "";
  return fmt::format("the name {} {}", in_quotes(counterparty), kDrawHasNoParty);
}

Contradictions::Contradictions(const Layout& layout, const std::optional<Members>& members)
    : layout_(layout), members_(members), words_(*layout.form, layout.mapping) {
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
  // An export's own word can only be confirmed to mean a routine operation.
  const Verb* verb = words_.find(line.operation);
  const Order order = verb != nullptr ? order_of(*verb) : Order{Operation::draw};
  const bool is_own = !pool::has_counterparty(order.operation);
  const std::string counterparty = fold(line.texts.at(kCounterparty));
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const std::string& cell = record.cells[column];
    if (cell.empty() || !layout_.ignores(column)) continue;
    const Kind kind = column < kinds_.size() ? kinds_[column] : Kind::other;
    std::string_view why;
    if (names_another_party(cell, kind, order, counterparty)) {
      why = is_own ? kDrawHasNoParty : kOtherParty;
    }
    if (verb != nullptr && names_another_operation(cell, kind, order)) why = kOtherOperation;
    if (!why.empty()) {
      return fmt::format("{} in column {} {}", in_quotes(cell), layout_.name_of(column), why);
    }
  }
  return "";
}

Named Contradictions::named_in(std::string_view cell) const {
  return members_ ? members_->look_up(cell) : Named::nobody;
}

// An exporter's customers are its buyers, and its reports may well name its bank. A bank's
// customers are its borrowers, however their names are spelled.
bool Contradictions::names_another_party(std::string_view cell, Kind kind, Order verb,
                                         std::string_view folded_counterparty) const {
  const bool is_banks_own =
      members_ && members_->is_bank && !pool::has_counterparty(verb.operation);
  if (kind != Kind::party) return is_banks_own && named_in(cell) == Named::another;
  if (is_banks_own) return !is_unused(cell) && named_in(cell) != Named::self;
  return named_in(cell) == Named::another && fold(cell) != folded_counterparty;
}

// Words such as "accept" and "release" have other uses, so they count only under such a heading.
bool Contradictions::names_another_operation(std::string_view cell, Kind kind, Order verb) const {
  const Verb* word = words_.find(cell);
  if (word == nullptr) return false;
  const Order other = order_of(*word);
  if (other == verb || (verb.draws_first && other == Order{Operation::draw})) return false;
  return kind == Kind::operation || other.draws_first || other.operation <= Operation::grant;
}

}  // namespace pledger::sheets
