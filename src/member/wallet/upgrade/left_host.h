// A hosted wallet notes no acts, since its host does that for all. Release 0.5 did not make up for
// it when the member left with its store, which then lacked proposals and named wrong period ends.
// Such a store forgets what it noted of governance, and reads the ledger again from its member's
// admission. It first catches up, since a recovery may have lost the history that this needs.
#pragma once

#include "notes/keys.h"
#include "wallet/sync/bookmark.h"

namespace pledger::wallet {

class LeftHost {
 public:
  explicit LeftHost(Store& store) : store_(store) {}

  // Call it before the follower opens. `is_of_05` says that release 0.5 wrote the store last.
  Result<> open(bool is_of_05, Bookmark bookmark, const ledger::LedgerId& ledger,
                const notes::Address& member);
  // True if the wallet must now open again, and so read again.
  bool on_caught_up(bool has_had_recovery);

 private:
  enum class Stage : uint8_t { none, catching_up, due };
  friend constexpr Stage last_value(Stage) { return Stage::due; }

  void enter(Stage stage);

  Store& store_;
  Stage stage_ = Stage::none;
};

}  // namespace pledger::wallet
