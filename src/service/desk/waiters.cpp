#include "service/desk/waiters.h"

namespace pledger::service {

void Waiters::wait(const RequestKey& key, Duration limit, Callback<std::optional<Ticket>> done) {
  const std::pair id(key, next_id_++);
  waiting_.emplace(id, std::move(done));
  loop_.after(limit, lifetime_.guard([this, id] {
    if (auto waiter = waiting_.extract(id)) waiter.mapped()(std::nullopt);
  }));
}

void Waiters::on_final(const Ticket& ticket) {
  const RequestKey key = key_of(request_of(ticket));
  auto next = waiting_.lower_bound({key, 0});
  while (next != waiting_.end() && next->first.first == key) {
    waiting_.extract(next++).mapped()(ticket);
  }
}

}  // namespace pledger::service
