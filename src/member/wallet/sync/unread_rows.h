// What a light wallet knows of the mail between its head and its tip: see notes/watermark.h.
#pragma once

#include "wallet/sync/follower.h"

namespace pledger::wallet {

// What a hint says of its row. It is kept only in memory.
struct Cue {
  notes::MemberId sender = 0;
  std::optional<notes::Amount> watermark;
  bool is_enforced = false;  // The row's format has the relation check its watermark.
};

class UnreadRows {
 public:
  // Only for certified rows, in rising order. A row has no cue if it matches two channels, or if
  // the wallet found it before its start.
  void add(ledger::Position position, std::optional<Cue> cue);
  void erase(ledger::Position position) { rows_.erase(position); }
  void erase_before(ledger::Position end) { rows_.erase(rows_.begin(), rows_.lower_bound(end)); }

  // As Follower's.
  std::optional<CutsByBank> unread_cuts() const;

 private:
  // A bank's first run of watermarks that is too long for chance, or else its present run. In
  // format 3 a row may have been written with no watermark.
  struct Run {
    ledger::Position first = 0;
    size_t length = 0;
  };

  bool is_believed(ledger::Position position, const Cue& cue) const;

  std::map<ledger::Position, std::optional<Cue>> rows_;
  std::map<notes::MemberId, Run> runs_;
};

}  // namespace pledger::wallet
