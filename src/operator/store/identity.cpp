#include "store/identity.h"

#include <spdlog/spdlog.h>

#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kIdentityVersion = 1;

}  // namespace

Result<> init_disk(FileSystem& disk, const ledger::LedgerId& ledger) {
  for (const char* prefix : {kIdentityName, kLogPrefix}) {
    const auto names = list_own(disk, prefix);
    PLEDGER_TRY(names);
    if (!names->empty()) {
      return fail("already_initialised", "this folder already holds a validator's data");
    }
  }
  return save_identity(disk, {.ledger = ledger, .blank = false});
}

Result<Identity> load_identity(FileSystem& disk, const ledger::LedgerId& ledger) {
  auto identity = load_checked<Identity>(disk, kIdentityName, kIdentityVersion);
  if (!identity && is_lost(identity.error())) {
    if (identity.error().code == kDamaged) {
      spdlog::error("{}; this node is blank until it has caught up", identity.error().message);
    }
    identity = Identity{.ledger = ledger, .blank = true};
    PLEDGER_TRY(save_identity(disk, *identity));
  }
  if (identity && identity->ledger != ledger) {
    return fail("wrong_ledger", "this folder holds ledger " + to_hex(identity->ledger) +
                                    "; give that ledger's genesis, or another folder");
  }
  return identity;
}

Result<> mark_log_lost(FileSystem& disk, const ledger::LedgerId& ledger) {
  spdlog::error("the log is missing; this node is blank until it has caught up");
  return save_identity(disk, {.ledger = ledger, .blank = true});
}

Result<> save_identity(FileSystem& disk, const Identity& identity) {
  return save_checked(disk, kIdentityName, kIdentityVersion, identity);
}

}  // namespace pledger::store
