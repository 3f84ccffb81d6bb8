#include "contracts/pool/api/loan_list.h"

#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/rules/details_json.h"
#include "sheets/csv.h"
#include "sheets/damage.h"

namespace pledger::service {
namespace {

struct LoanField {
  enum Kind : uint8_t { plain, users_text, number, rare };  // JSON has no null for a rare one.

  std::string_view name;
  std::string value;  // Empty for a null.
  Kind kind = plain;
};

auto loan_fields(const ShownLoan& shown, const std::string& member) {
  const auto& [loan, now, written_off] = shown;
  const auto& terms = loan.terms;
  const bool has_write_off = written_off > notes::Amount{};
  const bool is_written_off = has_write_off && written_off == now.outstanding;
  const auto if_any = [](auto sum) { return sum == decltype(sum){} ? "" : to_string(sum); };
  return std::to_array<LoanField>(
      {{"id", to_string(loan.id)},
       {"ref", loan.ref, LoanField::users_text},
       {"member", member, LoanField::users_text},
       {"on", to_string(now.day)},
       {"status", std::string(is_written_off ? "written_off" : to_string(now.status))},
       {"principal", to_string(now.principal)},
       {"repaid", to_string(now.repaid - now.principal_waived)},
       {"outstanding", to_string(now.outstanding)},
       {"value_date", to_string(loan.value_date)},
       {"due", now.due ? to_string(*now.due) : ""},
       {"days_overdue", std::to_string(now.days_overdue), LoanField::number},
       {"rate", terms ? to_string(now.rate) : ""},
       {"basis", std::string(terms ? to_string(terms->basis) : "")},
       {"late_margin", terms ? to_string(terms->late_margin) : ""},
       {"interest", to_string(now.interest)},
       {"interest_paid", to_string(now.interest_paid - now.interest_waived)},
       {"fee", to_string(now.fee)},
       {"fee_paid", to_string(now.fee_paid - now.fee_waived)},
       {"owed", to_string(now.owed())},
       {"beyond_terms", to_string(now.beyond_terms())},
       {"written_off", if_any(written_off), LoanField::rare},
       {"principal_waived", if_any(now.principal_waived), LoanField::rare},
       {"interest_waived", if_any(now.interest_waived - now.interest_lapsed()), LoanField::rare},
       {"fee_waived", if_any(now.fee_waived - now.fee_lapsed()), LoanField::rare}});
}

std::string as_object(std::span<const LoanField> fields) {
  std::string text;
  for (const auto& [name, value, kind] : fields) {
    if (kind == LoanField::rare && value.empty()) continue;
    text.append(text.empty() ? "{\"" : ",\"").append(name).append("\":");
    if (value.empty()) {
      text += "null";
    } else if (kind == LoanField::plain || kind == LoanField::rare) {
      text.append("\"").append(value).append("\"");
    } else {
      text += kind == LoanField::number ? value : to_text(value);
    }
  }
  return text + '}';
}

std::string as_record(std::span<const LoanField> fields, auto cell_of) {
  std::vector<std::string> cells(fields.size());
  std::ranges::transform(fields, cells.begin(), cell_of);
  std::string text;
  sheets::append_record(text, cells);
  return text;
}

}  // namespace

std::optional<ShownLoan> ShownLoan::of(const pool::Loan& loan, const pool::Viewpoint& viewpoint) {
  const std::optional<pool::LoanStanding> standing = standing_of(loan, viewpoint);
  if (!standing) return std::nullopt;
  return ShownLoan{loan, *standing, impairment_of(loan, viewpoint, *standing).written_off};
}

nlohmann::json loan_json(const ShownLoan& shown, const std::string& member) {
  return nlohmann::json::parse(as_object(loan_fields(shown, member)));
}

LoanList::LoanList(Call::Ptr call, bool is_csv)
    : download_(is_csv ? csv_download(std::move(call), "loans.csv")
                       : Download(std::move(call), {{"Content-Type", "application/json"}})),
      is_csv_(is_csv) {
  const auto heading = [](const LoanField& field) {
    std::string words(field.name);
    std::ranges::replace(words, '_', ' ');
    return words;
  };
  const pool::Loan none{};
  download_.add(is_csv ? as_record(loan_fields({none, {}, {}}, ""), heading) : R"({"loans":[)");
}

void LoanList::add(const ShownLoan& shown, const std::string& member) {
  if (is_csv_ && member != named_.first) named_ = {member, sheets::as_text_cell(member)};
  const auto cell = [this](const LoanField& field) {
    if (field.name == "member") return named_.second;
    return field.kind == LoanField::users_text ? sheets::as_text_cell(field.value) : field.value;
  };
  const auto fields = loan_fields(shown, member);
  if (!is_csv_) download_.add(size_ == 0 ? "\n" : ",\n");
  download_.add(is_csv_ ? as_record(fields, cell) : as_object(fields));
  ++size_;
}

void LoanList::finish(const nlohmann::json& rest) {
  if (!is_csv_) download_.add((rest.empty() ? "]" : "],") + to_text(rest).substr(1) + "\n");
  download_.finish();
}

}  // namespace pledger::service
