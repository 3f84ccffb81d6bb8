#include "contracts/auction/rules/offer.h"

namespace pledger::auction {

notes::Content content_of(const Offer& offer) {
  return {{offer.rate, notes::Amount{offer.bidder}}, 1, notes::Spare{offer.lot.bytes}};
}

Offer offer_in(const notes::Content& content) {
  return {LotId{content.spare.value_or(notes::Spare{}).bytes},
          static_cast<notes::MemberId>(content.values[1].cents), content.values[0]};
}

Event event_of(const notes::Content& content, notes::MemberId sender) {
  const Offer offer = offer_in(content);
  return {.offer = offer, .is_award = offer.bidder != sender};
}

}  // namespace pledger::auction
