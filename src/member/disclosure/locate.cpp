#include "disclosure/locate.h"

#include "contracts/pool/wallet/state_of.h"
#include "wallet/sync/chain.h"

namespace pledger::disclosure {
namespace {

using Positions = std::span<const ledger::Position>;

Result<pool::State::Ptr> state_with_all_members(const Inquiry& inquiry) {
  if (!inquiry.head->registry().is_abridged()) return pool::state_of(*inquiry.head);
  return inquiry.reader.read_state().map(
      [](const wallet::SharedSeal& newest) { return pool::state_of(*newest); });
}

Result<std::vector<Located>> locate_by_proofs(const Inquiry& inquiry,
                                              std::span<const RowProof> proofs,
                                              Positions positions) {
  const auto untrue = fail("false_receipt", "the ledger does not hold the rows that this shows");
  if (proofs.size() != positions.size()) return untrue;
  const ledger::SealNumber head = inquiry.head->header.number;
  std::set<ledger::SealNumber> seals;
  for (const RowProof& proof : proofs) {
    for (const ledger::SealNumber seal : proof.seals(head)) seals.insert(seal);
  }
  const auto headers = inquiry.reader.headers(inquiry.head, std::move(seals));
  PLEDGER_TRY(headers);
  const auto state = state_with_all_members(inquiry);
  PLEDGER_TRY(state);
  std::vector<Located> found;
  for (const RowProof& proof : proofs) {
    const ledger::Position position = positions[found.size()];
    const std::optional<uint64_t> time_ms = proof.time_at(position, *headers, head);
    if (!time_ms) return untrue;
    found.push_back({position, {proof.scan, {}}, *time_ms, *state});
  }
  return found;
}

// Fetching a single seal shows the relay which one the reader cares about, so it is done only for
// rows of format 1, whose receipts need their detail row.
Result<ledger::DetailRow> fetch_detail(LedgerReader& reader, const ledger::SealHeader& header,
                                       ledger::Position position) {
  const auto fetched = reader.fetch(header.number);
  PLEDGER_TRY(fetched);
  if (fetched->header != header) return fail(wallet::contradiction(header.number));
  const auto& details = fetched->detail.rows;
  return details.at(details.size() - (header.end - position));
}

Result<std::vector<Located>> locate_in(const Inquiry& inquiry, const Reading& reading,
                                       Positions positions) {
  std::vector<Located> found;
  for (const ledger::Position position : positions) {
    auto row = reading.row(position);
    PLEDGER_TRY(row);
    if (!*row)
      return fail("false_receipt", "a recovery of the ledger has left this position empty");
    found.push_back(Located::of(**row, pool::state_of(*reading.last())));
    if (!pool::needs_detail((*row)->scan)) continue;
    const auto detail = reading.header((*row)->seal).and_then([&](const auto& header) {
      return fetch_detail(inquiry.reader, header, position);
    });
    PLEDGER_TRY(detail);
    found.back().rows.detail = *detail;
  }
  return found;
}

Result<std::vector<Located>> locate_by_reading(const Inquiry& inquiry, Positions positions) {
  auto reading =
      Reading::finish(inquiry, {.positions = {positions.begin(), positions.end()},
                                .is_enough = Reading::at_switch_after(positions.back())});
  PLEDGER_TRY(reading);
  auto found = locate_in(inquiry, *reading, positions);
  if (found || found.error().code != "ledger_unreachable") reading->erase();
  return found;
}

// A light wallet roots a row in a later seal, which a recovery may have lost though it kept the
// row.
bool may_have_lost_a_root(const wallet::SealView& head, std::span<const RowProof> proofs,
                          Positions positions) {
  const auto is_rooted_later = [](const RowProof& one) { return one.rooted.seal > one.seal; };
  return positions.front() < ledger::epoch_start_of(head.fields).first_position &&
         proofs.size() == positions.size() && std::ranges::any_of(proofs, is_rooted_later);
}

}  // namespace

Located Located::of(const wallet::KeptRow& row, pool::State::Ptr pool) {
  return {row.position,
          {row.scan, row.detail.value_or(ledger::DetailRow{})},
          row.unix_time_ms,
          std::move(pool)};
}

bool is_complete(const wallet::SealView& head, const std::optional<wallet::KeptRow>& stored) {
  return stored && (stored->rooted || !has_index(head) || !RowProof::is_possible_for(stored->scan));
}

Result<std::vector<wallet::KeptRow>> complete_own_rows(
    const Inquiry& inquiry, Positions positions,
    std::vector<std::optional<wallet::KeptRow>> stored) {
  const auto is_lacking = [&](const auto& row) { return !is_complete(*inquiry.head, row); };
  std::optional<ledger::Position> last_lacking;
  for (size_t at = 0; at < stored.size(); ++at) {
    if (is_lacking(stored[at])) last_lacking = positions[at];
  }
  if (last_lacking) {
    const auto reading =
        Reading::finish(inquiry, {.key = inquiry.own_key,
                                  .knows_keys = inquiry.head,
                                  .is_enough = Reading::at_switch_after(*last_lacking)});
    // Some history may be lost. Rows without their paths still make a document of version 1.
    const bool can_do_without =
        !reading && reading.error().code == "ledger_unreachable" &&
        std::ranges::count(stored, false, [](const auto& row) { return row.has_value(); }) == 0;
    if (!can_do_without) PLEDGER_TRY(reading);
    for (size_t at = 0; reading && at < stored.size(); ++at) {
      if (!is_lacking(stored[at])) continue;
      PLEDGER_TRY(reading->row(positions[at]).map([&](const auto& row) { stored[at] = row; }));
    }
  }
  std::vector<wallet::KeptRow> rows;
  for (auto& row : stored) {
    if (!row) return fail("not_found", "the ledger no longer has this transaction");
    rows.push_back(std::move(*row));
  }
  return rows;
}

std::vector<RowProof> proofs_of(const wallet::SealView& head,
                                std::span<const wallet::KeptRow> rows) {
  std::vector<RowProof> proofs;
  for (const wallet::KeptRow& row : rows) {
    std::optional<RowProof> proof = RowProof::of(row);
    if (!proof || !has_index(head)) return {};
    proofs.push_back(std::move(*proof));
  }
  return proofs;
}

Result<std::vector<Located>> locate_all(const Inquiry& inquiry, std::span<const RowProof> proofs,
                                        Positions positions) {
  if (positions.back() >= inquiry.head->header.end)
    return fail("false_receipt", "the ledger has no record at this position");
  if (!proofs.empty() && has_index(*inquiry.head)) {
    auto found = locate_by_proofs(inquiry, proofs, positions);
    const bool needs_reading = !found && (found.error().code == kNotIndexed ||
                                          (found.error().code == "false_receipt" &&
                                           may_have_lost_a_root(*inquiry.head, proofs, positions)));
    if (!needs_reading) return found;
  }
  return locate_by_reading(inquiry, positions);
}

}  // namespace pledger::disclosure
