#include "contracts/pool/rules/earlier/greeting.h"

#include <algorithm>

#include "crypto/hash.h"
#include "notes/channel.h"

namespace pledger::pool {
namespace {

// The reference keeps a repeat of the random bytes from linking two of a line's transactions.
SaltStart greeting_on(const notes::Channel& channel, SaltStart start, const std::string& ref) {
  constexpr uint8_t kSlotOfNoNote = UINT8_MAX;
  std::array<uint8_t, 3> random{};
  std::copy_n(start.begin(), random.size(), random.begin());
  const auto hash = crypto::hash<std::array<uint8_t, 32>>(
      "pledger.pool.greeting", channel.blinding({}, kSlotOfNoNote), random, ref);
  std::copy_n(hash.begin(), start.size() - random.size(), start.begin() + random.size());
  return start;
}

}  // namespace

SaltStart with_greeting(SaltStart random, const State& state, const notes::ViewingKey& key,
                        MemberId self, std::span<const Decision> decisions) {
  if (state.format() >= ledger::Format::v4) return random;
  const notes::Registry& registry = state.registry();
  const auto first =
      std::ranges::find_if(decisions, [](const Decision& one) { return is_addressed(one); });
  if (first == decisions.end() || registry.find(self)->role == notes::Role::bank) return random;
  const notes::Member& bank = *registry.find(first->request.to.value());
  const auto channel = notes::Channel::to(key, self, bank.id, bank.keys);
  return channel ? greeting_on(*channel, random, first->request.ref) : random;
}

}  // namespace pledger::pool
