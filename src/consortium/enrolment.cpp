#include "consortium/enrolment.h"

namespace pledger::consortium {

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
  }
  return enrolment;
}

notes::Member member_of(const Enrolment& enrolment, notes::MemberId id) {
  return {.id = id,
          .name = enrolment.name,
          .role = enrolment.bank ? notes::Role::bank : notes::Role::exporter,
          .keys = enrolment.keys};
}

}  // namespace pledger::consortium
