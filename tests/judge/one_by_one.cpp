#include "judge/one_by_one.h"

#include <numeric>

#include "judge/invoice_cash.h"

namespace pledger::reference {
namespace {

// A search that runs out of these counts as a failure.
constexpr size_t kMostTries = 300'000;

// What a request comes to: nothing if it is refused, or else how much its line takes.
std::optional<Amount> run(Books& books, const Deed& deed) {
  if (!books.objections(deed).empty()) return std::nullopt;
  const Amount taken = books.taken(deed);
  books.commit(deed, taken);
  return taken;
}

void apply(Books& books, const Step& step, Amount taken) {
  if (step.first != nullptr && step.first->freezes) {
    books.is_frozen = *step.first->freezes;
  } else if (step.outcome == Outcome::committed) {
    books.commit(step.deed, taken);
  }
}

bool is_refusal_true(const Books& books, const Step& step) {
  const Deed& deed = step.deed;
  const bool is_over_line = deed.is_pair && deed.amount > books.borrowed[deed.other].available();
  return books.objections(deed).contains(step.outcome) ||
         (step.outcome == Outcome::no_room && is_over_line);
}

// Whether `retry` paid once more from a draw that the repayment names, and that came before both.
// A repayment that leaves enough of its cash for the retry does not count.
bool takes_returned_cash(const Record& record, const Step& repayment, const Step& retry) {
  using enum Operation;
  if (!retry.deed.is_pair || retry.deed.draws || retry.outcome != Outcome::committed) return false;
  const std::string& ref = retry.last->ref;
  if (repayment.outcome != Outcome::committed || !repayment.last->is({repay, ref})) return false;
  bool was_paid = false;
  Place payment;
  const Event* came_back = record.events.data();
  for (const Event& event : std::span(record.events.data(), retry.last)) {
    if (!event.has_committed()) continue;
    if (event.is({draw, ref}) && &event > repayment.last) return false;
    if (event.is({pay, ref})) payment = event.deed.payment;
    if (event.deed.operation == return_payment && event.deed.payment == payment) came_back = &event;
    was_paid = event.is({pay, ref}) || (was_paid && !event.is({draw, ref}));
  }
  // If the payment came back only after the repayment, that has been taken off the retry's cash.
  if (was_paid && came_back > repayment.last)
    return cash_left_for(record, ref, retry.last->position) < retry.deed.amount;
  const Amount left = cash_left_for(record, ref, std::min(repayment.last, retry.last)->position);
  return was_paid && left < repayment.deed.amount + retry.deed.amount;
}

// Such a retry lacks its own cash, whatever the party has.
bool exceeds_its_draw(const Record& record, const Step& step) {
  if (!step.deed.is_pair || step.deed.draws) return false;
  return std::any_of(record.events.data(), step.last, [&](const Event& event) {
    return event.is({Operation::draw, step.last->ref}) && event.has_committed() &&
           event.deed.amount < step.deed.amount;
  });
}

class Search {
 public:
  Search(const Record& record, const std::vector<Step>& steps, bool keeps_order)
      : opening_(record.opening) {
    std::map<const Entry*, size_t> of_entry;
    for (const Step& step : steps) {
      if (step.outcome >= Outcome::rejected) continue;
      of_entry[step.entry] = nodes_.size();
      nodes_.push_back({step, excuses_of(record, step), exceeds_its_draw(record, step)});
    }
    for (Node& node : nodes_) {
      for (size_t other = 0; other < nodes_.size(); ++other) {
        if (takes_returned_cash(record, nodes_[other].step, node.step)) node.precedes = other;
      }
      if (!keeps_order || node.step.entry == nullptr) continue;
      for (const size_t earlier : node.step.entry->follows) {
        // A row that it repeats from another file waits for the approvals above it there.
        const Entry& above = record.entries[earlier];
        node.unblocked = std::max(node.unblocked, above.started.value_or(node.step.ended));
        for (const size_t first : above.follows) {
          node.unblocked =
              std::max(node.unblocked, record.entries[first].started.value_or(node.step.ended));
        }
        const auto found = of_entry.find(&record.entries[earlier]);
        if (found != of_entry.end()) node.follows.push_back(found->second);
      }
    }
    is_placed_.resize(nodes_.size());
    for (const Way way : {Way::as_ended, Way::as_entered, Way::thorough}) {
      way_ = way;
      tried_.clear();
      if (!place_the_rest(opening_, 0)) continue;
      obstacle_ = nullptr;
      return;
    }
  }

