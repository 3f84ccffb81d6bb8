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

Result<Place> parse_id(const std::string& text) {
  const std::optional<Place> place = parse_place(respell_id(text));
  if (place && can_be_packed({.loan = place})) return *place;
  return fail("bad_request", "write an id such as P1042-0");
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
  if (details.loan) view["loan"] = to_string(*details.loan);
  if (details.payback) view["payback"] = to_string(*details.payback);
  if (details.interest.cents != 0) view["interest"] = to_string(details.interest);
  if (details.fees.cents != 0) view["fees"] = to_string(details.fees);
  if (details.wired.cents != 0) view["wired"] = to_string(details.wired);
  return view;
}

Details details_in(document::Reader& in) {
  return {.due = date_in(in, "due"),
          .value_date = date_in(in, "value_date"),
          .loan = optional_in(in, "loan", parse_id),
          .payback = optional_in(in, "payback", parse_id),
          .interest = optional_in(in, "interest", parse_charge).value_or(notes::Amount{}),
          .fees = optional_in(in, "fees", parse_charge).value_or(notes::Amount{}),
          .terms = in.has("rate") ? std::optional(line_terms_in(in)) : std::nullopt};
}

std::optional<Date> date_in(document::Reader& in, const std::string& name) {
  return optional_in(in, name, parse_date);
}

std::optional<notes::Amount> amount_in(document::Reader& in, const std::string& name) {
  return optional_in(in, name, notes::parse_amount);
}

}  // namespace pledger::pool
