#include "contracts/auction/wallet/requests.h"

#include <absl/strings/ascii.h>

#include "notes/ref.h"

namespace pledger::auction {
namespace {

std::string ref_of(const Lot& lot) { return absl::AsciiStrToUpper(to_hex(id_of(lot))); }

Result<Lot> listed_lot(const ledger::Fields& fields, const std::string& ref) {
  const auto id = decode<LotId>(from_hex(absl::AsciiStrToLower(ref)).value_or(Bytes()));
  if (!id) return fail("bad_ref", "the reference of a bid or a closing is the auction's id");
  return find_listing(fields, *id).map([](Listing&& listing) { return std::move(listing.lot); });
}

}  // namespace

const wallet::Vocabulary& vocabulary() {
  static const wallet::Vocabulary words{
      "auction",
      contract(),
      {{kList, "list"}, {kBid, "bid"}, {kClose, "close"}},
      {{kClosed, "auction_closed", "The seller has closed this auction."},
       {kFull, "auction_full", "This auction has all the bids that it takes."},
       {kSuspended, "not_allowed", "A suspended member takes no part in auctions."},
       {kWinnerSuspended, "not_allowed",
        "A bank that is suspended or retired cannot win an auction."},
       {kKeyNotListed, "not_allowed",
        "This auction was listed before this bank's new key, or by a wallet older than 0.4."},
       {kMadeBefore, "no_change", "This party has made this move before."},
       {kOtherMadeBefore, "conflict",
        "This party has made this move before, with other terms, another rate or another "
        "result."}},
      /*earlier_ids=*/{},
      wallet::same_content,
      // An invoice is sold twice whatever the terms of its listings.
      [](const wallet::Request& one, const wallet::Request&) { return one.operation == kList; }};
  return words;
}

wallet::Request list_request(const Lot& lot) {
  return {kList, lot.invoice, lot.face_value, {}, 0, encode(lot.max_bids)};
}

wallet::Request bid_request(const Lot& lot, Rate rate) {
  return {kBid, ref_of(lot), lot.face_value, {}, 0, encode(rate)};
}

wallet::Request close_request(const Lot& lot, std::optional<notes::MemberId> winner) {
  return {kClose, ref_of(lot), lot.face_value, winner};
}

Result<Lot> lot_of(const ledger::Fields& fields, notes::MemberId self,
                   const wallet::Request& request) {
  Result<Lot> lot = request.operation == kList ? Lot{self, request.ref, request.amount,
                                                     decode<uint32_t>(request.details).value_or(0)}
                                               : listed_lot(fields, request.ref);
  PLEDGER_TRY(lot);
  if (request.operation == kList) PLEDGER_TRY(check(*lot));
  const wallet::Request expected = request.operation == kList  ? list_request(*lot)
                                   : request.operation == kBid ? bid_request(*lot, rate_of(request))
                                                               : close_request(*lot, request.to);
  if (same_content(request, expected)) return lot;
  return fail("bad_request", "the amount, counterparty or details do not fit this auction");
}

std::optional<Lot> listed_as(const ledger::Fields& fields, notes::MemberId seller,
                             const std::string& invoice) {
  const std::string plain = notes::plain_ref(invoice);
  for (Listing& listing : all_listings(fields)) {
    Lot& lot = listing.lot;
    if (lot.seller == seller && notes::plain_ref(lot.invoice) == plain) return std::move(lot);
  }
  return std::nullopt;
}

Rate rate_of(const wallet::Request& bid) { return decode<Rate>(bid.details).value_or(Rate{}); }

}  // namespace pledger::auction
