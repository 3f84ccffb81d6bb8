#include "wallet/format.h"

#include "wallet/requests/book.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kFormatTable = "wallet_format";
constexpr uint8_t kVersion = 2;

// Version 1 saved its attempts. None can commit after the ledger's switch of formats, and one that
// committed before is read from the feed, so its requests only have to stay pending.
Result<> upgrade_from_version_1(Store& store) {
  constexpr std::string_view kAttemptsTable = "attempts";
  const auto attempts = store.list(kAttemptsTable);
  PLEDGER_TRY(attempts);
  PLEDGER_TRY(Book::upgrade(store));
  for (const Row& row : *attempts) store.erase(kAttemptsTable, row.key);
  return {};
}

}  // namespace

Result<> check_format(Store& store) {
  const Bytes key = encode(uint8_t{0});
  const auto version = store.get(kFormatTable, key);
  PLEDGER_TRY(version);
  if (*version == encode(uint8_t{1})) {
    PLEDGER_TRY(upgrade_from_version_1(store));
  } else if (*version) {
    return decode_versioned<std::monostate>(kVersion, **version).map([](auto) {});
  }
  store.put(kFormatTable, key, encode(kVersion));
  return {};
}

}  // namespace pledger::wallet
