// What a member's rows and history say, as disclosures need it.
#pragma once

#include "contracts/pool/rules/reader.h"
#include "wallet/history/history.h"
#include "wallet/history/kept_row.h"

namespace pledger::disclosure {

// A member, as a seal knows it, with all the keys that it has had up to one of them.
class Viewer {
 public:
  // Fails with `not_a_member`.
  static Result<Viewer> of(const wallet::SealView& seal, const notes::ViewingKey& key);

  struct Opened {
    pool::Effects effects;  // What was received is listed as in a wallet's history.
    notes::ViewingKey key;  // The one that the member had then.
  };
  // None unless the row is the pool's, and did something to this member.
  std::optional<Opened> open(const wallet::KeptRow& row) const;

  const pool::State::Ptr& pool() const { return pool_; }
  notes::MemberId id() const { return id_; }
  const notes::ViewingKey& first_key() const { return keys_.front(); }

 private:
  pool::State::Ptr pool_;
  notes::MemberId id_ = 0;
  std::vector<notes::ViewingKey> keys_;  // By number.
};

// Serials are not, though a copy that was upgraded after another has that one's in its history.
bool is_in_statements(const wallet::HistoryEntry& entry);

// Reads a page of a wallet's history, and blocks.
using ReadHistory =
    std::function<Result<std::vector<wallet::HistoryEntry>>(const wallet::HistoryQuery&)>;
// Gives `take` those that statements have, from the oldest until that position.
Result<> each_entry(const ReadHistory& read, wallet::HistoryQuery query, ledger::Position end,
                    const std::function<void(const wallet::HistoryEntry&)>& take);

}  // namespace pledger::disclosure
