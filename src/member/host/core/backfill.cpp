#include "host/core/backfill.h"

#include "notes/earlier_keys.h"

namespace pledger::host {

Backfill::Backfill(const ReadingPorts& ports, wallet::Store& store, Order order,
                   std::function<void(Result<>)> done)
    : order_(std::move(order)),
      done_(std::move(done)),
      store_(store),
      client_(ports.loop, ports.transport, ports.validators),
      search_(ports.loop, ports.workers, std::max<size_t>(1, ports.threads / 2)) {
  const SealView& present = *order_.until;
  const notes::Member* eldest = nullptr;
  const auto search_with = [&](Seat seat, const notes::ViewingKey& key) {
    const notes::Member* member = present.registry().find(address_of(key));
    if (member != nullptr && (eldest == nullptr || member->id < eldest->id)) eldest = member;
    search_.add(seat, key);
  };
  for (const auto& [seat, keys] : order_.lent_keys) {
    for (const notes::ViewingKey& key : keys) search_with(seat, key);
  }
  for (const auto& [seat, key] : order_.members) {
    addresses_[seat] = address_of(key);
    search_with(seat, key);
    // If they do not unwrap, the member's own wallet says so.
    const auto earlier = earlier_keys_of(present.fields, present.registry(), key);
    for (const auto& [number, old] : earlier.value_or(notes::EarlierKeys())) search_.add(seat, old);
  }
  sorter_.emplace(
      Sorter::Parts{ports.loop, ports.workers, client_, ports.check_acts, &search_,
                    eldest != nullptr ? std::optional(eldest->keys_at(0).address) : std::nullopt,
                    std::bind_front(&Backfill::on_seal, this),
                    [this](const Error& error) { end(fail(error)); }},
      nullptr);
}

void Backfill::on_seal(const SharedSeal& seal, const Parcels& parcels) {
  if (client_.validators().set()->epoch() != epoch_) return;  // Its owner is about to end it.
  const ledger::SealNumber number = seal->header.number;
  const bool is_last = number >= order_.until->header.number;
  if (is_last && seal->header != order_.until->header)
    return end(fail(wallet::kUncertified, "the past does not lead to the present"));
  filing_.add_seal(seal);
  if (order_.stops.contains(number)) filing_.add_stop();
  for (const auto& [seat, parcel] : parcels) {
    filing_.add_parcel(addresses_.at(seat), parcel);
  }
  if (!seal->is_certified && !is_last) return;
  Shelves shelves(store_);
  filing_.write_to(shelves);
  if (is_last) return end({});
  if (store_.is_full()) store_.when_durable(sorter_->hold());
}

void Backfill::end(Result<> result) {
  sorter_.reset();
  store_.when_durable(lifetime_.guard(std::bind_front(done_, std::move(result))));
}

}  // namespace pledger::host
