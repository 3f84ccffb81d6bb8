#include "disclosure/extract.h"

#include <fmt/format.h>

#include "contracts/pool/wallet/state_of.h"
#include "disclosure/entries.h"
#include "disclosure/locate.h"
#include "document/times.h"

namespace pledger::disclosure {
namespace {

using namespace document;

constexpr const char* kExtractKind = "extract";
// One that gives the ids of its payments to banks.
constexpr const char* kExtractWithIdsKind = "extract-with-ids";

// One transaction of an extract.
struct Part {
  Located found;
  pool::Excerpt excerpt;
  ledger::Proof proof{};
  notes::ViewingKey key{};  // For its maker: the member's key of that time.
};

Json part_json(const Part& part) {
  const notes::Registry& registry = part.found.pool->registry();
  Json view{{"position", part.found.position},
            {"time", format_time(part.found.unix_time_ms)},
            {"requests", Json::array()},
            {"received", Json::array()},
            {"proof", to_hex(part.proof)}};
  for (const pool::Decision& decision : part.excerpt.decisions) {
    view["requests"].push_back(decision_json(decision, registry));
  }
  for (const pool::Transfer& received : part.excerpt.received) {
    view["received"].push_back({{"from", registry.members().at(received.from).name},
                                {"operation", to_string(received.operation)},
                                {"amount", to_string(received.amount)},
                                {"ref", received.ref}});
    add_details(view["received"].back(), received.details);
  }
  auto index = part.excerpt.indices.begin();
  for (const char* side : {"requests", "received"}) {
    for (Json& entry : view[side]) {
      if (index != part.excerpt.indices.end()) add_payment_id(entry, part.found.position, *index++);
    }
  }
  return view;
}

pool::Indices unless_none(pool::Indices indices) {
  const auto is_stated = [](std::optional<uint8_t> index) { return index.has_value(); };
  return std::ranges::any_of(indices, is_stated) ? std::move(indices) : pool::Indices();
}

Json document_of(std::span<const Part> parts) {
  const pool::State& pool = *parts.back().found.pool;
  Json transactions = Json::array();
  for (const Part& part : parts) transactions.push_back(part_json(part));
  const bool has_ids =
      std::ranges::any_of(parts, [](const Part& part) { return !part.excerpt.indices.empty(); });
  return new_document(has_ids ? kExtractWithIdsKind : kExtractKind,
                      {{"ledger", to_hex(pool.scope().ledger)},
                       {"member", pool.registry().members().at(parts.back().excerpt.member).name},
                       {"transactions", std::move(transactions)}});
}

std::optional<Part> select(const wallet::SealView& seal, const wallet::Finding& finding,
                           const Selection& selection) {
  const notes::ViewingKey& key = *finding.key;
  const notes::MemberId self = seal.registry().find(address_of(key))->id;
  const pool::State::Ptr& state = pool::state_of(seal);
  std::optional<pool::Effects> effects = read_effects(seal, finding);
  if (!effects) return std::nullopt;
  const auto is_other = [&](std::optional<notes::MemberId> member) {
    return selection.counterparty && member != selection.counterparty;
  };
  const pool::Indices all = payment_indices(seal.registry(), self, *effects);
  pool::Excerpt excerpt{self};
  size_t at = 0;
  for (const pool::Decision& decision : effects->decisions) {
    const std::optional<uint8_t> index = all[at++];
    if (decision.outcome != pool::Outcome::committed || is_other(decision.request.to)) continue;
    excerpt.decisions.push_back(decision);
    excerpt.indices.push_back(index);
  }
  for (const pool::Transfer& received : effects->received) {
    const std::optional<uint8_t> index = all[at++];
    if (is_other(received.from)) continue;
    excerpt.received.push_back(received);
    excerpt.indices.push_back(index);
  }
  if (excerpt.indices.empty()) return std::nullopt;
  excerpt.indices = unless_none(std::move(excerpt.indices));
  return Part{{finding.position, {*finding.scan, *finding.detail}, seal.header.unix_time_ms, state},
              std::move(excerpt),
              {},
              key};
}

Result<Part> read_part(const Json& stated, Located found, notes::MemberId member) {
  const notes::Registry& registry = found.pool->registry();
  pool::Indices indices;
  const auto read_decision = [&](const Json& item) {
    indices.push_back(index_in(item));
    return read_object(item, [&](Reader& in) { return decision_in(in, registry); });
  };
  const auto read_received = [&](const Json& item) {
    indices.push_back(index_in(item));
    return read_object(item, [&](Reader& in) {
      return pool::Transfer{
          member_in(in, "from", registry), in.parsed("operation", pool::parse_operation),
          in.parsed("amount", notes::parse_amount), in.text("ref"), details_of_entry(in)};
    });
  };
  return read_object(stated, [&](Reader& in) {
    return Part{found,
                {member, in.items("requests", read_decision), in.items("received", read_received),
                 unless_none(indices)},
                in.hex<ledger::Proof>("proof")};
  });
}

Result<std::vector<ledger::Position>> read_positions(const Json& document) {
  const char* kind = check_kind(document, kExtractWithIdsKind) ? kExtractWithIdsKind : kExtractKind;
  auto positions = read_document(document, kind, [](Reader& in) {
    return in.items("transactions", [](const Json& item) {
      return read_object(item,
                         [](Reader& part) -> ledger::Position { return part.integer("position"); });
    });
  });
  PLEDGER_TRY(positions);
  if (positions->empty() || positions->size() > kMaxExtractTransactions ||
      std::ranges::adjacent_find(*positions, std::greater_equal()) != positions->end()) {
    return fail("bad_document", "an extract has 1 to 200 transactions, each once and in order");
  }
  return positions;
}

}  // namespace

Excess Excess::of(std::span<const uint64_t> times_ms) {
  Excess excess{times_ms.size()};
  while (times_ms.size() > kMaxExtractTransactions) {
    const uint64_t cut_ms = times_ms[kMaxExtractTransactions];
    if (cut_ms == times_ms.front()) return {excess.transactions};
    excess.cuts_ms.push_back(cut_ms);
    times_ms = {std::ranges::lower_bound(times_ms, cut_ms), times_ms.end()};
  }
  return excess;
}

Error Excess::error() const {
  constexpr size_t kMostNamed = 20;
  std::string message =
      fmt::format("the extract would have {} transactions, and one holds {}: ", transactions,
                  kMaxExtractTransactions);
  if (cuts_ms.empty()) {
    return {"too_large",
            message + "too many share one time, so ask for one counterparty at a time"};
  }
  message += fmt::format(
      "ask for it in {} parts, with each of these as the `until` of one part and the `from` of the "
      "next:",
      cuts_ms.size() + 1);
  for (const uint64_t cut_ms : std::span(cuts_ms).first(std::min(kMostNamed, cuts_ms.size()))) {
    message += " " + format_time(cut_ms);
  }
  return {"too_large", cuts_ms.size() > kMostNamed ? message + " and so on" : message};
}

Result<std::variant<Json, Excess>> make_extract(LedgerReader& reader, const proof::Prover& prover,
                                                const notes::ViewingKey& key,
                                                const Selection& selection) {
  std::vector<Part> parts;
  std::vector<uint64_t> times_ms;
  const auto take = [&](const wallet::SharedSeal& seal, std::span<const wallet::Finding> findings) {
    const uint64_t time_ms = seal->header.unix_time_ms;
    if (time_ms < selection.from_ms || time_ms >= selection.until_ms) return;
    for (const wallet::Finding& finding : findings) {
      auto part = select(*seal, finding, selection);
      if (!part) continue;
      times_ms.push_back(time_ms);
      if (parts.size() < kMaxExtractTransactions) parts.push_back(std::move(*part));
    }
  };
  PLEDGER_TRY(reader.read(key, take));
  if (parts.empty()) return fail("not_found", "the party has no such entries");
  if (times_ms.size() > kMaxExtractTransactions) return Excess::of(times_ms);
  for (Part& part : parts) {
    if (reader.stop_token().stop_requested()) return fail("busy", "the wallet is stopping");
    const auto proof =
        prove_receipt(prover, *part.found.pool, part.key, part.found.rows, part.excerpt);
    PLEDGER_TRY(proof);
    part.proof = *proof;
  }
  return std::variant<Json, Excess>(std::in_place_type<Json>, document_of(parts));
}

Result<> check_extract(LedgerReader& reader, const proof::Verifier& verifier,
                       const Json& document) {
  const Error untrue{"false_receipt", "the ledger does not hold what this extract says"};
  if (!document.is_object()) return fail("bad_document", document::kPlainObjectExpected);
  const auto found = read_positions(document).and_then(
      [&](const auto& positions) { return locate_all(reader, nobodys_key(), positions); });
  PLEDGER_TRY(found);
  const auto member = read_object(document, [&](Reader& in) {
    return member_in(in, "member", found->back().pool->registry());
  });
  PLEDGER_TRY(member);
  std::vector<Part> parts;
  Json respelt = document;
  for (const Located& located : *found) {
    Json& stated = respelt["transactions"][parts.size()];
    for (const char* side : {"requests", "received"}) {
      if (stated.contains(side)) std::ranges::for_each(stated[side], respell_old_details);
    }
    auto part = read_part(stated, located, *member);
    PLEDGER_TRY(part);
    if (!verify_receipt(verifier, *located.pool, part->found.rows, part->excerpt, part->proof)) {
      return fail(untrue);
    }
    parts.push_back(std::move(*part));
  }
  // The comparison covers what the proofs do not: the ledger, the times, and anything added.
  if (respelt != document_of(parts)) return fail(untrue);
  return {};
}

}  // namespace pledger::disclosure
