#include "wallet/upgrade/tables.h"

#include "wallet/requests/book_tables.h"
#include "wallet/requests/record.h"
#include "wallet/sync/bookmark.h"
#include "wallet/upgrade/old_references.h"
#include "wallet/upgrade/old_retries.h"
#include "wallet/upgrade/version1.h"
#include "wallet/upgrade/version3.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kFormatTable = "wallet_format";
// An earlier release refuses a later version. So raise it whenever the wallet saves something that
// the last release would misread or overlook, even in a new table.
constexpr uint8_t kTablesVersion = 7;

Result<> upgrade_pending(Store& store) {
  struct Pending {
    Ticket ticket;
    FileId file;
    version1::RequestState state;
  };
  return store.list_as<Pending>(kPendingTable).map([&](const std::vector<Pending>& rows) {
    for (const auto& [ticket, file, state] : rows) {
      store.erase(kPendingTable, encode(ticket));
      store.put(kPendingTable, ordered_key(ticket.value),
                encode(version3::Pending{ticket, file, state.upgraded()}));
    }
  });
}

// Version 1 does not say whether a restore was under way, so it is taken for one.
Result<> upgrade_cursor(Store& store) {
  struct SavedInVersion1 {
    ledger::LedgerId ledger;
    ledger::SealHeader cursor;
    ledger::SealHeader waypoint;
    ledger::Frontier frontier;
    bool has_fields = false;
    bool has_met_other_copy = false;
  };
  using Saved = Bookmark::Saved;
  const auto row = store.get(Saved::kTable, {});
  PLEDGER_TRY(row);
  if (!*row || !has_prefix(**row, encode(uint8_t{1}))) return {};
  return decode_versioned<SavedInVersion1>(1, **row).map([&](const SavedInVersion1& old) {
    const Saved saved{
        old.ledger,     old.cursor,
        old.waypoint,   old.frontier,
        old.has_fields, old.has_met_other_copy ? DetailNeed::kForGood : DetailNeed::kOpen};
    store.put(Saved::kTable, {}, encode_versioned(Saved::kVersion, saved));
  });
}

}  // namespace

Result<LastWriter> last_writer_of(const Store& store) {
  return store.get(kFormatTable, encode(uint8_t{0})).map([](const std::optional<Bytes>& version) {
    if (version == encode(uint8_t{4})) return LastWriter::release_05;
    return version == encode(uint8_t{5}) ? LastWriter::release_06 : LastWriter::other;
  });
}

Result<> upgrade_tables(Store& store) {
  const Bytes key = encode(uint8_t{0});
  const auto version = store.get(kFormatTable, key);
  PLEDGER_TRY(version);
  if (*version == encode(uint8_t{1})) {
    PLEDGER_TRY(upgrade_pending(store));
    // No attempt can commit after the ledger's switch of formats, and one that committed before is
    // read from the feed, so its requests only have to stay pending.
    PLEDGER_TRY(store.clear({"attempts"}));
  } else if (*version > encode(kTablesVersion)) {
    PLEDGER_TRY(decode_versioned<std::monostate>(kTablesVersion, **version));
  }
  if (*version < encode(uint8_t{4})) {
    PLEDGER_TRY(store.clear({"spellings"}));
    PLEDGER_TRY(version3::upgrade_open_requests(store));
  }
  if (*version < encode(uint8_t{7})) {
    OldReferences::mark_as_unindexed(store);
    PLEDGER_TRY(store.clear({"ref_patterns.1", "ref_patterns.2"}));
  }
  if (*version < encode(uint8_t{5})) {
    PLEDGER_TRY(restore_standing_draws(store));
    PLEDGER_TRY(make_retries_whole(store));
  }
  if (*version != encode(kTablesVersion)) store.put(kFormatTable, key, encode(kTablesVersion));
  // Whatever the version, since release 0.2 upgraded the cursor only when it next moved.
  return upgrade_cursor(store);
}

}  // namespace pledger::wallet
