#include "consortium/proposal_id.h"

#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::consortium {
namespace {

// JSON readers keep 53 bits of a number.
constexpr int kCheckBits = 23;
constexpr uint64_t kNonces = uint64_t{1} << (53 - kCheckBits);

uint64_t id_with(uint64_t nonce, uint64_t locks) {
  const auto hash = crypto::hash<std::array<uint8_t, 32>>("proposal id", nonce);
  const uint64_t pad = decode<uint64_t>(ByteView(hash).first(sizeof pad)).value();
  return nonce << kCheckBits | (pad + locks) % (uint64_t{1} << kCheckBits);
}

}  // namespace

uint64_t new_proposal_id(const notes::Registry& registry) {
  return id_with(1 + crypto::random<uint64_t>() % (kNonces - 1), registry.locked_count());
}

bool is_from_before_a_lock(uint64_t id, const notes::Registry& registry) {
  const uint64_t locks_then = (id - id_with(id >> kCheckBits, 0)) % (uint64_t{1} << kCheckBits);
  return locks_then < registry.locked_count();
}

}  // namespace pledger::consortium
