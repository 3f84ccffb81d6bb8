#include "contracts/pool/wallet/plan/packing.h"

#include <algorithm>
#include <limits>

namespace pledger::wallet::plan {
namespace {

// Sharing a proof is worth tying up at most this many times what the requests need.
constexpr int64_t kMostCoverForSharing = 3;
constexpr int64_t kLargeShare = 50;  // A large request is at least a fiftieth of its wave.

struct ByAmount {
  using is_transparent = void;
  bool operator()(const Want& a, const Want& b) const {
    return std::tie(a.amount, a.ticket) < std::tie(b.amount, b.ticket);
  }
  bool operator()(const Want& want, Amount amount) const { return want.amount < amount; }
  bool operator()(Amount amount, const Want& want) const { return amount < want.amount; }
};

// Requests of one operation and counterparty, which may share a transaction.
using Company = absl::btree_set<Want, ByAmount>;

class Packer {
 public:
  Packer(Stock& stock, const Policy& policy, bool crowded, const Wave& wave)
      : stock_(stock),
        policy_(policy),
        crowded_(crowded),
        needed_(sum_of(wave)),
        rows_(wave.size()) {}

  // Moves companions from `others` to the draft.
  std::optional<Draft> draft_for(const Want& first, Company& others) {
    size_t requests = std::min(policy_.max_requests(), 1 + others.size());
    std::optional<Draft> draft;
    for (; requests > 0; --requests) {
      draft = cover(first, first.amount + sum_of_smallest(others, requests - 1), requests);
      if (draft) break;
    }
    if (draft) {
      draft->serve(first);
      add_companions(*draft, others);
    }
    needed_ -= draft ? sum_of(draft->wants) : first.amount;
    rows_ -= draft ? draft->wants.size() : 1;
    return draft;
  }

 private:
  static Amount sum_of_smallest(const Company& wants, size_t count) {
    Amount sum;
    for (auto want = wants.begin(); count > 0; --count, ++want) sum += want->amount;
    return sum;
  }

  // So few pieces that most requests must wait, and each piece should fan out on its own.
  bool must_fan_out(const Shelf& shelf) const { return shelf.size() * kMaxInputs < rows_; }

  size_t most_inputs(const Shelf& shelf, const Want& first, size_t positions) const {
    const bool is_large = first.amount.cents >= needed_.cents / kLargeShare;
    return !crowded_ && must_fan_out(shelf) && !is_large ? 1 : positions;
  }

  // The scarcer the pieces, the more change a request may leave in order to use fewer.
  double fair_waste(const Shelf& shelf) const {
    if (must_fan_out(shelf)) return std::numeric_limits<double>::infinity();
    const double spare = std::max(0.0, real(shelf.total()) / real(needed_) - 1);
    // Most requests leave much less than they may, so each may leave twice its share.
    return shelf.size() < kMaxInputs * rows_ ? 2 * spare : std::min(spare, kUsualWaste);
  }

  // Each further input uses up a piece, so it is better to keep an average one busy.
  double fair_change(const Shelf& shelf, Amount need) const {
    if (shelf.empty()) return 0;
    const double average = real(shelf.total()) / static_cast<double>(shelf.size());
    return std::max(fair_waste(shelf) * real(need), average);
  }

  std::optional<Draft> cover(const Want& first, Amount need, size_t requests) {
    const Side side = source_of(first.operation);
    const size_t most = kPositions - requests;
    const auto take = [&](Side from, size_t positions) {
      return take_from(from, need, most_inputs(stock_.sealed(from), first, positions), requests);
    };
    Claims claims = take(side, most);
    if (claims.empty() && side == Side::cash) claims = take(Side::paired, most);
    if (claims.empty() && side == Side::paired && most >= 2) {
      // Debt whose cash was paid out, with cash that was paid in.
      const Claims debt = take(Side::debt, most / 2);
      if (!debt.empty()) claims = take(Side::cash, most - debt.size());
      if (claims.empty()) stock_.put_back(debt);
      if (!claims.empty()) claims.insert(claims.end(), debt.begin(), debt.end());
    }
    if (claims.empty()) return std::nullopt;
    Draft draft;
    for (const Claim& claim : claims) draft.spend(claim.piece());
    return draft;
  }

  Claims take_from(Side side, Amount need, size_t most, size_t requests) {
    Shelf& shelf = stock_.sealed(side);
    const auto items = crowded_ ? shelf.take_largest(need, most)
                                : shelf.take_closest(need, most, fair_change(shelf, need));
    Claims claims;
    if (!crowded_ && requests > 1 && sum_of(items).cents / kMostCoverForSharing > need.cents) {
      shelf.put(items);
      return claims;
    }
    for (const Shelf::Item& item : items) claims.push_back({side, true, item});
    return claims;
  }

  // Adds as many as fit, each as large as it can be while the rest still do.
  void add_companions(Draft& draft, Company& others) const {
    const Side side = source_of(draft.wants.front().operation);
    size_t count = std::min({draft.free_positions(), policy_.max_requests() - 1, others.size()});
    while (sum_of_smallest(others, count) > most_on(side, draft.left)) --count;
    for (; count > 0; --count) {
      const Amount room = most_on(side, draft.left) - sum_of_smallest(others, count - 1);
      const auto chosen = std::prev(others.upper_bound(room));
      draft.serve(*chosen);
      others.erase(chosen);
    }
  }

  Stock& stock_;
  const Policy& policy_;
  bool crowded_;
  Amount needed_;  // By the requests that are still to be packed.
  size_t rows_;
};

}  // namespace

Packing pack(Wave wave, Stock& stock, const Policy& policy, size_t slots, bool crowded) {
  std::map<std::pair<Operation, std::optional<notes::MemberId>>, Company> companies;
  for (const Want& want : wave) companies[{want.operation, want.to}].insert(want);
  // Large requests have the fewest pieces to choose from. With few slots, none may be overtaken.
  if (!crowded) std::sort(wave.rbegin(), wave.rend(), ByAmount{});

  Packing packing;
  Packer packer(stock, policy, crowded, wave);
  for (const Want& want : wave) {
    Company& company = companies[{want.operation, want.to}];
    if (company.erase(want) == 0) continue;
    if (packing.drafts.size() == slots) {
      packing.without_slot.push_back(want);
    } else if (auto draft = packer.draft_for(want, company)) {
      packing.drafts.push_back(std::move(*draft));
    } else {
      packing.blocked.push_back(want);
    }
  }
  std::sort(packing.blocked.rbegin(), packing.blocked.rend(), ByAmount{});
  return packing;
}

}  // namespace pledger::wallet::plan
