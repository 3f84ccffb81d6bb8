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

// The key with which each bank may bid for a lot, which is the one that it had at the listing. A
// bank that is not named has its first key.
struct BankKey {
  uint16_t low_bits = 0;  // Of the bank's id.
  uint8_t high_bits_and_number = 0;
  bool operator==(const BankKey&) const = default;

  notes::MemberId bank() const {
    return notes::MemberId{high_bits_and_number} / 16 << 16 | low_bits;
  }
  notes::KeyNumber number() const { return high_bits_and_number % 16; }
};
using BankKeys = std::vector<BankKey>;
inline constexpr size_t kMaxBankKeys = 200;  // A transcript has no room for many more.

BankKeys bank_keys_of(const notes::Registry& registry);
bool has_listed_key(const notes::Member& bank, const BankKeys& keys);
// The field that holds a lot's BankKeys, unless they are empty. Closing clears it.
ledger::FieldName keys_field(const LotId& lot);

struct Listing {
  Lot lot;
  uint64_t bids = 0;  // Zero once it is closed.
  bool closed = false;
  BankKeys keys = {};
};

// Fails with `not_found`.
Result<Listing> find_listing(const ledger::Fields& fields, const LotId& lot);
std::vector<Listing> all_listings(const ledger::Fields& fields);

}  // namespace pledger::auction
