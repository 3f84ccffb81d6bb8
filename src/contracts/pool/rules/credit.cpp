#include "contracts/pool/rules/credit.h"

#include <fmt/format.h>

namespace pledger::pool {
namespace {

std::string_view words_of(CreditKind kind) {
  return kind == CreditKind::interest ? "INTEREST CREDIT " : "FEE CREDIT ";
}

std::optional<std::pair<CreditKind, Place>> parse_credit(std::string_view ref) {
  for (const CreditKind kind : {CreditKind::interest, CreditKind::fee}) {
    if (!ref.starts_with(words_of(kind))) continue;
    const std::string_view rest = ref.substr(words_of(kind).size());
    const size_t end = rest.find(" #");
    const std::optional<Place> loan = parse_place(rest.substr(0, end));
    if (loan && end != std::string_view::npos) return std::pair(kind, *loan);
  }
  return std::nullopt;
}

}  // namespace

std::string ref_of_credit(CreditKind kind, const Place& loan, unsigned attempt) {
  return fmt::format("{}{} #{}", words_of(kind), to_string(loan), attempt);
}

std::optional<CreditKind> credit_spent_by(std::string_view ref, ByteView details) {
  const auto named = parse_credit(ref);
  if (!named || unpack_details(details) != Details{.loan = named->second}) return std::nullopt;
  return named->first;
}

bool is_ref_of_credit(std::string_view ref) { return parse_credit(ref).has_value(); }

}  // namespace pledger::pool
