#include "consortium/equal_logs.h"

#include "crypto/hash.h"

namespace pledger::consortium {
namespace {

using crypto::Point;
using crypto::Scalar;

template <class... Points>
Scalar challenge_of(ByteView context, const Points&... points) {
  return Scalar::reduce(
      crypto::hash<crypto::ScalarBytes>("equal logs", context, points.encode()...));
}

}  // namespace

EqualLogs prove_equal_logs(const Scalar& secret, const Point& base, ByteView context) {
  // Derived, as in Ed25519, so that a weak generator cannot repeat it and give the secret away.
  const Scalar nonce = Scalar::reduce(crypto::hash<crypto::ScalarBytes>(
      "equal logs nonce", secret.encode(), base.encode(), context));
  const Scalar challenge = challenge_of(context, Point::generator_times(secret), base,
                                        base * secret, Point::generator_times(nonce), base * nonce);
  return {challenge.encode(), (nonce - challenge * secret).encode()};
}

bool has_equal_logs(const EqualLogs& proof, const Point& key, const Point& base,
                    const Point& product, ByteView context) {
  const std::optional<Scalar> challenge = Scalar::decode(proof.challenge);
  const std::optional<Scalar> response = Scalar::decode(proof.response);
  return challenge && response &&
         challenge_of(context, key, base, product,
                      Point::generator_times(*response) + key * *challenge,
                      base * *response + product * *challenge)
                 .encode() == proof.challenge;
}

}  // namespace pledger::consortium
