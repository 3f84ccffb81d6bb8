#include "contracts/pool/wallet/plan/shape.h"

#include <bit>

namespace pledger::pool::plan {
namespace {

constexpr std::array<size_t, Sums::kParts> kEachPart{0, 1, 2};

using Sides = std::array<Sums, 2>;

// For each part of the balance. Six can be spent at once, and each busy core needs its own besides,
// with two to spare for when the feed is late.
int64_t notes_to_keep(const Supply& supply) { return int64_t(kInputs + 3 * supply.busy_cores); }

// How many notes with this part the member has beyond those, once `inputs` are spent. Any request
// may be the first of a rush, which needs a note for each core, and more until its change is back.
int64_t surplus(const Supply& supply, const Pieces& inputs, size_t part) {
  const auto for_the_cores =
      supply.is_ample() ? int64_t(std::min(supply.cores, 2 * kInputs) + 2) : 0;
  const auto has_part = [part](const Balances& note) { return note.values()[part] > Amount{}; };
  return int64_t(supply.free.count(part)) + std::ranges::count_if(supply.coming, has_part) -
         std::ranges::count_if(inputs, has_part, &Piece::balances) -
         std::max({notes_to_keep(supply), int64_t(notes_for_a_rush(supply.cores)), for_the_cores});
}

// Into how many notes one side of a job's change is best cut. Notes that are tiny beside it do not
// count, or every request would queue for the one large note of a member that has dust.
int64_t notes_wanted(const Supply& supply, const Pieces& inputs, const Sums& side) {
  constexpr int64_t kTiny = 128;
  const int64_t kept = notes_to_keep(supply);
  int64_t most = 0;
  for (const size_t part : kEachPart) {
    if (side[part] <= 0) continue;
    const auto counts = [&](const Balances& note) {
      return Sums::of(note)[part] * kTiny > side[part];
    };
    const Pieces free = supply.free.largest(part, kept, inputs);
    most = std::max(most, kept - std::ranges::count_if(supply.coming, counts) -
                              std::ranges::count_if(free, counts, &Piece::balances));
  }
  return most;
}

Sides sides_of(const Job& job, const Sums& change) {
  const Sums left = sum_of(job.inputs) + change;
  return {left.room(), left.money()};
}

// A piece is ample for a job like this one. It is also at least an even share of the whole balance,
// once a note is coming for each busy core: the first change of a rush may be alone in its seal.
int64_t most_pieces(const Supply& supply, const Sums& side) {
  constexpr int64_t kAmple = 4;
  Sums all = supply.free.total();
  for (const Balances& note : supply.coming) all += Sums::of(note);
  const int64_t kept = notes_to_keep(supply);
  const auto unserved =
      std::max<int64_t>(1, int64_t(supply.busy_cores) - std::ssize(supply.coming));
  Sums::Cents most = kept;
  for (const size_t part : kEachPart) {
    if (side[part] <= 0) continue;
    const Sums::Cents share = std::min(all[part] / kept, side[part] / unserved);
    most =
        std::min(most, side[part] / std::max<Sums::Cents>({share, kAmple * supply.taken[part], 1}));
  }
  return int64_t(most);
}

// Into how many pieces each of a side's outputs is best cut. Where a few notes are enough, plain
// ones of unequal size serve a member near its limit better.
uint16_t pieces_in_each(const Supply& supply, const Sums& side, int64_t wanted, int64_t outputs) {
  constexpr int64_t kFewest = 4;
  if (!supply.may_cut_pieces || outputs == 0 || wanted < kFewest * outputs) return 1;
  const int64_t pieces = std::min(wanted, most_pieces(supply, side)) / outputs;
  if (pieces < kFewest) return 1;
  return std::bit_floor(uint16_t(std::min<int64_t>(pieces, notes::kMaxPieces)));
}

// Room that is cut in two gives a small and a large note, so that a draw ties up less of it.
void add_outputs(Job& job, Sums side, int64_t notes, uint16_t pieces = 1) {
  const bool is_uneven = notes == 2 && side.money() == Sums{};
  for (; notes > 0; --notes) {
    Sums share = side;
    for (Sums::Cents& cents : share.parts) cents /= is_uneven && notes == 2 ? 3 : notes;
    if (share != Sums{}) job.outputs.push_back({share.balances(), pieces});
    side -= share;
  }
}

// Merging the largest notes but five most quickly raises what one transaction can spend.
Pieces next_largest(const Stock& free, size_t part, size_t most, const Pieces& taken = {}) {
  return free.largest(part, most, taken, kInputs - 1);
}

std::optional<Job> split_sides(const Stock& free, size_t kept, bool splits_room) {
  constexpr int64_t kShare = 8;
  // Smaller ones could carry no full transactions, and their member is better off with few notes.
  constexpr int64_t kSmallestPiece = 5'000'00;
  Job job;
  Sums rest;
  const auto split = [&](size_t part, Sums (Sums::*side_of)() const) {
    const Pieces largest = free.largest(part, 1);
    if (largest.empty() || kept <= kInputs || 2 * free.count(part) > kept) return;
    const Sums side = (Sums::of(largest.front().balances).*side_of)();
    const auto pieces = uint16_t(std::bit_floor(kept + 1 - free.count(part)));
    Sums cut = side;
    for (size_t each = 0; each < Sums::kParts; ++each)
      cut.parts.at(each) = std::min(side[each], free.total()[each] / kShare);
    if (cut[part] / pieces < kSmallestPiece) return;
    if (std::ranges::count(job.inputs, largest.front()) == 0) {
      job.inputs.push_back(largest.front());
      rest += Sums::of(largest.front().balances);
    }
    job.outputs.push_back({cut.balances(), pieces});
    rest -= cut;
  };
  if (splits_room) split(0, &Sums::room);
  split(2, &Sums::money);
  if (job.inputs.empty()) return std::nullopt;
  if (rest != Sums{}) job.outputs.push_back({rest.balances()});
  return job;
}

}  // namespace

bool Supply::is_ample() const {
  constexpr int64_t kJobsCovered = 32;
  return std::ranges::all_of(
      kEachPart, [this](size_t part) { return taken[part] * kJobsCovered <= free.total()[part]; });
}

size_t notes_for_a_rush(size_t cores) {
  return cores <= 2 * kInputs ? kInputs : std::min(cores, kInputs * kInputs);
}

void sweep(Job& job, const Sums& change, size_t slots, const Supply& supply) {
  // With more spare notes than two rounds of merges can gather, the small ones do not matter yet.
  constexpr int64_t kScattered = kInputs * kInputs;
  // Of two outputs, a second side would take the one that the first needs to be split.
  std::vector parts(kEachPart.begin(), kEachPart.end());
  if (slots < ledger::kNotesPerTx) {
    const auto [room, money] = sides_of(job, change);
    if (notes_wanted(supply, job.inputs, money) > 1) parts = {1, 2};
    if (notes_wanted(supply, job.inputs, room) > 1) parts = {0};
  }
  const auto spare = [&](size_t part) { return surplus(supply, job.inputs, part); };
  while (job.inputs.size() < kInputs) {
    const size_t part = std::ranges::max(parts, {}, spare);
    const std::optional<Piece> smallest = supply.free.smallest_of_kind(part, job.inputs);
    if (spare(part) < 0 || !smallest) return;
    // The notes that are on their way are no use to the next jobs.
    if (supply.free.count(part) < job.inputs.size() + supply.busy_cores) return;
    const Pieces large = next_largest(supply.free, part, 1, job.inputs);
    job.inputs.push_back(spare(part) > kScattered && !large.empty() ? large.front() : *smallest);
  }
}

void cut(Job& job, const Sums& change, size_t slots, const Supply& supply, const Sums& awaited) {
  const Sides sides = sides_of(job, change);
  std::array<int64_t, 2> notes{};
  std::array<int64_t, 2> wanted{};
  for (size_t side = 0; side < sides.size(); ++side) {
    notes[side] = sides[side] != Sums{} ? 1 : 0;
    wanted[side] = notes_wanted(supply, job.inputs, sides[side] - awaited);
  }
  const auto lacking = [&](size_t side) { return wanted[side] - notes[side]; };
  const auto is_only_yielded = [&](size_t side) { return sides_of(job, {})[side] == Sums{}; };
  const auto pieces = [&](size_t side, int64_t outputs) -> uint16_t {
    return is_only_yielded(side) ? 1 : pieces_in_each(supply, sides[side], wanted[side], outputs);
  };
  // Without pieces, a member that turns busy with hardly any notes does best to triple them in each
  // round. What its requests yield then shares a note.
  for (size_t side = 0; side < sides.size(); ++side) {
    if (!job.is_full || !is_only_yielded(1 - side) || lacking(side) <= notes_to_keep(supply) / 2 ||
        pieces(side, 2) > 1) {
      continue;
    }
    add_outputs(job, sides[side], int64_t(slots));
    job.outputs.back().balances += sides[1 - side].balances();
    return;
  }
  for (size_t used = notes[0] + notes[1]; used < slots; ++used) {
    const size_t side = lacking(1) > lacking(0) ? 1 : 0;
    if (lacking(side) > 0) ++notes[side];
  }
  for (size_t side = 0; side < sides.size(); ++side) {
    add_outputs(job, sides[side], notes[side], pieces(side, notes[side]));
  }
}

Job merge(Job job, const Sums& change) {
  for (const Sums& side : sides_of(job, change)) add_outputs(job, side, 1);
  return job;
}

std::optional<Job> merge_for_gain(const Stock& free, double least_gain) {
  const auto gain = [&](size_t part) {
    if (free.count(part) <= kInputs) return 0.0;
    return double(sum_of(free.largest(part, kInputs - 1, {}, kInputs))[part]) /
           double(sum_of(free.largest(part, kInputs))[part]);
  };
  const size_t part = std::ranges::max(kEachPart, {}, gain);
  if (gain(part) <= least_gain) return std::nullopt;
  return merge({.inputs = next_largest(free, part, kInputs)});
}

std::optional<Job> split_for_a_rush(const Stock& free, size_t kept) {
  return split_sides(free, kept, /*splits_room=*/true);
}

std::optional<Job> split_cash_for_a_rush(const Stock& free, size_t kept) {
  return split_sides(free, kept, /*splits_room=*/false);
}

std::optional<Job> merge_surplus(const Stock& free, size_t kept) {
  const size_t part =
      std::ranges::max(kEachPart, {}, [&](size_t each) { return free.count(each); });
  const size_t count = free.count(part);
  if (count <= kept) return std::nullopt;
  const size_t inputs = std::min(kInputs, count + 1 - kept);
  return merge({.inputs = free.largest(part, inputs, {}, count - inputs)});
}

}  // namespace pledger::pool::plan
