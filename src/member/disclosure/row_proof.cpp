#include "disclosure/row_proof.h"

namespace pledger::disclosure {

std::optional<RowProof> RowProof::of(const wallet::KeptRow& row) {
  if (!row.rooted || !is_possible_for(row.scan)) return std::nullopt;
  return RowProof{row.seal, row.scan, *row.rooted};
}

// The reader has every record that the maker had, so any seals that it lacks are empty, and have
// the root of its head.
std::vector<ledger::SealNumber> RowProof::seals(ledger::SealNumber head) const {
  if (seal == 0 || seal > head || rooted.seal < seal) return {};
  return {seal, std::min(rooted.seal, head)};
}

std::optional<uint64_t> RowProof::time_at(ledger::Position position, const Headers& headers,
                                          ledger::SealNumber head) const {
  const std::vector<ledger::SealNumber> needed = seals(head);
  const std::optional<ledger::TreePath> path = rooted.leaf.first_path();
  if (needed.empty() || !path) return std::nullopt;
  const ledger::SealHeader& own = headers.at(seal);
  const ledger::Position first = seal == 1 ? 0 : headers.at(seal - 1).end;
  const bool holds =
      rooted.leaf.position == position && first <= position && position < own.end &&
      scan.format == own.format && is_possible_for(scan) &&
      ledger::root_from_path(scan.leaf, position, *path) == headers.at(needed.back()).root;
  return holds ? std::optional(own.unix_time_ms) : std::nullopt;
}

Result<WithRows> WithRows::split(document::Json document) {
  const auto format = document.find("format");
  if (format == document.end() || !format->is_string() ||
      !format->get_ref<std::string&>().ends_with("/2"))
    return WithRows{std::move(document)};
  format->get_ref<std::string&>().back() = '1';
  auto rows = document::read_object({{"rows", document["rows"]}}, [](document::Reader& in) {
    return in.items("rows", [](const document::Json& item) {
      return document::read_object({{"row", item}},
                                   [](document::Reader& one) { return one.hex<RowProof>("row"); });
    });
  });
  PLEDGER_TRY(rows);
  if (rows->empty()) return fail("bad_document", "`rows` must not be empty");
  document.erase("rows");
  return WithRows{std::move(document), std::move(*rows)};
}

document::Json WithRows::joined() && {
  if (!rows.empty()) document["format"].get_ref<std::string&>().back() = '2';
  for (const RowProof& row : rows) document["rows"].push_back(document::hex_of(row));
  return std::move(document);
}

}  // namespace pledger::disclosure
