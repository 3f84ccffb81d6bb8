#include "validator/lanes.h"

#include "validator/messages.h"

namespace pledger::validator {
namespace {

template <class Kind, class... Kinds>
constexpr bool kIsOneOf = (std::is_same_v<Kind, Kinds> || ...);

template <class Kind>
constexpr net::Lane lane_of_kind() {
  if (kIsOneOf<Kind, CheckRequest, BodyCopy, SignedBody, Parcel>) return net::Lane::bulk;
  if (kIsOneOf<Kind, SealCopies, Fragment, SegmentCopies, BlocksCopy, SnapshotCopy, SpentCopy,
               ChainCopy, ContentCopy>) {
    return net::Lane::background;
  }
  return net::Lane::urgent;
}

template <class... Kinds>
constexpr auto lanes_by_kind(std::type_identity<std::variant<Kinds...>>) {
  return std::array{lane_of_kind<Kinds>()...};
}

}  // namespace

net::Lane lane_of(ByteView message) {
  constexpr auto kLanes = lanes_by_kind(std::type_identity<Message>{});
  constexpr size_t kPlaceOfKind = 1;  // After the version.
  return kLanes.at(message[kPlaceOfKind]);
}

}  // namespace pledger::validator
