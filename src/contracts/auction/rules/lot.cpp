#include "contracts/auction/rules/lot.h"

#include <algorithm>

#include "crypto/hash.h"
#include "notes/ref.h"
#include "proof/proof.h"

namespace pledger::auction {
namespace {

Listing listing_of(const ledger::Fields& fields, ByteView encoded_lot) {
  Lot lot = decode<Lot>(encoded_lot).value();
  const LotId id = id_of(lot);
  return {std::move(lot), decode<uint64_t>(fields.value(contract(), bids_field(id))).value_or(0),
          fields.contains(contract(), kClosedField, id),
          decode<BankKeys>(fields.value(contract(), keys_field(id))).value_or(BankKeys{})};
}

}  // namespace

const ledger::ContractId& contract() {
  static const ledger::ContractId id = proof::contract_id(kRelation);
  return id;
}

LotId id_of(const Lot& lot) { return crypto::hash<LotId>("auction lot", lot); }

Result<> check(const Lot& lot) {
  if (notes::normalise_ref(lot.invoice) != lot.invoice) {
    return fail("bad_ref", "the invoice's reference is not in its normal form");
  }
  if (lot.face_value == notes::Amount{} || !in_range(lot.face_value)) {
    return fail("bad_amount", "an invoice's face value is more than zero");
  }
  if (lot.max_bids == 0 || lot.max_bids > kMaxBids) {
    return fail("bad_request", "an auction takes from 1 to " + std::to_string(kMaxBids) + " bids");
  }
  return {};
}

ledger::FieldName bids_field(const LotId& lot) { return "bids/" + to_hex(lot); }

BankKeys bank_keys_of(const notes::Registry& registry) {
  static_assert(notes::kRegistryDepth <= 20 && notes::kMaxKeyNumber < 16);
  BankKeys keys;
  for (const notes::Member& member : registry.banks()) {
    if (member.key_number() > 0 && !member.retired && keys.size() < kMaxBankKeys) {
      keys.push_back({static_cast<uint16_t>(member.id),
                      static_cast<uint8_t>((member.id >> 16) * 16 + member.key_number())});
    }
  }
  return keys;
}

bool has_listed_key(const notes::Member& bank, const BankKeys& keys) {
  const auto named = std::ranges::find(keys, bank.id, &BankKey::bank);
  return bank.key_number() == (named == keys.end() ? 0 : named->number());
}

ledger::FieldName keys_field(const LotId& lot) { return "keys/" + to_hex(lot); }

Result<Listing> find_listing(const ledger::Fields& fields, const LotId& lot) {
  const Bytes* encoded = fields.find({contract(), kLotsField, encode(lot)});
  if (encoded == nullptr) return fail("not_found", "no auction has this id");
  return listing_of(fields, *encoded);
}

std::vector<Listing> all_listings(const ledger::Fields& fields) {
  std::vector<Listing> listings;
  for (const ledger::FieldChange& entry : fields.entries(contract(), kLotsField)) {
    listings.push_back(listing_of(fields, *entry.value));
  }
  return listings;
}

}  // namespace pledger::auction
