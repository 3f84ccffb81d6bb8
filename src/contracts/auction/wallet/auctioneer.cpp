#include "contracts/auction/wallet/auctioneer.h"

#include "contracts/auction/rules/relation.h"

namespace pledger::auction {

using notes::MemberId;
using wallet::Request;
using wallet::SealView;

Result<> Auctioneer::check_request(const SealView& head, const notes::Member& self,
                                   const Request& request) const {
  const Result<Lot> lot = lot_of(head.fields, self.id, request);
  PLEDGER_TRY(lot);
  if (request.operation == kBid) return check_bid(self, *lot, rate_of(request));
  if (lot->seller != self.id) return fail("not_allowed", "only the seller can close an auction");
  if (request.to && !book_.bid_of(id_of(*lot), *request.to)) {
    return fail("not_found", "this bank has made no bid for this invoice");
  }
  return {};
}

std::optional<wallet::Outcome> Auctioneer::refusal(const SealView& head, const notes::Member& self,
                                                   const Request& request) const {
  const Lot lot = lot_of(head.fields, self.id, request).value();
  if (const auto earlier = made_before(head.fields, lot, self.id, request.operation)) {
    return same_content(*earlier, request) ? kMadeBefore : kOtherMadeBefore;
  }
  if (!self.may_start_business()) return kSuspended;
  if (request.to && !head.registry().find(*request.to)->may_start_business())
    return kWinnerSuspended;
  if (request.operation != kBid) return std::nullopt;
  const Listing listing = find_listing(head.fields, id_of(lot)).value();
  if (listing.closed) return kClosed;
  if (!has_listed_key(self, listing.keys)) return kKeyNotListed;
  return listing.bids >= lot.max_bids ? std::optional(kFull) : std::nullopt;
}

std::optional<Request> Auctioneer::made_before(const ledger::Fields& fields, const Lot& lot,
                                               MemberId self, wallet::Operation operation) const {
  if (operation == kList) {
    if (const auto listed = listed_as(fields, self, lot.invoice)) return list_request(*listed);
  } else if (operation == kBid) {
    if (const auto bid = book_.bid_of(id_of(lot), self))
      return bid_request(lot, bid->event.offer.rate);
  } else if (find_listing(fields, id_of(lot)).value().closed) {
    const auto award = book_.award_of(id_of(lot));
    return close_request(lot, award ? std::optional(award->event.offer.bidder) : std::nullopt);
  }
  return std::nullopt;
}

std::optional<notes::MemberId> Auctioneer::receiver_of(const SealView& head,
                                                       const Request& request) const {
  if (request.operation != kBid) return request.to;
  const auto lot = lot_of(head.fields, host().follower().self()->id, request);
  return lot ? std::optional(lot->seller) : std::nullopt;
}

Result<wallet::Built> Auctioneer::build(const SealView& head, const Request& request,
                                        notes::Frame frame) const {
  const Lot lot = lot_of(head.fields, frame.sender.member.id, request).value();
  Move move = List{bank_keys_of(head.registry())};
  if (request.operation == kBid)
    move = Bid{rate_of(request), find_listing(head.fields, id_of(lot)).value().keys};
  if (request.operation == kClose) move = Close{};
  if (request.to) {
    const auto [event, position] = book_.bid_of(id_of(lot), *request.to).value();
    move = Close{notes::Input{*event.received, position, 0, host().follower().path(position)}};
  }
  Result<MoveWitness> witness = make_witness(head.registry(), frame.key, lot, move);
  PLEDGER_TRY(witness);
  witness->requests = std::move(frame.requests);
  witness->counters = frame.counters;
  witness->memo = std::move(frame.memo);
  witness->earlier_keys = std::move(frame.earlier_keys);
  return witness->statement(head.ledger, head.anchor()).map([&](ledger::Statement&& statement) {
    return wallet::Built{std::move(statement), std::make_shared<MoveWitness>(std::move(*witness))};
  });
}

void Auctioneer::on_sent(const SealView&, ledger::Position position,
                         const notes::OwnTransaction& transaction) {
  if (const auto& sent = transaction.record.sent) {
    book_.add({event_of(sent->content, host().follower().self()->id), position});
  }
}

std::optional<wallet::Transfer> Auctioneer::on_received(const SealView& seal,
                                                        const wallet::Finding& finding,
                                                        const notes::ReceivedNote& note) {
  Event event = event_of(note.held.note.content, finding.sender);
  event.received = note.held;
  book_.add({event, finding.position});
  if (!event.is_award) host().follower().keep(finding.position);  // To award it.
  // History had no lines for the auction before format 2, and a restore must give the same lines.
  if (seal.header.format == ledger::Format::v1) return std::nullopt;
  const Lot lot = find_listing(seal.fields, event.offer.lot).value().lot;
  const Request bid = bid_request(lot, event.offer.rate);
  return wallet::Transfer{finding.sender, event.is_award ? kClose : kBid, bid.amount, bid.ref,
                          event.is_award ? Bytes() : bid.details};
}

}  // namespace pledger::auction
