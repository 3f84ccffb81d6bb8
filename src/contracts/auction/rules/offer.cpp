#include "contracts/auction/rules/offer.h"

#include "notes/boxes.h"

namespace pledger::auction {

notes::Content content_of(const Offer& offer) {
  return {{offer.rate, notes::Amount{offer.bidder}}, 1, notes::Spare{offer.lot.bytes}};
}

Offer offer_in(const notes::Content& content) {
  return {LotId{content.spare.value_or(notes::Spare{}).bytes},
          static_cast<notes::MemberId>(content.values[1].cents), content.values[0]};
}

std::optional<Event> read(const pool::State& pool, const notes::ViewingKey& key,
                          notes::MemberId self, notes::MemberId sender, const ledger::ScanRow& row,
                          const ledger::DetailRow* detail) {
  const notes::Scope scope{pool.scope().ledger, contract()};
  Event event;
  if (sender != self) {
    const auto note = notes::open_received(scope, pool.registry(), key, self, sender, row);
    if (!note) return std::nullopt;
    event = {.offer = offer_in(note->held.note.content), .received = note->held};
  } else {
    const auto own =
        detail ? notes::open_own(scope, pool.registry(), key, self, row, *detail) : std::nullopt;
    if (!own || !own->record.sent) return std::nullopt;
    event.offer = offer_in(own->record.sent->content);
  }
  event.is_award = event.offer.bidder != sender;
  return event;
}

}  // namespace pledger::auction
