// The auction's three moves. Members come from the pool's registry, which a transcript may read.
#pragma once

#include "contracts/auction/rules/offer.h"
#include "notes/frame.h"
#include "proof/proof.h"

namespace pledger::auction {

// The seller names the keys. A false number only keeps that bank from bidding.
struct List {
  BankKeys keys = {};
};

// Once for each bank and lot. Bids commit in any order until the counter is at the lot's cap.
struct Bid {
  Rate rate;
  BankKeys keys = {};  // The listing's.
};

// By the seller, with the bid that wins. Nobody else can tell whether there is one.
struct Close {
  std::optional<notes::Input> winner;
};

using Move = std::variant<List, Bid, Close>;

struct MoveWitness final : proof::Witness {
  notes::SpendingKey key;
  notes::Membership sender;
  std::optional<notes::Membership> receiver;  // The seller for a bid, and the winner for an award.
  ledger::Salt salt;
  Lot lot;
  Move move;
  notes::EarlierKeys earlier_keys;  // After a change of keys, markers need key 0.
  // As in notes::Frame. They tie the move to a clerk's request, and the rules leave them free.
  std::vector<Bytes> requests;
  Bytes memo;
  std::optional<notes::HintCounters> counters;

  ledger::ContractId contract() const override { return auction::contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override;

  // The one statement that this witness can satisfy, whether or not it does.
  Result<ledger::Statement> statement(const ledger::LedgerId& ledger,
                                      const ledger::Footing& anchor) const;
};

// Whether this member may ever bid this rate for the lot. Fails with `not_allowed` or `bad_amount`.
Result<> check_bid(const notes::Member& bidder, const Lot& lot, Rate rate);

// Draws a fresh salt. Fails with `not_allowed`, among others, on a move that could not be proved.
Result<MoveWitness> make_witness(const notes::Registry& registry, const notes::SpendingKey& key,
                                 const Lot& lot, const Move& move);

}  // namespace pledger::auction
