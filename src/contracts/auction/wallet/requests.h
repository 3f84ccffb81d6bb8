// The auction's moves as requests of the wallet. The amount of each is the invoice's face value, so
// that the rule on approvals goes by what is at stake.
#pragma once

#include "contracts/auction/rules/offer.h"
#include "wallet/requests/catalogue.h"

namespace pledger::auction {

inline constexpr wallet::Operation kList{32};   // `ref` is the invoice. Details: the cap on bids.
inline constexpr wallet::Operation kBid{33};    // `ref` is the lot's id. Details: the Rate.
inline constexpr wallet::Operation kClose{34};  // `ref` is the lot's id, and `to` the winner.

inline constexpr wallet::Outcome kClosed{1};
inline constexpr wallet::Outcome kFull{2};
inline constexpr wallet::Outcome kSuspended{3};
// The member has made this move, or another in its place, in a transaction that answers no request.
// Version 1 of the wallet made all its moves that way.
inline constexpr wallet::Outcome kMadeBefore{4};
inline constexpr wallet::Outcome kOtherMadeBefore{5};
inline constexpr wallet::Outcome kWinnerSuspended{8};
inline constexpr wallet::Outcome kKeyNotListed{9};

const wallet::Vocabulary& vocabulary();

wallet::Request list_request(const Lot& lot);
wallet::Request bid_request(const Lot& lot, Rate rate);
wallet::Request close_request(const Lot& lot, std::optional<notes::MemberId> winner);

// The lot that a request of `self` is about. Fails if no such lot has been or could be listed, or
// if the request is not one that the three functions above give.
Result<Lot> lot_of(const ledger::Fields& fields, notes::MemberId self,
                   const wallet::Request& request);
// The lot under which the seller has listed this invoice, on any terms and in any spelling.
std::optional<Lot> listed_as(const ledger::Fields& fields, notes::MemberId seller,
                             const std::string& invoice);
// The rate of a bid that `lot_of` accepts.
Rate rate_of(const wallet::Request& bid);

}  // namespace pledger::auction
