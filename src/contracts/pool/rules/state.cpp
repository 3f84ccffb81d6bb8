#include "contracts/pool/rules/state.h"

#include <algorithm>

#include "proof/proof.h"

namespace pledger::pool {

const ledger::ContractId& contract() {
  static const ledger::ContractId id = proof::contract_id(kRelation);
  return id;
}

Bytes encode_terms(const Terms& terms) {
  if (terms.sum_field != kOutstandingField) return encode(terms);
  return encode(terms.version, terms.frozen, terms.sum_key);
}

Result<Terms> decode_terms(ByteView bytes) {
  Terms terms;
  Decoder decoder(bytes);
  const bool names_no_field = decoder.read(terms.version) && decoder.read(terms.frozen) &&
                              decoder.read(terms.sum_key) && decoder.rest().empty();
  return names_no_field ? terms : decode<Terms>(bytes);
}

State::State(const ledger::LedgerId& ledger, const Terms& terms, notes::Amount capacity,
             notes::Registry::Ptr registry, const crypto::Point& sum_key, ledger::Format format)
    : scope_{ledger, contract()},
      terms_(terms),
      capacity_(capacity),
      registry_(std::move(registry)),
      sum_key_(sum_key),
      format_(format) {}

Result<State::Ptr> State::read(const ledger::LedgerId& ledger, const ledger::Fields& fields) {
  return notes::Registry::read(fields).and_then(
      [&](notes::Registry::Ptr registry) { return read(ledger, fields, std::move(registry)); });
}

Result<State::Ptr> State::read(const ledger::LedgerId& ledger, const ledger::Fields& fields,
                               notes::Registry::Ptr registry) {
  const auto terms = decode_terms(fields.value(contract(), kTermsField));
  const auto capacity = decode<notes::Amount>(fields.value(contract(), kCapacityField));
  if (!terms || !capacity) return fail("no_pool", "this ledger has no credit pool");
  return of(ledger, *terms, *capacity, std::move(registry), format_of(fields));
}

Result<State::Ptr> State::of(const ledger::LedgerId& ledger, const Terms& terms,
                             notes::Amount capacity, notes::Registry::Ptr registry,
                             ledger::Format format) {
  const std::optional<crypto::Point> sum_key = crypto::Point::decode(terms.sum_key);
  if (!sum_key || *sum_key == crypto::Point()) {
    return fail("no_pool", "the pool's terms have no key to encrypt its total under");
  }
  if (!notes::in_range(capacity)) {
    return fail("bad_amount", "the capacity can be at most " + to_string(notes::kMaxAmount));
  }
  return Ptr(new State(ledger, terms, capacity, std::move(registry), *sum_key, format));
}

crypto::CiphertextBytes State::encrypt(notes::Amount change,
                                       const crypto::Scalar& randomness) const {
  const crypto::Point message = crypto::Point::generator_times(crypto::Scalar::of(change.cents));
  return crypto::Ciphertext{crypto::Point::generator_times(randomness),
                            message + sum_key_ * randomness}
      .encode();
}

}  // namespace pledger::pool
