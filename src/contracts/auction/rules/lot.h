// A sealed-bid auction of invoices: its public fields.
//
// A lot and its number of bids are public. Who bid, at what rate, and who won are not.
#pragma once

#include "notes/note.h"

namespace pledger::auction {

inline constexpr const char* kRelation = "auction/1";
const ledger::ContractId& contract();

inline constexpr const char* kLotsField = "lots";      // Item: a LotId. Value: its encoded Lot.
inline constexpr const char* kClosedField = "closed";  // Items: LotIds.

inline constexpr uint32_t kMaxBids = 1000;

using LotId = Digest<struct LotIdTag>;

struct Lot {
  notes::MemberId seller = 0;
  std::string invoice;  // As notes::normalise_ref gives it. A seller lists each only once.
  notes::Amount face_value;
  uint32_t max_bids = 0;
  bool operator==(const Lot&) const = default;
};

LotId id_of(const Lot& lot);
// Fails with `bad_ref`, `bad_amount` or `bad_request`.
Result<> check(const Lot& lot);

// The field that counts a lot's bids. Closing clears it, since each field costs every wallet a
// little at every seal.
ledger::FieldName bids_field(const LotId& lot);

struct Listing {
  Lot lot;
  uint64_t bids = 0;  // Zero once it is closed.
  bool closed = false;
};

// Fails with `not_found`.
Result<Listing> find_listing(const ledger::Fields& fields, const LotId& lot);
std::vector<Listing> all_listings(const ledger::Fields& fields);

}  // namespace pledger::auction