  // The step at which the longest order gets stuck, or null if there is a whole one.
  const Step* obstacle() const { return obstacle_; }

 private:
  // Which orders are tried first. All are held to the same rules.
  enum class Way : uint8_t { as_ended, as_entered, thorough };

  struct Node {
    const Step& step;
    std::vector<const Event*> surprises;
    bool exceeds_its_draw = false;
    Instant unblocked = step.began;  // From then on, nothing that it follows awaited approval.
    std::vector<size_t> follows{};
    std::optional<size_t> precedes{};
  };

  // A surprise cannot make a refusal false, unless that rests on a request which travels with it.
  static std::vector<const Event*> excuses_of(const Record& record, const Step& step) {
    std::vector<const Event*> unknown = surprises(record, step);
    const bool may_be_false = std::ranges::any_of(unknown, [&](const Event* surprise) {
      return std::ranges::any_of(record.events, [&](const Event& event) {
        if (event.position != step.first->position || !event.has_committed()) return false;
        // Without refusal keys, each copy may have refused for its own requests (ANSWER-30).
        if (surprise->sending) return record.format < ledger::Format::v4;
        return step.outcome == Outcome::no_room && &event < step.first &&
               has_counterparty(surprise->deed.operation) && has_counterparty(event.deed.operation);
      });
    });
    if (step.outcome != Outcome::committed && !may_be_false) unknown.clear();
    return unknown;
  }

  // After the steps that are placed, as the wallet expected them when it sent `step`.
  Books without(std::span<const Event* const> unknown, const Step& step) const {
    Books books = opening_;
    for (const Step* placed : order_) {
      if (std::ranges::count(unknown, placed->last) > 0) continue;
      const bool was_foreseen = placed->last != nullptr && placed->last > unknown.front() &&
                                placed->last->position <= step.last->position;
      apply(books, *placed, was_foreseen ? books.taken(placed->deed) : placed->taken);
    }
    return books;
  }

  bool explains(const Books& books, const Node& node) const {
    const Step& step = node.step;
    const Deed& deed = step.deed;
    if (step.outcome == Outcome::committed) {
      if (!node.surprises.empty()) return books.objections_of_ledger(deed).empty();
      return books.objections(deed).empty() && books.taken(deed) == step.taken;
    }
    if (is_refusal_true(books, step)) return true;
    for (std::span unknown = node.surprises; !unknown.empty(); unknown = unknown.subspan(1)) {
      if (is_refusal_true(without(unknown, step), step)) return true;
    }
    return false;
  }

  bool may_pass_earlier_ones(const Books& books, const Node& node) const {
    Books in_order = books;
    Books passing = books;
    const auto ahead = run(passing, node.step.deed);
    for (const size_t earlier : node.follows) {
      if (is_placed_[earlier]) continue;
      const Node& passed = nodes_[earlier];
      const auto in_its_turn = run(in_order, passed.step.deed);
      if (in_its_turn != run(passing, passed.step.deed)) return false;
      const bool takes_a_balance = passed.step.deed.operation <= Operation::pay;
      const bool was_bound = in_its_turn && takes_a_balance &&
                             passed.unblocked <= node.step.began &&
                             node.step.outcome == Outcome::committed;
      if (was_bound && passed.step.outcome != Outcome::committed) return false;
    }
    return run(in_order, node.step.deed) == ahead && in_order == passing;
  }

