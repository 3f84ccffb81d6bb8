#include "contracts/pool/wallet/holdings.h"

#include <algorithm>

namespace pledger::pool {
namespace {

constexpr std::string_view kNotesTable = "notes";

uint8_t bit_of(uint16_t index) { return static_cast<uint8_t>(1U << (index % 8)); }

bool is_set(const Bytes& bits, uint16_t index) {
  return index / 8 < std::ssize(bits) && (bits[index / 8] & bit_of(index)) != 0;
}

bool is_clear(const Bytes& bits) {
  return std::ranges::all_of(bits, [](uint8_t byte) { return byte == 0; });
}

Bytes pieces_with_value(const notes::Note& note) {
  Bytes bits((note.content.count + 7) / 8);
  for (uint16_t index = 0; index < note.content.count; ++index) {
    if (balances_of(note, index) != Balances{}) bits[index / 8] |= bit_of(index);
  }
  return bits;
}

}  // namespace

Result<std::vector<plan::Piece>> Holdings::load() {
  auto saved = store_.list_as<Kept>(kNotesTable);
  if (!saved) return fail(saved.error());
  std::vector<plan::Piece> pieces;
  for (const Kept& kept : *saved) take_in(kept, pieces);
  return pieces;
}

std::vector<plan::Piece> Holdings::add(ledger::Position position,
                                       std::span<const notes::HeldNote> notes,
                                       wallet::Follower& follower) {
  std::vector<plan::Piece> pieces;
  for (const notes::HeldNote& held : notes) {
    Kept kept{position, held, pieces_with_value(held.note)};
    if (is_clear(kept.unspent)) continue;
    if (!has_note_at(position)) follower.keep(position);
    save(kept);
    const size_t known = pieces.size();
    take_in(kept, pieces);
    if (ahead_.erase({position, held.slot}) > 0) pieces.resize(known);
  }
  return pieces;
}

std::vector<plan::Piece> Holdings::add_ahead(ledger::Position position,
                                             std::span<const notes::HeldNote> notes) {
  std::vector<plan::Piece> pieces;
  for (const notes::HeldNote& held : notes) {
    const Kept kept{position, held, pieces_with_value(held.note)};
    if (is_clear(kept.unspent)) continue;
    list_unspent(kept, pieces);
    ahead_.emplace(NoteId{position, held.slot}, kept);
  }
  return pieces;
}

std::optional<plan::Piece> Holdings::spend(const notes::PieceId& id, wallet::Follower& follower) {
  const auto found = notes_.find({id.position, id.slot});
  if (found == notes_.end() || !is_set(found->second.unspent, id.index)) return std::nullopt;
  Kept& kept = found->second;
  const plan::Piece spent{id, balances_of(kept.held.note, id.index)};
  total_ -= spent.balances;
  kept.unspent[id.index / 8] ^= bit_of(id.index);
  if (is_clear(kept.unspent)) {
    store_.erase(kNotesTable, wallet::ordered_key(id.position, id.slot));
    notes_.erase(found);
    if (!has_note_at(id.position)) follower.forget(id.position);
  } else {
    save(kept);
  }
  return spent;
}

// A new key replaces the registry's roots, so these all come before its first note.
std::vector<plan::Piece> Holdings::under_keys_before(notes::KeyNumber number) const {
  std::vector<plan::Piece> pieces;
  for (const auto& [id, kept] : notes_) {
    if (kept.held.note.owner.key_number >= number) break;
    list_unspent(kept, pieces);
  }
  return pieces;
}

notes::Input Holdings::input(const notes::PieceId& id, const wallet::Follower& follower) const {
  const NoteId note{id.position, id.slot};
  return {.held = (notes_.contains(note) ? notes_ : ahead_).at(note).held,
          .position = id.position,
          .index = id.index,
          .path = follower.path(id.position)};
}

void Holdings::save(const Kept& kept) {
  store_.put(kNotesTable, wallet::ordered_key(kept.position, kept.held.slot), encode(kept));
}

Balances Holdings::list_unspent(const Kept& kept, std::vector<plan::Piece>& pieces) {
  Balances sum;
  for (uint16_t index = 0; index < kept.held.note.content.count; ++index) {
    if (!is_set(kept.unspent, index)) continue;
    pieces.push_back({{kept.position, kept.held.slot, index}, balances_of(kept.held.note, index)});
    sum += pieces.back().balances;
  }
  return sum;
}

void Holdings::take_in(const Kept& kept, std::vector<plan::Piece>& pieces) {
  total_ += list_unspent(kept, pieces);
  notes_.emplace(NoteId{kept.position, kept.held.slot}, kept);
}

bool Holdings::has_note_at(ledger::Position position) const {
  const auto next = notes_.lower_bound({position, 0});
  return next != notes_.end() && next->first.first == position;
}

Result<> Holdings::erase_saved() { return store_.clear({kNotesTable}); }

}  // namespace pledger::pool
