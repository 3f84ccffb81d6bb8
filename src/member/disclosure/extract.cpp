#include "disclosure/extract.h"

#include <fmt/format.h>

#include "base/attempt.h"
#include "base/parallel.h"
#include "disclosure/entries.h"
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

bool is_selected(const wallet::HistoryEntry& entry, const Selection& selection) {
  std::optional<notes::MemberId> counterparty;
  if (const auto* transfer = std::get_if<wallet::Transfer>(&entry.what)) {
    counterparty = transfer->from;
  } else if (const auto* own = std::get_if<wallet::Decision>(&entry.what)) {
    counterparty = own->request.to;
  } else {
    return false;
  }
  return !selection.counterparty || counterparty == selection.counterparty;
}

std::optional<Part> select(const Viewer& viewer, const wallet::KeptRow& row,
                           const Selection& selection) {
  const std::optional<Viewer::Opened> opened = viewer.open(row);
  if (!opened) return std::nullopt;
  const pool::Effects& effects = opened->effects;
  const auto is_other = [&](std::optional<notes::MemberId> member) {
    return selection.counterparty && member != selection.counterparty;
  };
  const pool::Indices all = payment_indices(viewer.pool()->registry(), viewer.id(), effects);
  pool::Excerpt excerpt{viewer.id()};
  size_t at = 0;
  for (const pool::Decision& decision : effects.decisions) {
    const std::optional<uint8_t> index = all[at++];
    if (decision.outcome != pool::Outcome::committed || is_other(decision.request.to)) continue;
    excerpt.decisions.push_back(decision);
    excerpt.indices.push_back(index);
  }
  for (const pool::Transfer& received : effects.received) {
    const std::optional<uint8_t> index = all[at++];
    if (is_other(received.from)) continue;
    excerpt.received.push_back(received);
    excerpt.indices.push_back(index);
  }
  if (excerpt.indices.empty()) return std::nullopt;
  excerpt.indices = unless_none(std::move(excerpt.indices));
  return Part{Located::of(row, viewer.pool()), std::move(excerpt), {}, opened->key};
}

Result<> prove_all(std::span<Part> parts, const OwnBooks& books, const std::stop_token& stop) {
  std::vector<Result<>> outcomes(parts.size(), fail("busy", "the wallet is stopping"));
  for_each_index(parts.size(), books.proving_threads, [&](size_t index) {
    if (stop.stop_requested()) return;
    Part& part = parts[index];
    outcomes[index] = attempt_to_answer([&] {
      return prove_receipt(books.prover, *part.found.pool, part.key, part.found.rows, part.excerpt)
          .map([&](const ledger::Proof& proof) { part.proof = proof; });
    });
  });
  for (const Result<>& outcome : outcomes) PLEDGER_TRY(outcome);
  return {};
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

Result<std::variant<Json, Excess>> make_extract(const Inquiry& inquiry, const OwnBooks& books,
                                                const Selection& selection) {
  const auto none = fail("not_found", "the party has no such entries");
  const auto viewer = Viewer::of(*inquiry.head, inquiry.own_key);
  if (!viewer) return none;
  std::vector<ledger::Position> positions;
  std::vector<uint64_t> times_ms;
  const wallet::HistoryQuery period{
      .from_time_ms = selection.from_ms,
      .until_time_ms = std::min(selection.until_ms, wallet::HistoryQuery::kNoEnd),
      .with_labels = wallet::kCommittedLabel};
  PLEDGER_TRY(each_entry(books.history, period, inquiry.head->header.end, [&](const auto& entry) {
    if (!is_selected(entry, selection)) return;
    if (!positions.empty() && positions.back() == entry.position) return;
    positions.push_back(entry.position);
    times_ms.push_back(entry.unix_time_ms);
  }));
  if (positions.size() > kMaxExtractTransactions) return Excess::of(times_ms);

  std::vector<std::optional<wallet::KeptRow>> stored;
  for (const ledger::Position position : positions) {
    PLEDGER_TRY(wallet::KeptRow::load(*books.storage, position, viewer->id()).map([&](auto row) {
      stored.push_back(std::move(row));
    }));
  }
  const auto rows = complete_own_rows(inquiry, positions, std::move(stored));
  PLEDGER_TRY(rows);
  std::vector<Part> parts;
  std::vector<wallet::KeptRow> shown;
  for (const wallet::KeptRow& row : *rows) {
    std::optional<Part> part = select(*viewer, row, selection);
    if (!part) continue;
    parts.push_back(std::move(*part));
    shown.push_back(row);
  }
  if (parts.empty()) return none;
  PLEDGER_TRY(prove_all(parts, books, inquiry.reader.stop_token()));
  return std::variant<Json, Excess>(
      std::in_place_type<Json>,
      WithRows{document_of(parts), proofs_of(*inquiry.head, shown)}.joined());
}

Result<> check_extract(const Locate& locate, const proof::Verifier& verifier,
                       const Json& document) {
  const Error untrue{"false_receipt", "the ledger does not hold what this extract says"};
  if (!document.is_object()) return fail("bad_document", document::kPlainObjectExpected);
  const auto found = read_positions(document).and_then(locate);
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