  // One that was passed commits only on what it would have had without those that passed it. But
  // one that was waiting for an approval held no money, and takes the books as it then finds them.
  bool lives_off_later_ones(const Books& with_them, const Node& node) const {
    const Deed& deed = node.step.deed;
    const bool has_lost_a_race = !with_them.objections(deed).empty();
    if (node.step.outcome != Outcome::committed || has_lost_a_race) return false;
    const size_t index = &node - nodes_.data();
    std::set<const Step*> later;
    for (const Node& other : nodes_) {
      if (!is_placed_[&other - nodes_.data()] || other.step.outcome != Outcome::committed) continue;
      if (std::ranges::count(other.follows, index) > 0 &&
          node.unblocked <= other.step.first->sending->at)
        later.insert(&other.step);
    }
    if (later.empty()) return false;
    Books books = opening_;
    for (const Step* placed : order_) {
      if (!later.contains(placed)) apply(books, *placed, placed->taken);
    }
    const bool have_others_spent_it =
        std::min({books.free_room(), books.drawn, books.free_cash()}) < Amount{};
    return !have_others_spent_it &&
           (!books.objections(deed).empty() || books.taken(deed) < with_them.taken(deed));
  }

  bool may_come_next(const Books& books, const Node& node, bool is_due) const {
    const Deed& deed = node.step.deed;
    if (node.step.entry == nullptr) {
      if (deed.is_received) return is_due;
      if (deed.operation == Operation::return_payment) return books.is_returning(deed.payment);
      // Its transaction may list it behind requests that were judged after it.
      if (deed.operation == Operation::cancel && !is_due)
        return books.accepted_late.contains(deed.payment) && books.objections(deed).empty();
      return is_due || (deed.operation == Operation::release && books.objections(deed).empty() &&
                        deed.amount <= books.borrowed[deed.other].room_kept_for_cut());
    }
    if (node.precedes && is_placed_[*node.precedes]) return false;
    if (node.exceeds_its_draw && node.step.outcome == Outcome::no_cash) return true;
    return explains(books, node) && may_pass_earlier_ones(books, node) &&
           !lives_off_later_ones(books, node);
  }

  bool place_the_rest(const Books& books, size_t placed) {
    if (placed == nodes_.size()) return true;
    if (tried_.size() == kMostTries || !tried_.emplace(is_placed_, books).second) return false;
    const size_t oldest = std::ranges::find(is_placed_, false) - is_placed_.begin();
    if (placed >= most_placed_) {
      most_placed_ = placed;
      obstacle_ = &nodes_[oldest].step;
    }
    std::vector<size_t> candidates(nodes_.size() - oldest);
    std::iota(candidates.begin(), candidates.end(), oldest);
    if (way_ == Way::as_entered) {
      std::ranges::stable_sort(candidates, {},
                               [this](size_t index) { return nodes_[index].step.began; });
    }
    std::ranges::stable_partition(candidates, [this](size_t index) {
      return nodes_[index].step.outcome != Outcome::committed;
    });
    for (const size_t index : candidates) {
      const Node& node = nodes_[index];
      const Step& step = node.step;
      if (is_placed_[index] || (index > oldest && step.began >= nodes_[oldest].step.ended))
        continue;
      if (!may_come_next(books, node, index == oldest)) continue;
      Books after = books;
      apply(after, step, step.taken);
      is_placed_[index] = true;
      order_.push_back(&step);
      if (place_the_rest(after, placed + 1)) return true;
      order_.pop_back();
      is_placed_[index] = false;
      // A refusal changes no books, so it hardly ever helps to put one off.
      if (step.outcome != Outcome::committed && way_ != Way::thorough) break;
    }
    return false;
  }

  Books opening_;
  std::vector<Node> nodes_;
  std::vector<bool> is_placed_;
  std::vector<const Step*> order_;
  std::set<std::pair<std::vector<bool>, Books>> tried_;
  Way way_{};
  size_t most_placed_ = 0;
  const Step* obstacle_ = nullptr;
};

}  // namespace

void check_one_by_one(const Record& record, const std::vector<Step>& steps) {
  const Step* out_of_order = Search(record, steps, true).obstacle();
  if (out_of_order == nullptr) return;
  if (const Step* unexplained = Search(record, steps, false).obstacle()) {
    throw Broken{"no_false_refusal", "no order at all explains " + to_string(*unexplained)};
  }
  throw Broken{"order", "only overtaking explains " + to_string(*out_of_order)};
}

}  // namespace pledger::reference
