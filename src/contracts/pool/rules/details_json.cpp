#include "contracts/pool/rules/details_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace pledger::pool {
namespace {

constexpr uint32_t kOnePercent = Rate::kWhole / 100;

Result<Rate> parse_rate(std::string_view text) {
  if (text.ends_with('%')) text.remove_suffix(1);
  const size_t point = text.find('.');
  const std::string_view decimals = point == text.npos ? "0" : text.substr(point + 1);
  const std::string digits = fmt::format("{}{:0<4}", text.substr(0, point), decimals);
  Rate rate;
  if (digits.size() > 4 && !decimals.empty() && decimals.size() <= 4 &&
      std::ranges::all_of(digits, absl::ascii_isdigit) &&
      absl::SimpleAtoi(digits, &rate.millionths) && rate.millionths <= Rate::kWhole) {
    return rate;
  }
  return fail("bad_request", "write a percentage up to 100 with at most four decimals, like 6.5");
}

Result<DayCount> parse_day_count(const std::string& text) {
  const std::string name =
      absl::StrReplaceAll(absl::AsciiStrToLower(text), {{"actual", "act"}, {" fixed", "f"}});
  for (const DayCount basis : {DayCount::act_360, DayCount::act_365_fixed}) {
    if (name == to_string(basis)) return basis;
  }
  return fail("bad_request", "the day count is act/360 or act/365f");
}

// All later code takes it for granted that a request's details unpack.
bool can_be_packed(const Details& details) { return unpack_details(pack(details)) == details; }

// The fields differ in their range, since a loan's index shares its byte with two marks.
Result<Place> parse_id_for(std::optional<Place> Details::* field, const std::string& text) {
  Details details;
  const std::optional<Place>& place = details.*field = parse_place(respell_id(text));
  if (place && can_be_packed(details)) return *place;
  return fail("bad_request", "write an id such as P1042-0");
}
Result<Place> parse_id(const std::string& text) { return parse_id_for(&Details::loan, text); }
Result<Place> parse_payback(const std::string& text) {
  return parse_id_for(&Details::payback, text);
}

Result<notes::Amount> parse_charge(const std::string& text) {
  Result<notes::Amount> charge = notes::parse_amount(text);
  if (!charge || can_be_packed({.fees = *charge})) return charge;
  return fail("bad_request", "interest or fees can be at most " + to_string(kMaxCharge));
}

auto optional_in(document::Reader& in, const std::string& name, auto parse) {
  const std::optional<std::string> text = in.optional_text(name);
  return text ? std::optional(in.value_of(name, parse(*text))) : std::nullopt;
}

struct CauseNames {
  std::string_view cause;
  const char* sum;
};
constexpr std::array<CauseNames, kCauses.size()> kCauseNames{
    {{"wire", "wired"},
     {"credit", "from_credit"},
     {"wired_back", "wired_back"},
     {"waiver", "waived"},
     {"interest_waiver", "waived_interest"},
     {"fee_waiver", "waived_fees"}}};

Result<Cause> parse_cause(const std::string& text) {
  const auto* found = std::ranges::find(kCauseNames, text, &CauseNames::cause);
  if (found != kCauseNames.end()) return Cause(found - kCauseNames.begin());
  return fail("bad_request", "no payback has this cause");
}

Result<bool> name_loans(const std::vector<std::string>& ids, Details& details) {
  if (details.loan) return fail("bad_request", "give it or `loan`, not both");
  if (ids.empty() || ids.size() > kMostNamedLoans)
    return fail("bad_request", fmt::format("name from 1 to {} loans", kMostNamedLoans));
  for (const std::string& text : ids) {
    const Result<Place> id = parse_id(text);
    PLEDGER_TRY(id);
    if (details.names(*id)) return fail("bad_request", to_string(*id) + " is named twice");
    details.loan ? details.more_loans.push_back(*id) : void(details.loan = *id);
  }
  return true;
}

notes::Amount charge_in(document::Reader& in, const std::string& name) {
  return optional_in(in, name, parse_charge).value_or(notes::Amount{});
}

LineTerms line_terms_in(document::Reader& in) {
  LineTerms terms{.rate = in.parsed("rate", parse_rate),
                  .basis = optional_in(in, "basis", parse_day_count).value_or(DayCount::act_360),
                  .late_margin = optional_in(in, "late_margin", parse_rate).value_or(Rate{}),
                  .fee = optional_in(in, "fee", parse_rate).value_or(Rate{}),
                  .expiry = date_in(in, "expiry"),
                  .offset = optional_in(in, "utc_offset", parse_utc_offset).value_or(UtcOffset{})};
  if (in.has("tenor")) terms.tenor_days = in.integer("tenor", kLastDate.days);
  return terms;
}

}  // namespace

