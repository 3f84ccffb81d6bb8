#include "validator/epoch_link.h"

#include "crypto/hash.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kStamped = 0xff;  // In place of a message's version.
constexpr size_t kStampBytes = 9;

}  // namespace

void EpochLink::enter(const ledger::ValidatorSet& set) {
  epoch_ = set.epoch();
  last_.reset();
  if (epoch_ == 0) return;
  stamp_ =
      encode(kStamped, crypto::hash<ledger::UpdateHash>("pledger.epoch", *set.last_recovery()));
  stamp_.resize(kStampBytes);
}

ByteView EpochLink::message_in(ByteView bytes) {
  return bytes.subspan(bytes.size() >= kStampBytes && bytes[0] == kStamped ? kStampBytes : 0);
}

EpochLink::Opened EpochLink::open(ByteView bytes) const {
  const ByteView message = message_in(bytes);
  return {message, std::ranges::equal(bytes.first(bytes.size() - message.size()), stamp_)};
}

void EpochLink::send(ValidatorId to, SharedBytes message) {
  if (stamp_.empty()) return below_.send(to, std::move(message));
  if (std::exchange(last_, message) != message) {
    Bytes stamped = stamp_;
    stamped.insert(stamped.end(), message->begin(), message->end());
    last_stamped_ = net::share(std::move(stamped));
  }
  below_.send(to, last_stamped_);
}

}  // namespace pledger::validator
