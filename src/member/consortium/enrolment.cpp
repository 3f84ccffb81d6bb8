#include "consortium/enrolment.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "crypto/hash.h"
#include "notes/similar_names.h"

namespace pledger::consortium {
namespace {

Bytes possession_context(const Enrolment& enrolment) {
  return encode(as_bytes("possession"), enrolment.name, enrolment.keys, enrolment.bank->governor);
}

}  // namespace

crypto::Signer governor_of(const notes::SpendingKey& key) {
  return crypto::Signer(notes::derive_key("governor", key));
}

crypto::Scalar opener_secret(const notes::SpendingKey& key) {
  return crypto::Scalar::reduce(notes::derive_key("opener", key).reveal());
}

Enrolment enrolment_of(const std::string& name, notes::Role role, const notes::SpendingKey& key) {
  Enrolment enrolment{name, notes::public_keys(notes::viewing_key(key))};
  if (role == notes::Role::bank) {
    enrolment.bank = {governor_of(key).key(),
                      crypto::Point::generator_times(opener_secret(key)).encode()};
    enrolment.bank->possession =
        prove_equal_logs(opener_secret(key), crypto::Point(), possession_context(enrolment));
  }
  return enrolment;
}

Result<> check(const Enrolment& enrolment) {
  PLEDGER_TRY(notes::check_name(enrolment.name));
  if (!crypto::is_usable(enrolment.keys.exchange)) {
    return fail("bad_key", enrolment.name + " has an unusable key");
  }
  if (!enrolment.bank) return {};
  const std::optional<crypto::Point> opener = crypto::Point::decode(enrolment.bank->opener);
  const crypto::Point identity;  // As the second base, it leaves a plain proof of knowledge.
  if (!opener || *opener == identity ||
      !has_equal_logs(enrolment.bank->possession, *opener, identity, identity,
                      possession_context(enrolment))) {
    return fail("bad_key",
                "the public file of " + enrolment.name + " does not prove that it holds its keys");
  }
  return {};
}

Result<> check_new_names(std::span<const Enrolment> newcomers, const notes::Members& members) {
  std::vector<std::string> names;
  names.reserve(newcomers.size());
  for (const Enrolment& newcomer : newcomers) names.push_back(newcomer.name);
  return notes::check_new_names(names, names_like(names, members));
}

std::string fingerprint_of(const Enrolment& enrolment) {
  const BankKeys bank = enrolment.bank.value_or(BankKeys{});
  return fingerprint_of(encode(enrolment.keys, bank.governor, bank.opener));
}

std::string fingerprint_of(const ledger::ValidatorInfo& validator) {
  return fingerprint_of(encode(validator));
}

std::string fingerprint_of(ByteView keys) {
  constexpr size_t kBytes = 16;
  const auto hash = crypto::hash<Digest<struct FingerprintTag>>("fingerprint", keys);
  return absl::StrJoin(absl::StrSplit(to_hex(ByteView(hash).first(kBytes)), absl::ByLength(4)),
                       "-");
}

notes::Member member_of(const Enrolment& enrolment, notes::MemberId id) {
  return {.id = id,
          .name = enrolment.name,
          .role = enrolment.bank ? notes::Role::bank : notes::Role::exporter,
          .keys = enrolment.keys};
}

}  // namespace pledger::consortium