std::string to_string(Rate rate) {
  std::string text =
      fmt::format("{}.{:04}", rate.millionths / kOnePercent, rate.millionths % kOnePercent);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

std::string_view to_string(DayCount basis) {
  return basis == DayCount::act_360 ? "act/360" : "act/365f";
}

document::Json terms_json(const LineTerms& terms) {
  document::Json view{{"rate", to_string(terms.rate)},
                      {"basis", to_string(terms.basis)},
                      {"late_margin", to_string(terms.late_margin)},
                      {"fee", to_string(terms.fee)},
                      {"utc_offset", to_string(terms.offset)}};
  if (terms.tenor_days) view["tenor"] = *terms.tenor_days;
  if (terms.expiry) view["expiry"] = to_string(*terms.expiry);
  return view;
}

document::Json details_json(const Details& details) {
  document::Json view = details.terms ? terms_json(*details.terms) : document::Json::object();
  if (details.due) view["due"] = to_string(*details.due);
  if (details.value_date) view["value_date"] = to_string(*details.value_date);
  if (!details.more_loans.empty()) {
    for (const Place& id : details.named_loans()) view["loans"].push_back(to_string(id));
  } else if (details.loan) {
    view["loan"] = to_string(*details.loan);
  }
  if (details.payback) view["payback"] = to_string(*details.payback);
  if (details.interest.cents != 0) view["interest"] = to_string(details.interest);
  if (details.fees.cents != 0) view["fees"] = to_string(details.fees);
  if (details.surplus.cents != 0) view["surplus"] = to_string(details.surplus);
  if (details.holds_surplus) view["hold_surplus"] = true;
  if (details.new_rate) view["new_rate"] = to_string(*details.new_rate);
  if (details.is_opening) view["opening"] = true;
  if (details.wired.cents != 0) {
    view[name_of_sum(details.cause)] = to_string(details.wired);
  } else if (details.cause != Cause::wire) {
    view["cause"] = kCauseNames.at(size_t(details.cause)).cause;
  }
  return view;
}

Details details_in(document::Reader& in) {
  Details details{.due = date_in(in, "due"),
                  .value_date = date_in(in, "value_date"),
                  .loan = optional_in(in, "loan", parse_id),
                  .payback = optional_in(in, "payback", parse_payback),
                  .interest = charge_in(in, "interest"),
                  .fees = charge_in(in, "fees"),
                  .terms = in.has("rate") ? std::optional(line_terms_in(in)) : std::nullopt,
                  .cause = optional_in(in, "cause", parse_cause).value_or(Cause::wire),
                  .holds_surplus = in.flag("hold_surplus"),
                  .surplus = charge_in(in, "surplus"),
                  .new_rate = optional_in(in, "new_rate", parse_rate),
                  .is_opening = in.flag("opening")};
  if (const auto ids = in.optional_texts("loans")) in.value_of("loans", name_loans(*ids, details));
  return details;
}

const char* name_of_sum(Cause cause) { return kCauseNames.at(size_t(cause)).sum; }

document::Json shares_json(std::span<const Share> shares) {
  document::Json all = document::Json::array();
  for (const auto& [loan, paid] : shares) {
    all.push_back({{"loan", to_string(loan)}});
    if (all.size() == shares.size()) break;
    all.back().update({{"fees", to_string(paid.fees)},
                       {"interest", to_string(paid.interest)},
                       {"principal", to_string(paid.principal)}});
  }
  return all;
}

std::vector<Share> shares_in(document::Reader& in, const std::string& name) {
  if (!in.has(name)) return {};
  return in.items(name, [](const document::Json& item) {
    document::Reader one(item);
    const Share share{
        one.parsed("loan", parse_id),
        {charge_in(one, "fees"), charge_in(one, "interest"), charge_in(one, "principal")}};
    return one.check().map([&] { return share; });
  });
}

std::optional<Date> date_in(document::Reader& in, const std::string& name) {
  return optional_in(in, name, parse_date);
}

std::optional<notes::Amount> amount_in(document::Reader& in, const std::string& name) {
  return optional_in(in, name, notes::parse_amount);
}

}  // namespace pledger::pool
