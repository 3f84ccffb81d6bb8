#include "contracts/auction/rules/relation.h"

#include "base/overloaded.h"
#include "crypto/random.h"
#include "notes/decline.h"

namespace pledger::auction {
namespace {

Result<> allow(bool holds, const char* otherwise) {
  if (holds) return {};
  return fail("not_allowed", otherwise);
}

// The note that a move sends, and to whom.
struct Sending {
  Offer offer;
  notes::MemberId receiver = 0;
};

std::optional<Sending> sending_of(const MoveWitness& witness) {
  if (const Bid* bid = std::get_if<Bid>(&witness.move)) {
    return Sending{{id_of(witness.lot), witness.sender.member.id, bid->rate}, witness.lot.seller};
  }
  if (const Close* close = std::get_if<Close>(&witness.move); close && close->winner) {
    const Offer offer = offer_in(close->winner->held.note.content);
    return Sending{offer, offer.bidder};
  }
  return std::nullopt;
}

Result<> check_rules(const MoveWitness& witness) {
  const notes::Member& sender = witness.sender.member;
  const bool is_seller = sender.id == witness.lot.seller;
  // The other moves require the lot to be listed, and what is on the ledger is not judged again.
  if (std::holds_alternative<List>(witness.move)) PLEDGER_TRY(check(witness.lot));
  PLEDGER_TRY(allow(sender.may_start_business(), "a suspended member takes no part in auctions"));
  if (const Bid* bid = std::get_if<Bid>(&witness.move)) {
    PLEDGER_TRY(check_bid(sender, witness.lot, bid->rate));
    PLEDGER_TRY(allow(has_listed_key(sender, bid->keys),
                      "a bank bids only with the key that it had at the listing"));
  } else {
    PLEDGER_TRY(allow(is_seller, "only the seller can list an invoice or close its auction"));
  }

  const std::optional<Sending> sending = sending_of(witness);
  if (!sending) return {};
  PLEDGER_TRY(
      allow(sending->offer.lot == id_of(witness.lot), "the winning bid must be for this invoice"));
  PLEDGER_TRY(allow(witness.receiver && witness.receiver->member.id == sending->receiver,
                    "a bid goes to the seller, and an award to the bidder"));
  return allow(!is_seller || witness.receiver->member.may_start_business(),
               "a bank that is suspended or retired cannot win an auction");
}

notes::Frame frame_of(const MoveWitness& witness) {
  notes::Frame frame{.key = witness.key,
                     .sender = witness.sender,
                     .salt = witness.salt,
                     .requests = witness.requests,
                     .memo = witness.memo,
                     .earlier_keys = witness.earlier_keys,
                     .counters = witness.counters};
  const auto kind = static_cast<uint8_t>(witness.move.index());
  // Whose a listing or a closing is, is public. A replaced key must not tell whose a bid is. Only
  // one of a bank's keys may bid for a lot, so the bank still has one marker for it.
  std::vector<Bytes>& markers =
      std::holds_alternative<Bid>(witness.move) ? frame.present_markers : frame.markers;
  markers = {std::holds_alternative<List>(witness.move) ? encode(kind, witness.lot.invoice)
                                                        : encode(kind, id_of(witness.lot))};
  if (const Close* close = std::get_if<Close>(&witness.move); close && close->winner) {
    frame.inputs = {*close->winner};
  }
  if (const std::optional<Sending> sending = sending_of(witness); sending && witness.receiver) {
    frame.parcel = {*witness.receiver, content_of(sending->offer)};
  }
  return frame;
}

ledger::Transcript transcript_of(const MoveWitness& witness) {
  using namespace ledger;
  const LotId lot = id_of(witness.lot);
  const Bytes id = encode(lot);
  const Query is_member = notes::is_member(witness.sender);
  const Query is_listed = Contains{kLotsField, id};
  const Query is_open = Contains{kClosedField, id, false};
  const Overloaded queries{[&](const List& list) {
                             Transcript all{is_member, Insert{kLotsField, id, encode(witness.lot)}};
                             if (!list.keys.empty())
                               all.emplace_back(Assign{keys_field(lot), encode(list.keys)});
                             return all;
                           },
                           [&](const Bid& bid) {
                             Transcript all{is_member, is_listed, is_open,
                                            BoundedAdd{bids_field(lot), 1, witness.lot.max_bids}};
                             // To leave the keys out gains nothing: a bank that they name has lost
                             // its first key.
                             if (!bid.keys.empty())
                               all.emplace_back(Equals{keys_field(lot), encode(bid.keys)});
                             return all;
                           },
                           [&](const Close&) {
                             return Transcript{is_member,
                                               is_listed,
                                               is_open,
                                               Insert{kClosedField, id},
                                               Clear{bids_field(lot)},
                                               Clear{keys_field(lot)}};
                           }};
  return std::visit(queries, witness.move);
}

}  // namespace

Result<> MoveWitness::satisfies(const ledger::LedgerId& ledger,
                                const ledger::Statement& statement) const {
  PLEDGER_TRY(check_rules(*this));
  return notes::check_frame({ledger, contract()}, frame_of(*this), transcript_of(*this), statement);
}

Result<ledger::Statement> MoveWitness::statement(const ledger::LedgerId& ledger,
                                                 const ledger::Footing& anchor) const {
  return notes::assemble({ledger, contract()}, frame_of(*this), anchor, transcript_of(*this))
      .map([](notes::Framed&& framed) { return std::move(framed.statement); });
}

Result<> check_bid(const notes::Member& bidder, const Lot& lot, Rate rate) {
  PLEDGER_TRY(allow(bidder.role == notes::Role::bank && bidder.id != lot.seller,
                    "only a bank can bid, and not for its own invoice"));
  if (in_range(rate) && rate <= kMaxRate) return {};
  return fail("bad_amount", "a rate is from 0.00 to 100.00 percent");
}

Result<MoveWitness> make_witness(const notes::Registry& registry, const notes::SpendingKey& key,
                                 const Lot& lot, const Move& move) {
  const Result<notes::Membership> sender = registry.membership(key);
  PLEDGER_TRY(sender);
  MoveWitness witness;
  witness.key = key;
  witness.sender = *sender;
  witness.salt = crypto::random<ledger::Salt>();
  witness.lot = lot;
  witness.move = move;
  if (const auto sending = sending_of(witness); sending && registry.find(sending->receiver)) {
    witness.receiver = registry.membership(sending->receiver);
  }
  PLEDGER_TRY(check_rules(witness));
  return witness;
}

}  // namespace pledger::auction
