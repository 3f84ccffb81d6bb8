#include "disclosure/full_statement.h"

#include "base/overloaded.h"
#include "contracts/pool/wallet/balances_json.h"
#include "contracts/pool/wallet/codes.h"
#include "disclosure/entries.h"
#include "document/times.h"

namespace pledger::disclosure {
namespace {

// History gives an acceptance its payment's amount, which the ledger does not carry.
Json transfer_json(const wallet::Transfer& transfer, const notes::Registry& registry) {
  const pool::Operation operation = pool::from_wallet(transfer.operation);
  Json fields{{"operation", to_string(operation)},
              {"amount", to_string(has_amount(operation) ? transfer.amount : notes::Amount{})},
              {"from", registry.members().at(transfer.from).name}};
  if (!transfer.ref.empty()) fields["ref"] = transfer.ref;
  add_details(fields, transfer.details);
  return fields;
}

Json entry_json(const wallet::HistoryEntry& entry, const notes::Registry& registry) {
  const Overloaded fields{
      [&](const wallet::Decision& decision) {
        return decision_json(pool::from_wallet(decision), registry);
      },
      [&](const wallet::Transfer& transfer) { return transfer_json(transfer, registry); },
      [&](const wallet::Opening&) -> Json {
        return {{"operation", "opening"},
                {"amount", to_string(pool::Balances::of(entry.change).limit())}};
      }};
  Json line = std::visit(fields, entry.what);
  line.update({{"position", entry.position},
               {"time", document::format_time(entry.unix_time_ms)},
               {"balances", balances_json(pool::Balances::of(entry.after))}});
  return line;
}

// Gathers a statement entry by entry.
class StatementBuilder {
 public:
  explicit StatementBuilder(FullStatement::TakePart take_part) {
    made_.take_part = std::move(take_part);
  }

  void add(const wallet::HistoryEntry& entry, bool is_covered, const notes::Registry& registry) {
    if (!is_covered) {
      ++*made_.later_entries;
      return;
    }
    made_.add_entry(entry_json(entry, registry));
    closing_ = pool::Balances::of(entry.after);
  }

  // `newest` gives the members, and `last` is the statement's seal.
  Result<FullStatement> finish(const notes::ViewingKey& key, const wallet::SealView& newest,
                               const ledger::SealHeader& last) {
    const auto member = member_shown_by(key, newest);
    PLEDGER_TRY(member);
    made_.head =
        document::new_document(kStatementKind, {{"ledger", to_hex(newest.ledger)},
                                                {"member", (*member)->name},
                                                {"seal", last.number},
                                                {"seal_hash", to_hex(hash_of(last))},
                                                {"time", document::format_time(last.unix_time_ms)},
                                                {"closing", balances_json(closing_)}});
    return std::move(made_);
  }

