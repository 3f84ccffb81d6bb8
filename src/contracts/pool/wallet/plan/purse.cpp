#include "contracts/pool/wallet/plan/purse.h"

#include "base/check.h"
#include "contracts/pool/rules/pair.h"
#include "contracts/pool/wallet/plan/weave.h"

namespace pledger::pool::plan {
namespace {

// Side by side, they would be read as a draw-and-pay.
bool look_like_halves(const Run::Offer& draw, const Run::Offer& pay) {
  return !draw.want->is_pair() && !pay.want->is_pair() &&
         could_be_halves(draw.want->request, pay.want->request);
}

bool is_draw(const Run::Offer& offer) { return offer.want->request.operation == Operation::draw; }

}  // namespace

Purse::Purse(const Capacity& capacity, const Stock& free, bool is_thrifty)
    : space_(capacity.registry, capacity.format, capacity.listeners),
      most_requests_(capacity.most_requests),
      free_(&free),
      is_thrifty_(is_thrifty) {
  const Sums& total = free.total();
  const bool is_room_scarcer = total[0] <= std::min(total[1], total[2]);
  if (!is_room_scarcer) std::ranges::reverse(needs_);
}

Purse::Purse(const Capacity& capacity, Pieces inputs)
    : space_(capacity.registry, capacity.format, capacity.listeners),
      most_requests_(capacity.most_requests),
      inputs_(std::move(inputs)) {}

bool Purse::add_to(Batch& space, const Run::Offer& offer) const {
  for (size_t keys = refusal_keys_; keys < offer.refusal_keys; ++keys) {
    if (!space.add(NumberedKey{Series::refusal, MemberId(keys), kMaxKeyValue})) return false;
  }
  for (size_t keys = window_keys_; keys < offer.window_keys; ++keys) {
    if (!space.add(NumberedKey{Series::window, *offer.want->request.to, kMaxKeyValue}))
      return false;
  }
  if (offer.needs_serial && offer.window_keys == 0 && !has_serial_ &&
      !space.add(key_of(Serial{offer.want->request.to.value(), Serial::kLastNumber, UINT32_MAX}))) {
    return false;
  }
  if (offer.stamp &&
      !space.add(key_of(Stamp{offer.want->request.to.value(), *offer.stamp, UINT64_MAX}))) {
    return false;
  }
  if (!offer.want->is_pair() || offer.only_pays())
    return space.add({offer.want->request, offer.outcome});
  const auto [draw, pay] =
      halves_of({offer.want->request, offer.outcome}, offer.want->round_of_draw);
  return space.add(draw) && space.add(pay);
}

bool Purse::has_space_for(const Run::Offer& offer) const {
  Batch space = space_;
  return !is_full() && add_to(space, offer) && !would_be_read_as_a_pair(offer);
}

// A payment may join its draw once another request would stand between the draws and it.
bool Purse::would_be_read_as_a_pair(const Run::Offer& offer) const {
  return std::ranges::any_of(offers_, [&](const Run::Offer& earlier) {
    return look_like_halves(offer, earlier) ||
           (look_like_halves(earlier, offer) && std::ranges::all_of(offers_, is_draw));
  });
}

Purse::Needs Purse::needs_with(const Run::Offer& offer) const {
  const bool joins_its_draw = std::ranges::any_of(
      offers_, [&](const Run::Offer& earlier) { return look_like_halves(earlier, offer); });
  Needs needs = needs_;
  for (Need& need : needs) {
    need.add(offer);
    need.is_ruled_out |= joins_its_draw && need.first_operation != Operation::draw;
  }
  return needs;
}

void Purse::Need::add(const Run::Offer& offer) {
  if (offer.outcome != Outcome::committed) return;
  Stretch& stretch = offer.want->request.operation == first_operation ? first : rest;
  stretch.change += offer.change();
  stretch.need = stretch.need.max(stretch.change.losses());
}

void Purse::add(const Run::Offer& offer) {
  PLEDGER_CHECK(add_to(space_, offer));
  has_serial_ |= offer.needs_serial;
  refusal_keys_ = std::max(refusal_keys_, offer.refusal_keys);
  window_keys_ = std::max(window_keys_, offer.window_keys);
  needs_ = needs_with(offer);
  is_weavable_ = stays_weavable_with(offer);
  offers_.push_back(offer);
  if (offer.outcome != Outcome::committed) return;
  change_ += offer.change();
  largest_ = largest_.max(offer.change().losses());
}

bool Purse::add_if_covered(const Run::Offer& offer, const Pieces& claimed) {
  if (!cover(needs_with(offer), claimed, &offer)) return false;
  add(offer);
  return true;
}

// The order of two requests with one reference decides whose cash the later one finds.
bool Purse::stays_weavable_with(const Run::Offer& offer) const {
  return is_weavable_ && may_be_woven(offer) &&
         std::ranges::none_of(offers_, [&](const Run::Offer& earlier) {
           return earlier.want->request.ref == offer.want->request.ref;
         });
}

std::vector<const Run::Offer*> Purse::offers_with(const Run::Offer* more) const {
  std::vector<const Run::Offer*> all;
  all.reserve(offers_.size() + 1);
  for (const Run::Offer& offer : offers_) all.push_back(&offer);
  if (more != nullptr) all.push_back(more);
  return all;
}

bool Purse::cover(const Needs& needs, Pieces claimed, const Run::Offer* more) {
  const bool is_weavable = more != nullptr ? stays_weavable_with(*more) : is_weavable_;
  std::erase_if(claimed, [&](const Piece& note) { return std::ranges::count(inputs_, note) > 0; });
  std::optional<Pieces> best;
  for (const Need& need : needs) {
    if (need.is_ruled_out) continue;
    const bool weaves = is_weavable && need.first.need != Sums{} && need.rest.need != Sums{};
    const Sums all = weaves ? weave(offers_with(more), *need.first_operation).need : need.all();
    std::optional<Pieces> inputs = inputs_;
    if ((sum_of(inputs_) - all).is_short())
      inputs = free_ != nullptr ? free_->cover(all, claimed) : std::nullopt;
    if (!inputs || (best && inputs->size() >= best->size())) continue;
    best = std::move(inputs);
    first_operation_ = need.first_operation;
    is_woven_ = weaves;
    if (!is_thrifty_) break;
  }
  if (best) inputs_ = std::move(*best);
  return best.has_value();
}

Job Purse::job() const {
  std::vector<const Run::Offer*> in_order = offers_with(nullptr);
  if (is_woven_) {
    in_order = weave(in_order, first_operation_.value()).order;
  } else {
    std::ranges::stable_partition(in_order, [this](const Run::Offer* offer) {
      return offer->want->request.operation == first_operation_;
    });
  }
  Job job{.inputs = inputs_,
          .receiver = space_.sends() ? counterparty() : std::nullopt,
          .needs_a_listener = space_.needs_a_listener()};
  for (const Run::Offer* offer : in_order) {
    job.items.push_back({offer->want->rank, offer->outcome, offer->only_pays()});
    if (offer->stamp) job.stamps[offer->want->rank] = *offer->stamp;
  }
  return job;
}

}  // namespace pledger::pool::plan
