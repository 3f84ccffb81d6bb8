#include "store/nullifier_transfer.h"

#include <bit>

#include "store/kept_checkpoints.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kMaxDepth = 15;
constexpr size_t kUsualEntryBytes = 26;
// Chance gives no portion more than twice its share of the entries and so many more.
constexpr size_t kSpareEntries = 200;

struct Portion {
  HashKey key;
  Bytes packed;
};

// The least depth at which each range has at most `most` of the entries, on average.
uint8_t depth_for(uint64_t entries, size_t most) {
  uint8_t depth = 0;
  while (depth < kMaxDepth && entries >> (2 * depth) > most) ++depth;
  return depth;
}

tl::unexpected<Error> bad_portions() { return damaged("the copy of the nullifier set"); }

void add_salted(ledger::SpentHash& sum, const HashKey& key, ByteView packed,
                const SpentSalt& salt) {
  std::vector<PackedEntry> entries;
  unpack_into(entries, key, packed);
  for (const PackedEntry& entry : entries) sum.add(salted(entry.nullifier(), salt), entry.spend());
}

}  // namespace

ledger::ShortNullifier salted(ledger::ShortNullifier nullifier, const SpentSalt& salt) {
  for (size_t at = 0; at < salt.bytes.size(); ++at) nullifier.bytes[at] ^= salt.bytes[at];
  return nullifier;
}

uint32_t nullifier_portion_count(uint64_t entries, size_t portion_bytes) {
  return uint32_t{1} << (2 * depth_for(entries, portion_bytes / kUsualEntryBytes));
}

Result<HashRange> range_of_portion(uint32_t index, uint32_t count) {
  if (index >= count || !std::has_single_bit(count) || std::countr_zero(count) % 2 != 0) {
    return fail("malformed", "there is no such portion of the nullifier set");
  }
  return HashRange{static_cast<uint8_t>(std::countr_zero(count) / 2), index};
}

Result<Bytes> read_portion(FileSystem& disk, const HashKey& key, const RunTree::Runs& runs,
                           HashRange range, ledger::Position end) {
  Portion portion{key};
  for (const auto& run : runs) {
    if (!run->label().range.overlaps(range)) continue;
    const auto packed = run->read_entries(disk, range);
    PLEDGER_TRY(packed);
    std::vector<PackedEntry> entries;
    unpack_into(entries, key, *packed);
    for (const PackedEntry& entry : entries) {
      if (!range.holds(entry.hash) || entry.spend().position >= end) continue;
      const ByteView bytes = entry.bytes();
      portion.packed.insert(portion.packed.end(), bytes.begin(), bytes.end());
    }
  }
  return encode(portion);
}

ledger::SpentHash salted_sum_of(ByteView portion, const SpentSalt& salt) {
  const auto [key, packed] = decode<Portion>(portion).value();
  ledger::SpentHash sum;
  add_salted(sum, key, packed, salt);
  return sum;
}

NullifierImport::NullifierImport(FileSystem& disk, const ledger::SpentHash& expected,
                                 uint32_t portion_count, const NullifierSizes& sizes)
    : disk_(&disk),
      expected_(expected),
      portion_count_(portion_count),
      filter_room_bytes_(sizes.filter_budget_bytes),
      range_{std::min(depth_for(expected.count, sizes.most_run_entries()),
                      range_of_portion(0, portion_count)->depth)} {}

Result<NullifierImport> NullifierImport::begin(FileSystem& disk, const ledger::SpentHash& expected,
                                               uint32_t portion_count,
                                               const NullifierSizes& sizes) {
  PLEDGER_TRY(range_of_portion(0, portion_count));
  return first_unused_run(disk).map([&](uint64_t first_run) {
    NullifierImport import(disk, expected, portion_count, sizes);
    import.next_run_ = first_run;
    return import;
  });
}

Result<> NullifierImport::add(ByteView bytes) {
  const auto range = range_of_portion(next_portion_, portion_count_);
  auto portion = decode<Portion>(bytes);
  if (!range || !portion || !is_whole_entries(portion->packed)) return bad_portions();
  if (next_portion_++ == 0) checkpoint_.key = portion->key;

  const size_t known = entries_.size();
  unpack_into(entries_, checkpoint_.key, packed_.emplace_back(std::move(portion->packed)));
  if (entries_.size() - known > 2 * (expected_.count / portion_count_) + kSpareEntries)
    return bad_portions();
  for (const PackedEntry& entry : std::span(entries_).subspan(known)) {
    // The set's hash does not cover where an entry is placed, and a misplaced one is never found.
    if (!range->holds(entry.hash)) return bad_portions();
    received_.add(entry.nullifier(), entry.spend());
  }
  return range->last() == range_.last() ? write_run() : Result<>{};
}

Result<> NullifierImport::write_run() {
  if (!entries_.empty()) {
    const size_t least_bytes = filter_bytes(entries_.size(), kFewestLanes);
    const bool with_filter = least_bytes <= filter_room_bytes_;
    const auto run = Run::write(*disk_, next_run_++, range_, entries_, with_filter);
    PLEDGER_TRY(run);
    checkpoint_.runs.push_back(run->label());
    if (with_filter) filter_room_bytes_ -= least_bytes;
  }
  entries_.clear();
  packed_.clear();
  ++range_.prefix;
  return {};
}

Result<ledger::SpentHash> NullifierImport::salted_sum(const SpentSalt& salt) const {
  if (!is_whole()) return bad_portions();
  ledger::SpentHash sum;
  for (const RunLabel& label : checkpoint_.runs) {
    const auto packed = Run::load(*disk_, label, 0).and_then([&](const Run& run) {
      return run.read_entries(*disk_);
    });
    PLEDGER_TRY(packed);
    add_salted(sum, checkpoint_.key, *packed, salt);
  }
  return sum;
}

Result<> NullifierImport::finish(Bytes state) {
  if (!is_whole()) return bad_portions();
  checkpoint_.state = std::move(state);
  return checkpoint_.save(*disk_);
}

}  // namespace pledger::store
