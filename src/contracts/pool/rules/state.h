// The pool's public fields.
#pragma once

#include <memory>

#include "notes/note.h"

namespace pledger::pool {

inline constexpr const char* kRelation = "pool/1";
const ledger::ContractId& contract();

inline constexpr const char* kTermsField = "terms";        // Value: encode_terms.
inline constexpr const char* kCapacityField = "capacity";  // Value: encoded Amount.
// The encrypted sum of all `drawn`, until the terms name another field.
inline constexpr const char* kOutstandingField = "outstanding";
// Item: an encoded MemberId of a founding bank. Value: its part of the sum key.
inline constexpr const char* kOpenersField = "openers";
// Value: the least time between two decryptions of `outstanding`, as an encoded uint64_t.
inline constexpr const char* kDecryptionIntervalField = "opening_interval_ms";

struct Terms {
  uint64_t version = 0;  // Only rises, so a proof made under earlier terms never holds again.
  bool frozen = false;
  crypto::PointBytes sum_key;                       // The sum of the founding banks' keys.
  ledger::FieldName sum_field = kOutstandingField;  // The sum under that key.
  bool operator==(const Terms&) const = default;
};

// The first sum's field is left out, since the terms of format 1 did not name it.
Bytes encode_terms(const Terms& terms);
Result<Terms> decode_terms(ByteView bytes);

// What a wallet needs of the public fields in order to build and read transactions. Immutable, so
// any number of threads and wallets may share one. It takes some milliseconds to make.
class State {
 public:
  using Ptr = std::shared_ptr<const State>;

  // Fails before the pool is founded.
  static Result<Ptr> read(const ledger::LedgerId& ledger, const ledger::Fields& fields);
  // The same, but quick, since it shares the registry that was read from these fields.
  static Result<Ptr> read(const ledger::LedgerId& ledger, const ledger::Fields& fields,
                          notes::Registry::Ptr registry);
  static Result<Ptr> of(const ledger::LedgerId& ledger, const Terms& terms, notes::Amount capacity,
                        notes::Registry::Ptr registry,
                        ledger::Format format = ledger::kCurrentFormat);

  const notes::Scope& scope() const { return scope_; }
  const Terms& terms() const { return terms_; }
  notes::Amount capacity() const { return capacity_; }
  const notes::Registry& registry() const { return *registry_; }
  ledger::Format format() const { return format_; }
  // An addend for `outstanding`.
  crypto::CiphertextBytes encrypt(notes::Amount change, const crypto::Scalar& randomness) const;

 private:
  State(const ledger::LedgerId& ledger, const Terms& terms, notes::Amount capacity,
        notes::Registry::Ptr registry, const crypto::Point& sum_key, ledger::Format format);

  notes::Scope scope_;
  Terms terms_;
  notes::Amount capacity_;
  notes::Registry::Ptr registry_;
  crypto::FixedBase sum_key_;
  ledger::Format format_;
};

}  // namespace pledger::pool
