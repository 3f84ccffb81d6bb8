// Checks a summary, and searches its hints for one member. No I/O.
#pragma once

#include "ledger/act_check.h"
#include "ledger/summary.h"
#include "wallet/sync/leap.h"
#include "wallet/sync/unread_rows.h"

namespace pledger::wallet {

// A row whose hint matches one of the member's channels. A few match by chance.
struct Hit {
  ledger::Position position = 0;
  notes::MemberId sender = 0;
  bool is_own = false;
};

// A copy is cheap, and may go to another thread.
class HintSearch {
 public:
  struct Searched {
    Leap leap;
    SharedSeal view;        // The leap's.
    std::vector<Hit> hits;  // In rising order.
    std::map<ledger::Position, Cue> cues;
  };

  HintSearch(const notes::ViewingKey& key, notes::MemberId self, ledger::ActCheck check_acts);

  void meet(const notes::Registry& registry);
  // Fails with `bad_seal` if the file is no summary that follows `before`. Any other error is for
  // good, unless the summary is false.
  Result<Searched> read(ByteView file, const SharedSeal& before);
  // Those that it has met whose tag the row has. None if its hit was by chance.
  std::vector<notes::MemberId> senders_of(const ledger::ScanRow& row) const;

 private:
  Result<SharedSeal> state_at(const Leap::Stop& stop, const SharedSeal& before) const;
  void find(ledger::SealNumber seal, ledger::Format format, ledger::Position first,
            std::span<const ledger::Tag> hints, Searched& searched) const;

  notes::MemberId self_;
  ledger::ActCheck check_acts_;
  std::shared_ptr<const notes::Scanner> scanner_;
  size_t keys_met_ = 0;
};

}  // namespace pledger::wallet
