#include "disclosure/full_statement.h"

#include "base/overloaded.h"
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/wallet/balances_json.h"
#include "contracts/pool/wallet/codes.h"
#include "disclosure/entries.h"
#include "document/times.h"
#include "notes/earlier_keys.h"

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
      ++made_.later_entries;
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

// Those of one transaction in the seal of `header`. `members` is that seal or a later one.
std::vector<wallet::HistoryEntry> entries_of(const wallet::SealView& members,
                                             const ledger::SealHeader& header,
                                             const wallet::Finding& finding,
                                             wallet::HistoryBuilder& entries) {
  if (const auto effects = read_effects(members, finding)) {
    for (wallet::HistoryLine& line : pool::lines_of(*effects))
      entries.add(header, finding.position, std::move(line));
  }
  return entries.take();
}

// History has one entry for all that the genesis gave a member, and a statement one for each
// transaction. So those are read from the genesis. Returns the position at which it ends.
Result<ledger::Position> add_genesis(LedgerReader& reader, const wallet::SealView& head,
                                     const notes::ViewingKey& key, StatementBuilder& statement) {
  const notes::Member* member = head.registry().find(address_of(key));
  if (member == nullptr) return 0;
  const auto genesis = reader.fetch(1);
  PLEDGER_TRY(genesis);
  const auto earlier = earlier_keys_of(head.fields, head.registry(), key);
  PLEDGER_TRY(earlier);
  const notes::ViewingKey& first_key = earlier->empty() ? key : earlier->at(0);
  wallet::HistoryBuilder entries;
  for (const auto& [row, sender] :
       notes::Scanner(first_key, member->id).find(notes::tags_of(1, genesis->scan.rows))) {
    const ledger::ScanRow scan = genesis->scan.rows.at(row);
    const wallet::Finding finding{row, sender, &scan, &genesis->detail.rows[row], &first_key};
    for (const auto& entry : entries_of(head, genesis->header, finding, entries))
      statement.add(entry, true, head.registry());
  }
  return genesis->header.end;
}

auto no_such_seal() { return fail("not_found", "the ledger has no such seal"); }

}  // namespace

bool is_in_statements(const wallet::HistoryEntry& entry) {
  const auto* own = std::get_if<wallet::Decision>(&entry.what);
  if (!pool::is_pools(entry)) return false;
  if (own == nullptr) return true;
  return !key_disguised_as(pool::from_wallet(*own));
}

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

Result<FullStatement> make_statement(LedgerReader& reader, const notes::ViewingKey& key,
                                     std::optional<ledger::SealNumber> through,
                                     FullStatement::TakePart take_part) {
  StatementBuilder statement(std::move(take_part));
  wallet::HistoryBuilder entries;
  ledger::SealHeader last;
  const auto take = [&](const wallet::SharedSeal& seal, auto findings) {
    const bool is_covered = !through || seal->header.number <= *through;
    if (is_covered) last = seal->header;
    for (const wallet::Finding& finding : findings) {
      for (const auto& entry : entries_of(*seal, seal->header, finding, entries)) {
        statement.add(entry, is_covered, seal->registry());
      }
    }
  };
  const auto newest = reader.read(key, take, /*hides_member=*/true, through.value_or(0));
  PLEDGER_TRY(newest);
  if (through && last.number != *through) return no_such_seal();
  return statement.finish(key, **newest, last);
}

Result<FullStatement> make_own_statement(LedgerReader& reader, const OwnHistory& history,
                                         const notes::ViewingKey& key,
                                         std::optional<ledger::SealNumber> through,
                                         FullStatement::TakePart take_part) {
  constexpr size_t kEntriesInAPage = 1000;
  const wallet::SealView& head = *history.head;
  ledger::SealHeader last = head.header;
  if (through > last.number) return no_such_seal();
  if (through && through != last.number) {
    const auto seal = reader.fetch(*through);
    PLEDGER_TRY(seal);
    last = seal->header;
  }
  PLEDGER_TRY(member_shown_by(key, head));
  StatementBuilder statement(std::move(take_part));
  const auto genesis_end = add_genesis(reader, head, key, statement);
  PLEDGER_TRY(genesis_end);
  wallet::HistoryQuery query{.newest_first = false, .limit = kEntriesInAPage};
  for (bool has_more = true; has_more;) {
    const auto page = history.read(query);
    PLEDGER_TRY(page);
    has_more = page->size() == query.limit;
    for (const wallet::HistoryEntry& entry : *page) {
      query.from_sequence = entry.sequence + 1;
      has_more &= entry.position < head.header.end;
      if (entry.position >= *genesis_end && entry.position < head.header.end &&
          is_in_statements(entry))
        statement.add(entry, entry.position < last.end, head.registry());
    }
  }
  return statement.finish(key, head, last);
}

}  // namespace pledger::disclosure
