#include "group/server/parcels.h"

namespace pledger::group {
namespace {

constexpr size_t kSliceBytes = 128 << 10;
constexpr Duration kLookForRoom = std::chrono::milliseconds(1);

}  // namespace

std::vector<Header> to_wire(const net::Headers& headers) {
  std::vector<Header> wire;
  for (const auto& [name, value] : headers) wire.push_back({name, value});
  return wire;
}

net::Headers from_wire(std::vector<Header> headers) {
  net::Headers plain;
  for (auto& [name, value] : headers) plain.emplace_back(std::move(name), std::move(value));
  return plain;
}

ParcelLink::ParcelLink(Loop& loop, std::function<bool(const Slice&)> send)
    : loop_(loop), send_(std::move(send)), alarm_(loop, [this] { pump(); }) {}

void ParcelLink::send(Parcel parcel) {
  const auto [lane, is_new] = lanes_.try_emplace(parcel.call);
  size_t bytes = 0;
  for (const net::SharedBytes& part : parcel.body) bytes += part->size();
  if (is_new && bytes <= kSmallParcelBytes) {
    turns_.insert(turns_.begin() + small_ones_++, parcel.call);
  } else if (is_new) {
    turns_.push_back(parcel.call);
  }
  lane->second.parcels.push_back(std::move(parcel));
  pump();
}

void ParcelLink::pump() {
  for (; !turns_.empty(); turns_.pop_front()) {
    const auto lane = lanes_.find(turns_.front());
    if (!send_slice(lane->second)) return alarm_.ring_by(loop_.now() + kLookForRoom);
    if (small_ones_ > 0) --small_ones_;
    if (lane->second.parcels.empty()) {
      lanes_.erase(lane);
    } else {
      turns_.push_back(lane->first);
    }
  }
}

bool ParcelLink::send_slice(Lane& lane) {
  const Parcel& parcel = lane.parcels.front();
  Slice slice{parcel.call};
  size_t part = lane.part;
  size_t offset = lane.offset;
  while (part < parcel.body.size() && slice.bytes.size() < kSliceBytes) {
    const ByteView rest = ByteView(*parcel.body[part]).subspan(offset);
    const ByteView taken = rest.first(std::min(rest.size(), kSliceBytes - slice.bytes.size()));
    slice.bytes.insert(slice.bytes.end(), taken.begin(), taken.end());
    offset = taken.size() < rest.size() ? offset + taken.size() : 0;
    if (offset == 0) ++part;
  }
  if (part == parcel.body.size()) slice.head = parcel.head;
  if (!send_(slice)) return false;
  lane.part = slice.head ? 0 : part;
  lane.offset = offset;
  if (slice.head) lane.parcels.pop_front();
  return true;
}

std::optional<Parcel> ParcelLink::receive(Slice slice) {
  arriving_[slice.call].push_back(net::share(std::move(slice.bytes)));
  if (!slice.head) return std::nullopt;
  return Parcel{slice.call, std::move(*slice.head),
                std::move(arriving_.extract(slice.call).mapped())};
}

void ParcelLink::reset() {
  lanes_.clear();
  turns_.clear();
  small_ones_ = 0;
  arriving_.clear();
}

}  // namespace pledger::group
