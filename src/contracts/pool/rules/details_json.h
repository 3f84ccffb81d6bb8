// A request's details as the API, receipts and extracts write them.
#pragma once

#include "contracts/pool/rules/details.h"
#include "document/reader.h"

namespace pledger::pool {

// A percentage, such as "6.5".
std::string to_string(Rate rate);
std::string_view to_string(DayCount basis);

document::Json terms_json(const LineTerms& terms);
document::Json details_json(const Details& details);
// The reverse. A fault is left in `in`.
Details details_in(document::Reader& in);

// What a payback's whole sum is called, such as "wired" or "waived".
const char* name_of_sum(Cause cause);

// Only disclosures have these. The last share has no parts.
document::Json shares_json(std::span<const Share> shares);
std::vector<Share> shares_in(document::Reader& in, const std::string& name);

std::optional<Date> date_in(document::Reader& in, const std::string& name);
std::optional<notes::Amount> amount_in(document::Reader& in, const std::string& name);

}  // namespace pledger::pool
