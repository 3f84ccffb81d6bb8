#include "net/detail/occupancy.h"

#include "base/check.h"

namespace pledger::net {

std::unique_ptr<Occupancy::Seat> Occupancy::admit(const std::string& address, Task evict) {
  const std::lock_guard lock(mutex_);
  const auto share = shares_.try_emplace(address).first;
  if (share->second.connections + connections_ >= most_connections_) {
    if (share->second.silent.empty()) {
      if (share->second.seats == 0) shares_.erase(share);
      return nullptr;
    }
    Seat& oldest = *share->second.silent.front();
    oldest.vacate();
    oldest.evict_();
  }
  return std::unique_ptr<Seat>(new Seat(*this, share, std::move(evict)));
}

Occupancy::Seat::Seat(Occupancy& owner, Shares::iterator share, Task evict)
    : owner_(owner.shared_from_this()), share_(share), evict_(std::move(evict)) {
  Share& own = share_->second;
  ++own.seats;
  ++own.connections;
  ++owner_->connections_;
  among_silent_ = own.silent.insert(own.silent.end(), this);
}

Occupancy::Seat::~Seat() {
  const std::lock_guard lock(owner_->mutex_);
  vacate();
  if (--share_->second.seats > 0) return;
  PLEDGER_CHECK(share_->second.bytes == 0 && share_->second.connections == 0);
  owner_->shares_.erase(share_);
}

void Occupancy::Seat::keep() {
  const std::lock_guard lock(owner_->mutex_);
  leave_silent();
}

bool Occupancy::Seat::resize(size_t before, size_t after) {
  const std::lock_guard lock(owner_->mutex_);
  size_t& own = share_->second.bytes;
  PLEDGER_CHECK(own >= before);
  own = own - before + after;
  owner_->bytes_ = owner_->bytes_ - before + after;
  return after <= before || own + owner_->bytes_ <= owner_->most_bytes_;
}

void Occupancy::Seat::leave_silent() {
  if (among_silent_) share_->second.silent.erase(*std::exchange(among_silent_, std::nullopt));
}

void Occupancy::Seat::vacate() {
  if (std::exchange(is_vacated_, true)) return;
  leave_silent();
  --share_->second.connections;
  --owner_->connections_;
}

}  // namespace pledger::net
