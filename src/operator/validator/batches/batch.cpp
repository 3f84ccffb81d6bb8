#include "validator/batches/batch.h"

#include <algorithm>
#include <ranges>

#include "crypto/hash.h"

namespace pledger::validator {
namespace {

auto message_of(const BatchHash& batch, const Places& bad) {
  return crypto::hash<Digest<struct AttestedTag>>("pledger.attestation", batch, bad);
}

Digest<struct TaggedTag> tagged_of(const BatchHash& batch, const Attestation& attestation) {
  return crypto::hash<Digest<TaggedTag>>("pledger.tagged", batch, attestation);
}

// All the bytes of a batch, with each statement's id in its place.
struct AbridgedBatch {
  struct Transaction {
    ledger::RecordId id;
    ledger::Proof proof;
  };
  uint64_t salt = 0;
  std::vector<Transaction> transactions;
  Bytes sums;
};

std::optional<AbridgedBatch> abridged(ByteView bytes, std::span<const ledger::Prepared> prepared) {
  AbridgedBatch batch;
  Decoder decoder(bytes);
  uint32_t count = 0;
  if (!decoder.read(batch.salt) || !decoder.read(count) || count == 0) return {};
  const bool is_prepared = prepared.size() == count;
  ledger::Record decoded;
  for (uint32_t at = 0; at < count; ++at) {
    if (!is_prepared && !decoder.read(decoded)) return {};
    const ledger::Record& record = is_prepared ? prepared[at].record : decoded;
    const auto* one = std::get_if<ledger::Transaction>(&record);
    if (one == nullptr || one->statement.format < ledger::Format::v3) return {};
    batch.transactions.push_back(
        {is_prepared ? prepared[at].id : id_of(one->statement), one->proof});
    if (is_prepared) decoder = Decoder(decoder.rest().subspan(encoded_size(record)));
  }
  batch.sums = to_bytes(decoder.rest());
  return batch;
}

}  // namespace

BodyCopy SignedBody::copy_for(ValidatorId receiver) const {
  BodyCopy copy{id, body};
  for (const PairTags& all : tags | std::views::take(body->attestations.size())) {
    copy.tags.push_back(receiver < all.size() ? all[receiver] : PairTag{});
  }
  return copy;
}

BodyRules::BodyRules(const ledger::Charter& charter)
    : charter_(charter), ledger_(ledger::id_of(charter)), validators_(charter, std::identity()) {}

void BodyRules::learn(const ledger::ValidatorSet& validators) { validators_.learn(validators); }

bool BodyRules::fits(const Attestation& attestation) const {
  return attestation.signer < validators_.size() && attestation.bad.size() <= kMaxBatchRecords;
}

bool BodyRules::everyone_verifies() const {
  return charter_.verifiers == ledger::kEveryValidatorVerifies;
}

size_t BodyRules::signers_needed() const { return everyone_verifies() ? 1 : charter_.verifiers; }

bool BodyRules::same_operator(ValidatorId first, ValidatorId second) const {
  return validators_[first].operator_name == validators_[second].operator_name;
}

Bytes BodyRules::encode_batch(const Batch& batch) const {
  if (!uses_sums() || batch.records.size() < 2) return encode(batch);
  const ledger::BatchSums sums = ledger::sums_of(ledger_, batch.records);
  const bool has_sums = !sums.empty() && encoded_size(batch, sums) <= kMaxBatchBytes;
  return has_sums ? encode(batch, sums) : encode(batch);
}

BatchHash BodyRules::hash_of(ByteView batch, std::span<const ledger::Prepared> prepared) const {
  const std::optional<AbridgedBatch> by_ids = abridged(batch, prepared);
  return by_ids ? crypto::hash<BatchHash>("pledger.batch-of-ids", ledger_, *by_ids)
                : crypto::hash<BatchHash>("pledger.batch", ledger_, batch);
}

Attestation BodyRules::attest(const BatchHash& batch, Places bad, ValidatorId self,
                              const crypto::Signer& signer) const {
  const crypto::Signature signature = signer.sign(message_of(batch, bad));
  return {self, std::move(bad), signature};
}

bool BodyRules::holds(const BatchHash& batch, const Attestation& attestation) const {
  return fits(attestation) &&
         crypto::is_signed_by(validators_[attestation.signer].signer,
                              message_of(batch, attestation.bad), attestation.signature);
}

// Whoever holds a body must be able to pass it on, as its own word and the others' signatures.
// So the origin's signature is checked by those whose word would only repeat a co-signer's, and a
// tag counts only if another operator, which had to check the signature, brought it.
// The leader can pass a body on itself, and others may have committed it. Refusing its copy would
// let an origin stop each co-signer's operator in turn, just by spoiling its own signature.
Result<> BodyRules::check(const BodyCopy& copy, Bringer sender, const PairKeys& receiver,
                          std::span<const ledger::Prepared> prepared) const {
  const std::vector<Attestation>& all = copy.body->attestations;
  PLEDGER_TRY(check_signers(all));
  const BatchHash batch = hash_of(copy.body->batch, prepared);
  if (id_of(batch, all) != copy.id) return fail("bad_body", "its contents do not match its id");
  bool needs_origin = false;
  for (size_t place = 1; place < all.size(); ++place) {
    const Attestation& one = all[place];
    const bool is_senders = same_operator(one.signer, sender.id);
    const bool is_tagged =
        !is_senders && place <= copy.tags.size() &&
        receiver.is_tagged_by(one.signer, tagged_of(batch, one), copy.tags[place - 1]);
    if (!is_tagged && !holds(batch, one)) return fail("bad_body", "a signature is wrong");
    const bool is_receivers = same_operator(one.signer, receiver.self());
    needs_origin = needs_origin || is_senders || (is_receivers && !sender.leads);
  }
  if (needs_origin && !holds(batch, all.front()))
    return fail(kLacksOriginsWord, "a signature is wrong");
  return {};
}

Result<> BodyRules::check_signers(const std::vector<Attestation>& all) const {
  if (all.size() != signers_needed()) return fail("bad_body", "it has too few or too many signers");
  for (auto next = all.begin(); next != all.end(); ++next) {
    if (!fits(*next)) return fail("bad_body", "an attestation is out of bounds");
    const auto is_colleague = [&](const Attestation& earlier) {
      return same_operator(earlier.signer, next->signer);
    };
    if (std::any_of(all.begin(), next, is_colleague)) {
      return fail("bad_body", "one operator signed it twice");
    }
  }
  return {};
}

Result<Admitted> BodyRules::admitted_of(const Body& body) const {
  if (body.batch.size() > kMaxBatchBytes) return fail("bad_body", "the batch has too many bytes");
  Decoder decoder(body.batch);
  Batch batch;
  ledger::BatchSums sums;
  if (!decoder.read(batch) || (!decoder.rest().empty() && uses_sums() && !decoder.read(sums)) ||
      !decoder.rest().empty()) {
    return fail("bad_body", "the batch is malformed");
  }
  if (batch.records.size() > kMaxBatchRecords) {
    return fail("bad_body", "the batch has too many records");
  }
  Places bad;
  for (const Attestation& attestation : body.attestations) {
    bad.insert(bad.end(), attestation.bad.begin(), attestation.bad.end());
  }
  if (!bad.empty()) sums.clear();
  return Admitted{without(std::move(batch.records), bad), std::move(sums)};
}

bool BodyRules::has_true_sums(const Admitted& admitted) const {
  return admitted.sums.empty() ||
         encode(admitted.sums) == encode(ledger::sums_of(ledger_, admitted.records));
}

ledger::PreparedBatch BodyRules::prepare(Admitted admitted) const {
  return ledger::prepare_batch(ledger_, std::move(admitted.records), admitted.sums);
}

PairTags tags_of(const BatchHash& batch, const Attestation& attestation, const PairKeys& signer) {
  return signer.tags_for(tagged_of(batch, attestation));
}

BodyId id_of(const BatchHash& batch, const std::vector<Attestation>& attestations) {
  return crypto::hash<BodyId>("pledger.body", batch, attestations);
}

bool is_named(const Places& places, size_t place) {
  return std::ranges::find(places, place) != places.end();
}

Records without(Records records, const Places& places) {
  if (places.empty()) return records;
  Records rest;
  for (size_t place = 0; place < records.size(); ++place) {
    if (!is_named(places, place)) rest.push_back(std::move(records[place]));
  }
  return rest;
}

}  // namespace pledger::validator
