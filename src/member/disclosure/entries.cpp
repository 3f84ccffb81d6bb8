#include "disclosure/entries.h"

#include "contracts/pool/rules/details_json.h"

namespace pledger::disclosure {
namespace {

using namespace document;

Result<pool::Outcome> parse_outcome(const std::string& text) {
  for (uint8_t value = 0; value <= static_cast<uint8_t>(last_value(pool::Outcome{})); ++value) {
    if (text == to_string(pool::Outcome{value})) return pool::Outcome{value};
  }
  return fail("bad_document", "no request has this outcome");
}

constexpr std::array<std::string_view, 3> kPassings{"nothing", "newer-loans", "credits-too"};

Result<pool::Passing> parse_passing(const std::string& text) {
  const auto* found = std::find(kPassings.begin() + 1, kPassings.end(), text);
  if (found != kPassings.end()) return pool::Passing(found - kPassings.begin());
  return fail("bad_document", "no payback passes over that");
}

// What a wallet sets by itself, and the API leaves out. A proof covers it too.
void add_marks(Json& view, const pool::Details& details) {
  if (details.passing != pool::Passing::nothing)
    view["passes"] = kPassings.at(size_t(details.passing));
  if (details.is_asked_again) view["asked_again"] = true;
  if (!details.shares.empty()) view["shares"] = shares_json(details.shares);
  if (details.overtaken_by != 0) view["overtaken_by"] = details.overtaken_by;
}

}  // namespace

Json decision_json(const pool::Decision& decision, const notes::Registry& registry) {
  const pool::LedgerRequest& request = decision.request;
  Json fields{{"operation", to_string(request.operation)},
              {"ref", request.ref},
              {"round", request.round},
              {"amount", to_string(request.amount)},
              {"outcome", to_string(decision.outcome)}};
  if (request.to) fields["to"] = registry.members().at(*request.to).name;
  add_details(fields, request.details);
  return fields;
}

pool::Decision decision_in(Reader& in, const notes::Registry& registry) {
  pool::LedgerRequest request{.operation = in.parsed("operation", pool::parse_operation),
                              .ref = in.text("ref"),
                              .amount = in.parsed("amount", notes::parse_amount),
                              .round = static_cast<uint16_t>(in.integer("round", UINT16_MAX)),
                              .details = details_of_entry(in)};
  if (in.has("to")) request.to = member_in(in, "to", registry);
  return {std::move(request), in.parsed("outcome", parse_outcome)};
}

void add_details(Json& entry, ByteView details) {
  if (details.empty()) return;
  const pool::Details unpacked = pool::unpack_details(details).value();
  entry["details"] = details_json(unpacked);
  add_marks(entry["details"], unpacked);
}

Bytes details_of_entry(Reader& in) {
  Reader stated(in.object("details"), "bad_document");
  pool::Details unpacked = pool::details_in(stated);
  if (stated.has("passes")) unpacked.passing = stated.parsed("passes", parse_passing);
  unpacked.is_asked_again = stated.flag("asked_again");
  unpacked.shares = pool::shares_in(stated, "shares");
  if (stated.has("overtaken_by")) unpacked.overtaken_by = stated.integer("overtaken_by", INT64_MAX);
  const Bytes details = pack(unpacked);
  const Result<> is_sound = stated.check().and_then([&]() -> Result<> {
    // Both marks share their bits, so the ledger would vouch for only one.
    const bool has_both = unpacked.is_asked_again && unpacked.passing != pool::Passing::nothing;
    const std::optional<pool::Details> vouched = pool::unpack_details(details);
    if (!has_both && vouched && vouched->shares == unpacked.shares) return {};
    return fail("bad_document", "one is out of range");
  });
  return in.value_of("details", is_sound.map([&] { return Bytes(details); }));
}

void respell_old_details(Json& entry) {
  if (!entry.contains("details")) return;
  Json& details = entry["details"];
  const auto id = details.find("loan");
  if (id == details.end() || !id->is_string() || details.contains("passes")) return;
  const auto meant =
      pool::unpack_details(pack(pool::Details{.loan = pool::parse_place(id->get<std::string>())}));
  if (!meant || (meant->passing == pool::Passing::nothing && !meant->is_asked_again)) return;
  details.erase(id);
  if (meant->loan) details["loan"] = to_string(*meant->loan);
  add_marks(details, *meant);
}

void add_payment_id(Json& entry, ledger::Position position, std::optional<uint8_t> index) {
  if (index) entry["payment"] = to_string(pool::Place{position, *index});
}

std::optional<uint8_t> index_in(const Json& entry) {
  const auto id = entry.find("payment");
  if (id == entry.end() || !id->is_string()) return std::nullopt;
  const std::optional<pool::Place> place = pool::parse_place(id->get<std::string>());
  return place ? std::optional(place->index) : std::nullopt;
}

notes::MemberId member_in(Reader& in, const std::string& key, const notes::Registry& registry) {
  return in.parsed(key, [&](const std::string& name) -> Result<notes::MemberId> {
    if (const notes::Member* member = registry.find(name)) return member->id;
    return fail("bad_document", "no member has this name");
  });
}

}  // namespace pledger::disclosure
