#include "validator/message_limits.h"

#include "base/codec.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxCommandBytes = 2 * ledger::kMaxActBytes;

template <class Kind, class... Kinds>
constexpr bool kIsAmong = (std::is_same_v<Kind, Kinds> || ...);

// Those of the first line grow with the ledger, so only frames and fragments limit them.
template <class Kind>
constexpr size_t most_bytes_of() {
  if (kIsAmong<Kind, SealCopies, SnapshotCopy, SetNews>) return SIZE_MAX;
  if (kIsAmong<Kind, order::Message>) return 4 * kMaxCommandBytes;
  if (kIsAmong<Kind, CheckRequest, BodyCopy, SignedBody, Parcel, SpentCopy>) return 2 << 20;
  if (kIsAmong<Kind, Fragment, BlocksCopy, SegmentCopies, ChainCopy, ContentCopy>) return 256 << 10;
  return 64 << 10;
}

template <class... Kinds>
constexpr auto most_bytes_by_kind(std::type_identity<std::variant<Kinds...>>) {
  return std::array{most_bytes_of<Kinds>()...};
}

bool is_too_long(ByteView bytes) {
  constexpr auto kMostBytes = most_bytes_by_kind(std::type_identity<Message>{});
  Decoder front(bytes);
  uint8_t version = 0;
  uint8_t kind = 0;
  if (!front.read(version) || !front.read(kind) || kind >= kMostBytes.size()) return false;
  if (kind != Message(SealCopies{}).index()) return bytes.size() > kMostBytes[kind];
  // Empty seals take far more room once they are decoded.
  ledger::SealNumber first = 0;
  uint32_t seals = 0;
  return front.read(first) && front.read(seals) && seals > kMaxSealsInRun;
}

}  // namespace

Result<Message> decode_from_peer(ByteView bytes) {
  if (is_too_long(bytes)) return fail("malformed", "the message is too long for its kind");
  return decode_message(bytes);
}

bool is_within_limits(const Command& command) {
  const auto* bodies = std::get_if<OrderBodies>(&command);
  return bodies != nullptr ? bodies->ids.size() <= kMaxIdsInMessage
                           : encoded_size(command) <= kMaxCommandBytes;
}

}  // namespace pledger::validator
