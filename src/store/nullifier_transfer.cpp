#include "store/nullifier_transfer.h"

#include <bit>

#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kMaxDepth = 15;
constexpr size_t kUsualEntryBytes = 26;

struct Piece {
  HashKey key;
  Bytes packed;
};

// The least depth at which each range has at most `most` of the entries, on average.
uint8_t depth_for(uint64_t entries, size_t most) {
  uint8_t depth = 0;
  while (depth < kMaxDepth && entries >> (2 * depth) > most) ++depth;
  return depth;
}

tl::unexpected<Error> bad_pieces() { return damaged("the copy of the nullifier set"); }

}  // namespace

uint32_t nullifier_piece_count(uint64_t entries, size_t piece_bytes) {
  return uint32_t{1} << (2 * depth_for(entries, piece_bytes / kUsualEntryBytes));
}

Result<HashRange> range_of_piece(uint32_t index, uint32_t count) {
  if (index >= count || !std::has_single_bit(count) || std::countr_zero(count) % 2 != 0) {
    return fail("malformed", "there is no such piece of the nullifier set");
  }
  return HashRange{static_cast<uint8_t>(std::countr_zero(count) / 2), index};
}

Result<Bytes> read_piece(FileSystem& disk, const HashKey& key, const RunTree::Runs& runs,
                         HashRange range, ledger::Position end) {
  Piece piece{key};
  for (const auto& run : runs) {
    if (!run->label().range.overlaps(range)) continue;
    const auto packed = run->read_entries(disk, range);
    PLEDGER_TRY(packed);
    std::vector<PackedEntry> entries;
    unpack_into(entries, key, *packed);
    for (const PackedEntry& entry : entries) {
      if (!range.holds(entry.hash) || entry.spend().position >= end) continue;
      const ByteView bytes = entry.bytes();
      piece.packed.insert(piece.packed.end(), bytes.begin(), bytes.end());
    }
  }
  return encode(piece);
}

NullifierImport::NullifierImport(FileSystem& disk, const ledger::SpentHash& expected,
                                 uint32_t piece_count, const NullifierSizes& sizes)
    : disk_(&disk),
      expected_(expected),
      piece_count_(piece_count),
      filter_room_bytes_(sizes.filter_budget_bytes),
      range_{std::min(depth_for(expected.count, sizes.most_run_entries()),
                      range_of_piece(0, piece_count)->depth)} {}

Result<NullifierImport> NullifierImport::begin(FileSystem& disk, const ledger::SpentHash& expected,
                                               uint32_t piece_count, const NullifierSizes& sizes) {
  PLEDGER_TRY(range_of_piece(0, piece_count));
  // The checkpoint goes first, and for good, since the new runs reuse the names that it lists.
  PLEDGER_TRY(remove_all(disk, kCheckpointName));
  PLEDGER_TRY(remove_all(disk, kRunPrefix));
  return NullifierImport(disk, expected, piece_count, sizes);
}

Result<> NullifierImport::add(ByteView bytes) {
  const auto range = range_of_piece(next_piece_, piece_count_);
  auto piece = decode<Piece>(bytes);
  if (!range || !piece || !is_whole_entries(piece->packed)) return bad_pieces();
  if (next_piece_++ == 0) checkpoint_.key = piece->key;

  const size_t known = entries_.size();
  unpack_into(entries_, checkpoint_.key, packed_.emplace_back(std::move(piece->packed)));
  for (const PackedEntry& entry : std::span(entries_).subspan(known)) {
    // The set's hash does not cover where an entry is placed, and a misplaced one is never found.
    if (!range->holds(entry.hash)) return bad_pieces();
    received_.add(entry.nullifier(), entry.spend());
  }
  return range->last() == range_.last() ? write_run() : Result<>{};
}

Result<> NullifierImport::write_run() {
  if (!entries_.empty()) {
    const bool with_filter =
        filter_blocks_for(entries_.size()) * sizeof(FilterBlock) <= filter_room_bytes_;
    const auto run = Run::write(*disk_, checkpoint_.runs.size() + 1, range_, entries_, with_filter);
    PLEDGER_TRY(run);
    checkpoint_.runs.push_back(run->label());
    filter_room_bytes_ -= filter_bytes(run->label());
  }
  entries_.clear();
  packed_.clear();
  ++range_.prefix;
  return {};
}

Result<> NullifierImport::finish(Bytes state) {
  if (next_piece_ != piece_count_ || received_ != expected_) return bad_pieces();
  checkpoint_.state = std::move(state);
  return checkpoint_.save(*disk_);
}

}  // namespace pledger::store
