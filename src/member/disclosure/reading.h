// A reading of the ledger that may take days. It keeps its place and what it has found on disk, so
// the next call about the same subject goes on from there, even after a restart.
#pragma once

#include "disclosure/ledger_reader.h"
#include "wallet/history/kept_row.h"

namespace pledger::disclosure {

// The reader's patience has run out. The same call again goes on.
inline constexpr const char* kStillReading = "still_reading";

// Whether validators serve blocks of headers, and so whether documents carry their rows.
inline bool has_index(const wallet::SealView& head) {
  return head.anchor().format >= ledger::Format::v4;
}

// What a wallet lends to the making or checking of one disclosure.
struct Inquiry {
  LedgerReader& reader;
  wallet::SharedSeal head;       // The wallet's own, with all that had committed before the call.
  std::filesystem::path folder;  // For readings. It may be erased at any time between calls.
  notes::ViewingKey own_key;
};

class Reading {
 public:
  // It reads under `search.key`, or else for `search.positions`, until it has a true last seal.
  // Fails with kStillReading.
  static Result<Reading> finish(const Inquiry& inquiry, Search search);

  // For Search::is_enough. Rows from before format 4 need a reading only as far as the switch,
  // which shows a relay nothing else of `last_needed`.
  static decltype(Search::is_enough) at_switch_after(ledger::Position last_needed);

  const wallet::SharedSeal& last() const { return reached_.seal; }
  bool is_at_newest() const { return reached_.why == Reached::Why::newest; }
  // These give only what is no later than `last`.
  Result<std::optional<wallet::KeptRow>> row(ledger::Position position) const;
  Result<> each_row(const std::function<void(const wallet::KeptRow&)>& take) const;
  // That of `search.seal`, or of a seal that has one of `search.positions`.
  Result<ledger::SealHeader> header(ledger::SealNumber number) const;

  // For a subject that will not come up again.
  void erase();

 private:
  Reading(const Inquiry& inquiry, const Search& search);
  Result<> open(const wallet::SealView& head);
  Result<> read(const Inquiry& inquiry, Search search);
  Result<> add_header(const Inquiry& inquiry, ledger::SealNumber number);

  std::filesystem::path folder_;
  crypto::Key key_;
  std::shared_ptr<wallet::Storage> storage_;
  Reached reached_;
};

}  // namespace pledger::disclosure
