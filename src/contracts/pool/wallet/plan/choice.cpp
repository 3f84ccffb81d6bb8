#include "contracts/pool/wallet/plan/choice.h"

namespace pledger::pool::plan {
namespace {

using Pieces = std::vector<Piece>;

Sums sum_of(const Pieces& pieces) {
  Sums sum;
  for (const Piece& piece : pieces) sum += Sums::of(piece.balances);
  return sum;
}

// What some notes can do for a batch.
struct Trial {
  Basket carried;
  Sums lack;  // What the notes would need besides, to carry the rest in order of entry.
};

// A single request may run after later ones, to use what they yield. A file's rows may not, so
// that they are still covered in order if the transaction is lost.
Trial try_out(const Entries& batch, Basket basket, const Sums& held) {
  Entries rest = batch;
  for (bool is_first_pass = true;; is_first_pass = false) {
    const auto carry = [&](const Entry* entry) {
      if (entry->want.in_file && !is_first_pass) return false;
      if (entry->commits() &&
          (held + basket.change_of_notes() + entry->change_of_notes()).is_short())
        return false;
      if (!basket.allows(*entry)) return false;
      basket.add(*entry);
      return true;
    };
    if (std::erase_if(rest, carry) == 0) break;
  }
  Sums lack;
  if (rest.empty()) return {std::move(basket), lack};
  Sums left = held;
  for (const Entry* entry : batch) {
    if (entry->commits()) lack = lack.max((left += entry->change_of_notes()).losses());
  }
  // That order may be one that overtakes too much, so each that could go next counts too.
  for (const Entry* entry : rest) {
    if (basket.allows(*entry))
      lack = lack.max((held + basket.change_of_notes() + entry->change_of_notes()).losses());
  }
  return {std::move(basket), lack};
}

// Adds notes to `inputs` until they cover the batch, there are six, or `pick` finds none. The
// parts that are lacking take turns, so that one of them cannot use up the inputs.
Trial cover(const Entries& batch, const Basket& basket, Pieces& inputs, auto pick) {
  std::array<size_t, Sums::kParts> turns{};
  while (true) {
    Trial trial = try_out(batch, basket, sum_of(inputs));
    std::array<size_t, Sums::kParts> parts{0, 1, 2};
    std::ranges::stable_sort(
        parts, {}, [&](size_t part) { return std::pair(turns[part] > 0, -trial.lack[part]); });
    std::optional<Piece> piece;
    for (const size_t part : parts) {
      if (piece || trial.lack[part] == 0 || inputs.size() == kInputs) continue;
      piece = pick(part, trial.lack[part]);
      ++turns[part];
    }
    if (!piece) return trial;
    inputs.push_back(*piece);
  }
}

struct Choice {
  Pieces inputs;
  Basket carried;
};

// Takes the smallest note that covers what is lacking, or else the largest.
Choice choose(const Entries& batch, const Basket& basket, const Supply& supply, Pieces reserved) {
  Pieces inputs;
  const auto pick = [&](size_t part, Sums::Cents lack) {
    auto piece = supply.free.smallest_with(part, lack, reserved);
    if (!piece) piece = supply.free.largest(part, reserved);
    if (piece) reserved.push_back(*piece);
    return piece;
  };
  Trial trial = cover(batch, basket, inputs, pick);
  return {std::move(inputs), std::move(trial.carried)};
}

// The free notes that would cover the batch together with notes on their way, if any do.
std::optional<Pieces> reserve(const Entries& batch, const Basket& basket, const Supply& supply) {
  std::vector<Balances> coming = supply.coming;
  Pieces reserved;
  const auto pick = [&](size_t part, Sums::Cents) -> std::optional<Piece> {
    const auto value = [part](const Balances& balances) { return balances.values()[part]; };
    const auto free = supply.free.largest(part, reserved);
    const auto best = std::ranges::max_element(coming, {}, value);
    if (best != coming.end() && value(*best) > (free ? value(free->balances) : Amount{})) {
      return Piece{.balances = std::exchange(*best, {})};
    }
    if (free) reserved.push_back(*free);
    return free;
  };
  Pieces inputs;
  const Trial trial = cover(batch, basket, inputs, pick);
  const bool will_do = trial.lack == Sums{} && inputs.size() > reserved.size();
  return will_do ? std::optional(std::move(reserved)) : std::nullopt;
}

Job job_of(Choice choice, size_t most_notes) {
  Job job{.inputs = std::move(choice.inputs)};
  size_t slots = ledger::kNotesPerTx;
  for (const Entry* entry : choice.carried.entries()) {
    job.items.push_back({entry->want.ticket, *entry->outcome});
    if (entry->commits() && entry->want.request.to) slots = ledger::kNotesPerTx - 1;
  }
  Sums left = sum_of(job.inputs) + choice.carried.change_of_notes();
  for (size_t notes = std::min(most_notes, slots); notes > 0; --notes) {
    Sums share = left;
    for (Sums::Cents& part : share.parts) part /= notes;
    if (share != Sums{}) job.outputs.push_back({share.balances()});
    left -= share;
  }
  return job;
}

// Notes to merge. Where a balance is scattered over many, the largest go first, since that most
// quickly raises what one transaction can spend.
Pieces surplus_of(const Stock& free, size_t kept, size_t most, const Pieces& taken) {
  const auto part = free.most_scattered(kept);
  return free.beyond(part, part ? kInputs - 1 : kept, most, taken);
}

void sweep(Pieces& inputs, const Supply& supply) {
  const Pieces surplus = surplus_of(supply.free, supply.kept, kInputs - inputs.size(), inputs);
  inputs.insert(inputs.end(), surplus.begin(), surplus.end());
}

Entries in_order_of_entry(Entries entries) {
  std::ranges::sort(entries, {}, &Entry::rank);
  return entries;
}

}  // namespace

std::optional<Job> choose_notes(const Entries& batch, const Basket& basket, const Supply& supply) {
  Choice choice = choose(batch, basket, supply, {});
  if (choice.carried.entries().size() == batch.size()) {
    sweep(choice.inputs, supply);
    const size_t free = supply.free.size() - choice.inputs.size();
    return job_of(std::move(choice), free < supply.kept ? supply.kept - free : 1);
  }
  if (const auto reserved = reserve(batch, basket, supply)) {
    // The others go ahead, on no more notes than they need.
    choice = choose(batch, basket, supply, *reserved);
    Choice fewer = choose(in_order_of_entry(choice.carried.entries()), basket, supply, *reserved);
    if (fewer.carried.entries().empty()) return std::nullopt;
    return job_of(std::move(fewer), 1);
  }
  // Merging a few notes as they arrive would only keep them all in flight.
  const bool is_worth_merging = choice.inputs.size() == kInputs ||
                                (choice.inputs.size() > 1 && supply.coming.size() < kInputs);
  if (choice.carried.entries().empty() && !is_worth_merging) return std::nullopt;
  return job_of(std::move(choice), 1);
}

std::optional<Job> merge_surplus(const Stock& free) {
  Job job{.inputs = surplus_of(free, kNotesKept, kInputs, {})};
  if (job.inputs.size() < kInputs) return std::nullopt;
  job.outputs.push_back({sum_of(job.inputs).balances()});
  return job;
}

}  // namespace pledger::pool::plan
