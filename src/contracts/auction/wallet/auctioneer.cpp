#include "contracts/auction/wallet/auctioneer.h"

#include "consortium/governance.h"

namespace pledger::wallet {

using auction::Listing;

void Auctioneer::list(const std::string& invoice, Amount face_value, uint32_t max_bids, Done done) {
  const auto decide = [=](const ledger::Fields& fields, MemberId self) -> Result<Next> {
    const Result<std::string> ref = notes::normalise_ref(invoice);
    PLEDGER_TRY(ref);
    const auction::Lot lot{self, *ref, face_value, max_bids};
    for (const Listing& listing : auction::all_listings(fields)) {
      if (listing.lot == lot) return Next{listing};
      if (listing.lot.seller == self && listing.lot.invoice == lot.invoice) {
        return fail("conflict", "this invoice was listed before, on other terms");
      }
    }
    return Next{{lot}, auction::List{}};
  };
  start(decide, std::move(done));
}

void Auctioneer::bid(const auction::LotId& lot, auction::Rate rate, Done done) {
  const auto decide = [=, this](const ledger::Fields& fields, MemberId self) -> Result<Next> {
    const Result<Listing> listing = auction::find_listing(fields, lot);
    PLEDGER_TRY(listing);
    if (const auto earlier = book_.bid_of(lot, self)) {
      if (earlier->event.offer.rate == rate) return Next{*listing};
      return fail("conflict", "this bank has already bid another rate for this invoice");
    }
    if (listing->closed) return fail("auction_closed", "the seller has closed this auction");
    if (listing->bids >= listing->lot.max_bids) {
      return fail("auction_full", "this auction has all the bids that it takes");
    }
    return Next{*listing, auction::Bid{rate}};
  };
  start(decide, std::move(done));
}

void Auctioneer::close(const auction::LotId& lot, std::optional<MemberId> winner, Done done) {
  const auto decide = [=, this](const ledger::Fields& fields, MemberId self) -> Result<Next> {
    const Result<Listing> listing = auction::find_listing(fields, lot);
    PLEDGER_TRY(listing);
    if (listing->lot.seller != self)
      return fail("not_allowed", "only the seller can close an auction");
    if (listing->closed) {
      const auto award = book_.award_of(lot);
      if (award ? award->event.offer.bidder == winner : !winner) return Next{*listing};
      return fail("conflict", "this auction was closed before, with another result");
    }
    if (!winner) return Next{*listing, auction::Close{}};
    const auto won = book_.bid_of(lot, *winner);
    if (!won) return fail("not_found", "this bank has made no bid for this invoice");
    const ledger::TreePath path = wallet_.follower().path(won->position);
    return Next{*listing,
                auction::Close{notes::Input{*won->event.received, won->position, 0, path}}};
  };
  start(decide, std::move(done));
}

void Auctioneer::start(decltype(Errand::decide) decide, Done done) {
  wallet_.follower().catch_up(
      next_step(std::make_shared<Errand>(Errand{std::move(decide), std::move(done)})));
}

Task Auctioneer::next_step(const ErrandPtr& errand) {
  return lifetime_.guard([this, errand] {
    if (const Result<> going = attempt(errand); !going) errand->done(fail(going.error()));
  });
}

Result<> Auctioneer::attempt(const ErrandPtr& errand) {
  const SealView& head = *wallet_.follower().head();
  const notes::Member* self = wallet_.follower().self();
  if (self == nullptr) return fail("not_a_member", "this party has not been admitted yet");
  if (!consortium::is_deployed(head.fields, auction::contract())) {
    return fail("not_deployed",
                std::string("the banks have not yet deployed ") + auction::kRelation);
  }
  const Result<Next> next = errand->decide(head.fields, self->id);
  PLEDGER_TRY(next);
  if (!next->move) {
    errand->done(next->listing);
    return {};
  }

  const auto witness = auction::make_witness(head.registry(), key_, next->listing.lot, *next->move);
  PLEDGER_TRY(witness);
  const auto statement = witness->statement(head.ledger, head.anchor());
  PLEDGER_TRY(statement);
  proving_.prove(head.ledger, {*statement, std::make_shared<auction::MoveWitness>(*witness)},
                 lifetime_.guard([this, errand](const Result<ledger::Transaction>& proved) {
                   proved ? send(errand, *proved) : errand->done(fail(proved.error()));
                 }));
  return {};
}

// Whatever the verdict, the next look at the ledger says whether to stop or to prove again.
void Auctioneer::send(const ErrandPtr& errand, const ledger::Transaction& transaction) {
  book_.expect(transaction.statement);
  auto on_reply = lifetime_.guard([this, errand, statement = transaction.statement](
                                      const protocol::Reply& reply) {
    const bool is_invalid = reply.answer == protocol::Answer::invalid;
    const bool has_committed = !is_invalid && reply.receipt.verdict == ledger::Verdict::committed;
    if (!has_committed) book_.abandon(statement);
    if (is_invalid) return errand->done(fail("internal", "a validator called the proof invalid"));
    // A Confirm here would show a relay that this was no request of the pool.
    wallet_.follower().when_reached(reply.receipt.position + (has_committed ? 1 : 0),
                                    next_step(errand));
  });
  wallet_.store().when_durable(
      lifetime_.guard([this, transaction, on_reply = std::move(on_reply)]() mutable {
        wallet_.client().submit(transaction, std::move(on_reply));
      }));
}

}  // namespace pledger::wallet
