// The member's notes as of the newest seal, and which of their pieces are spent.
#pragma once

#include <map>

#include "contracts/pool/wallet/plan/job.h"
#include "wallet/sync/follower.h"

namespace pledger::pool {

class Holdings {
 public:
  explicit Holdings(wallet::Store& store) : store_(store) {}

  // Returns the unspent pieces.
  Result<std::vector<plan::Piece>> load();
  Result<> erase_saved();
  const Balances& total() const { return total_; }

  // Takes the notes of a transaction in the seal at hand, and returns their pieces.
  std::vector<plan::Piece> add(ledger::Position position, std::span<const notes::HeldNote> notes,
                               wallet::Follower& follower);
  // The same for one that lies beyond the head. They count in nothing but `input`, and the later
  // `add` does not return their pieces again.
  std::vector<plan::Piece> add_ahead(ledger::Position position,
                                     std::span<const notes::HeldNote> notes);
  // Returns nothing for a piece that is worth nothing, since those are not kept.
  std::optional<plan::Piece> spend(const notes::PieceId& id, wallet::Follower& follower);

  // The unspent pieces that were made for the member's keys before this one.
  std::vector<plan::Piece> under_keys_before(notes::KeyNumber number) const;

  // It needs an unspent piece.
  notes::Input input(const notes::PieceId& id, const wallet::Follower& follower) const;

 private:
  using NoteId = std::pair<ledger::Position, uint8_t>;
  struct Kept {
    ledger::Position position = 0;
    notes::HeldNote held;
    Bytes unspent;  // A bit for each piece.
  };

  void save(const Kept& kept);
  static Balances list_unspent(const Kept& kept, std::vector<plan::Piece>& pieces);  // Their sum.
  void take_in(const Kept& kept, std::vector<plan::Piece>& pieces);
  bool has_note_at(ledger::Position position) const;

  wallet::Store& store_;
  std::map<NoteId, Kept> notes_;
  std::map<NoteId, Kept> ahead_;
  Balances total_;
};

}  // namespace pledger::pool