 private:
  FullStatement made_;
  pool::Balances closing_;
};

std::vector<wallet::HistoryEntry> entries_of(const Viewer& viewer, const wallet::KeptRow& row,
                                             wallet::HistoryBuilder& entries) {
  const ledger::SealHeader seal{
      .number = row.seal, .unix_time_ms = row.unix_time_ms, .format = row.scan.format};
  if (const auto opened = viewer.open(row)) {
    for (wallet::HistoryLine& line : pool::lines_of(opened->effects))
      entries.add(seal, row.position, std::move(line));
  }
  return entries.take();
}

// History has one entry for all that the genesis gave a member, and a statement one for each
// transaction. So those are read from the genesis. Returns the position at which it ends.
Result<ledger::Position> add_genesis(LedgerReader& reader, const Viewer& viewer,
                                     StatementBuilder& statement) {
  const auto genesis = reader.fetch(1);
  PLEDGER_TRY(genesis);
  wallet::HistoryBuilder entries;
  const notes::Scanner scanner(viewer.first_key(), viewer.id());
  for (const auto& [row, sender] : scanner.find(notes::tags_of(1, genesis->scan.rows))) {
    const ledger::ScanRow scan = genesis->scan.rows.at(row);
    const auto kept =
        wallet::KeptRow::of(genesis->header, {row, sender, &scan, &genesis->detail.rows[row]});
    for (const auto& entry : entries_of(viewer, kept, entries))
      statement.add(entry, true, viewer.pool()->registry());
  }
  return genesis->header.end;
}

auto no_such_seal() { return fail("not_found", "the ledger has no such seal"); }

// A relay sees where a reading ends, so that is only ever at a multiple of this: about an hour of a
// busy ledger.
constexpr ledger::SealNumber kSealsBetweenEnds = 1 << 14;

}  // namespace

Result<const notes::Member*> member_shown_by(const notes::ViewingKey& key,
                                             const wallet::SealView& newest) {
  const notes::Member* member = newest.registry().find(address_of(key));
  if (member != nullptr && member->keys.address != address_of(key)) {
    return fail("not_a_member", member->name +
                                    " has a new key, and this one cannot see what came after "
                                    "that. The new viewing key reads the whole history");
  }
  // Under another exchange key, what others sent to the member would be missing.
  if (member == nullptr || member->keys != public_keys(key)) {
    return fail("not_a_member", "this is not the viewing key of any member of this ledger");
  }
  return member;
}

Result<FullStatement> make_statement(const Inquiry& inquiry, const notes::ViewingKey& key,
                                     const Period& period, FullStatement::TakePart take_part) {
  const wallet::SealView& head = *inquiry.head;
  if (period.through > head.header.number) return no_such_seal();
  Search search{.key = key, .hides_member = true, .seal = period.through.value_or(0)};
  const bool knows_member = !head.registry().is_abridged();
  if (knows_member) {
    PLEDGER_TRY(member_shown_by(key, head));
    search.knows_keys = inquiry.head;
  }
  if (knows_member && period.through && !period.counts_later_entries) {
    const ledger::SealNumber end = (*period.through / kSealsBetweenEnds + 1) * kSealsBetweenEnds;
    search.is_enough = [end](const ledger::SealHeader& seal, auto&) { return seal.number >= end; };
  }
  const auto reading = Reading::finish(inquiry, std::move(search));
  PLEDGER_TRY(reading);
  const wallet::SealView& newest = reading->is_at_newest() ? *reading->last() : head;
  PLEDGER_TRY(member_shown_by(key, newest));
  const auto viewer = Viewer::of(newest, key);
  PLEDGER_TRY(viewer);
  const auto last = period.through ? reading->header(*period.through) : newest.header;
  PLEDGER_TRY(last);

  StatementBuilder statement(std::move(take_part));
  wallet::HistoryBuilder entries;
  PLEDGER_TRY(reading->each_row([&](const wallet::KeptRow& row) {
    for (const auto& entry : entries_of(*viewer, row, entries))
      statement.add(entry, row.position < last->end, newest.registry());
  }));
  return statement.finish(key, newest, *last).map([&](FullStatement made) {
    if (!reading->is_at_newest()) made.later_entries.reset();
    return made;
  });
}

Result<FullStatement> make_own_statement(const Inquiry& inquiry, const ReadHistory& history,
                                         std::optional<ledger::SealNumber> through,
                                         FullStatement::TakePart take_part) {
  const wallet::SealView& head = *inquiry.head;
  ledger::SealHeader last = head.header;
  if (through > last.number) return no_such_seal();
  if (through && through != last.number) {
    const auto seal = inquiry.reader.fetch(*through);
    PLEDGER_TRY(seal);
    last = seal->header;
  }
  PLEDGER_TRY(member_shown_by(inquiry.own_key, head));
  StatementBuilder statement(std::move(take_part));
  const auto genesis_end = Viewer::of(head, inquiry.own_key).and_then([&](const Viewer& viewer) {
    return add_genesis(inquiry.reader, viewer, statement);
  });
  PLEDGER_TRY(genesis_end);
  PLEDGER_TRY(each_entry(history, {}, head.header.end, [&](const wallet::HistoryEntry& entry) {
    if (entry.position >= *genesis_end)
      statement.add(entry, entry.position < last.end, head.registry());
  }));
  return statement.finish(inquiry.own_key, head, last);
}

}  // namespace pledger::disclosure
