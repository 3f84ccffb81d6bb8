#include "validator/commit/placement.h"

#include "validator/commit/lead_places.h"

namespace pledger::validator {
namespace {

constexpr Duration kPlacementLookGap = 1s;
constexpr unsigned kLooksBeforeMove = 4;
constexpr size_t kTermsWithoutDelay = 4;
constexpr size_t kMostLookDoublings = 5;
constexpr Duration kTermsRemembered = 10min;

}  // namespace

void Placement::tick() {
  const Instant now = context_.now();
  const order::Core& core = ordering_.core();
  if (core.leader() && std::exchange(term_, core.term()) != core.term()) {
    terms_lately_.push_back(now);
    looks_ = 0;
  }
  std::erase_if(terms_lately_, [&](Instant began) { return now - began > kTermsRemembered; });
  if (!ordering_.leads() || is_looking_ || now < look_at_) return;
  look_at_ = now + kPlacementLookGap;
  look();
}

// Validators of release 0.6 report no round trips, so the lead stays while any of them runs.
void Placement::look() {
  const Distances& distances = context_.distances;
  const order::Membership& membership = ordering_.core().membership();
  const auto is_old = [&](ValidatorId id) {
    return id != context_.self() && context_.transport.reaches(id) &&
           !context_.transport.is_up_to_date(id);
  };
  std::vector<ValidatorId> ids = membership.voters;
  std::erase_if(ids, [&](ValidatorId id) { return !distances.is_serving(id); });
  const size_t majority = membership.voters.size() / 2 + 1;
  const size_t own = std::ranges::find(ids, context_.self()) - ids.begin();
  if (membership.is_joint() || ids.size() < majority || own == ids.size() ||
      std::ranges::any_of(membership.voters, is_old)) {
    return looked(term_, {});
  }
  RoundTripTable table;
  for (const ValidatorId one : ids) {
    std::vector<Duration>& row = table.emplace_back();
    for (const ValidatorId other : ids)
      row.push_back(distances.between(one, other).value_or(Distances::kLongest));
  }
  is_looking_ = true;
  offload(
      context_.threads.helpers, context_.threads.loop,
      [ids, table = std::move(table), majority, own,
       jitter = std::max(distances.jitter(), distances.queue())] {
        std::vector<ValidatorId> better;
        for (const size_t row : better_places(table, majority, own, jitter))
          better.push_back(ids[row]);
        return better;
      },
      lifetime_.guard(std::bind_front(&Placement::looked, this, term_)));
}

void Placement::looked(order::Term term, const std::vector<ValidatorId>& better) {
  is_looking_ = false;
  if (term != term_) return;
  std::erase_if(better_, [&](ValidatorId id) { return std::ranges::count(better, id) == 0; });
  if (looks_ == 0 || better_.empty()) {
    better_ = better;
    looks_ = 0;
  }
  if (better_.empty()) return;
  const size_t extra = terms_lately_.size() - std::min(terms_lately_.size(), kTermsWithoutDelay);
  // By lot, since one of them may be unable to keep the lead.
  if (++looks_ >= kLooksBeforeMove << std::min(extra, kMostLookDoublings))
    ordering_.tell().hand_over_to(any_of(better_));
}

}  // namespace pledger::validator
