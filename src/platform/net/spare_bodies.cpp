#include "net/spare_bodies.h"

#include <algorithm>
#include <deque>
#include <mutex>

namespace pledger::net {
namespace {

class SpareBodies {
 public:
  static constexpr size_t kLeastBytes = 32 << 10;

  // Never destroyed, since a thread may let go of a body while the program ends.
  static SpareBodies& of_process() {
    static auto* const spares = new SpareBodies;
    return *spares;
  }

  Bytes take(size_t bytes) {
    const std::scoped_lock lock(mutex_);
    const auto fit = std::ranges::find_if(spares_, [&](const Spare& spare) {
      return spare.room.capacity() >= bytes && spare.room.capacity() <= 2 * bytes;
    });
    if (fit == spares_.end()) return {};
    Bytes room = std::move(fit->room);
    spares_.erase(fit);
    bytes_ -= room.capacity();
    return room;
  }

  void give(Bytes room) {
    room.clear();
    const std::scoped_lock lock(mutex_);
    ++given_;
    if (room.capacity() >= kLeastBytes && room.capacity() <= kMostBytes) {
      bytes_ += room.capacity();
      spares_.push_front({std::move(room), given_});
    }
    while (!spares_.empty() && (bytes_ > kMostBytes || given_ - spares_.back().turn > kMostTurns)) {
      bytes_ -= spares_.back().room.capacity();
      spares_.pop_back();
    }
  }

 private:
  static constexpr size_t kMostBytes = 32 << 20;
  static constexpr uint64_t kMostTurns = 256;

  struct Spare {
    Bytes room;
    uint64_t turn = 0;
  };

  std::mutex mutex_;
  std::deque<Spare> spares_;  // Newest first.
  size_t bytes_ = 0;
  uint64_t given_ = 0;
};

}  // namespace

Bytes room_for_body(size_t bytes) {
  const bool is_long = bytes >= SpareBodies::kLeastBytes;
  Bytes room = is_long ? SpareBodies::of_process().take(bytes) : Bytes();
  if (room.capacity() == 0) room.reserve(is_long ? bytes + bytes / 4 : bytes);  // Seals vary.
  return room;
}

SharedBytes share_until_spare(Bytes body) {
  struct Lease {
    Bytes body;
    ~Lease() { SpareBodies::of_process().give(std::move(body)); }
  };
  const auto lease = std::make_shared<Lease>();
  lease->body = std::move(body);
  return {lease, &lease->body};
}

}  // namespace pledger::net
