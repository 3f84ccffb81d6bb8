#include "group/side_writes.h"

namespace pledger::group {
namespace {

// Two megabytes: a tenth of a second's wait on a link that a busy host needs anyway.
constexpr size_t kUncommittedFromQueues = 16;

}  // namespace

void SideWrites::add(StoreId store, Commands commands, SideStores::Borrower done) {
  Write write{std::move(commands), lifetime_.guard(std::move(done))};
  if (write.commands.size() <= 1 && !queues_.contains(store)) return void(advance(store, write));
  const auto [queue, is_new] = queues_.try_emplace(store);
  if (is_new) turns_.push_back(store);
  queue->second.push_back(std::move(write));
  take_turns();
}

void SideWrites::take_turns() {
  while (!turns_.empty() && from_queues_.size() < kUncommittedFromQueues && !is_deposed_) {
    const StoreId store = turns_.front();
    turns_.pop_front();
    std::deque<Write>& queue = queues_.at(store);
    if (advance(store, queue.front())) queue.pop_front();
    if (const auto newest = newest_.find(store); newest != newest_.end())
      from_queues_.push_back(newest->second);
    queue.empty() ? void(queues_.erase(store)) : turns_.push_back(store);
  }
}

bool SideWrites::advance(StoreId store, Write& write) {
  if (write.proposed < write.commands.size()) {
    const auto index = propose_(std::move(write.commands[write.proposed++]));
    is_deposed_ |= !index;
    if (is_deposed_) return true;
    newest_[store] = *index;
  }
  if (write.proposed < write.commands.size()) return false;
  if (const auto newest = newest_.find(store); newest != newest_.end()) {
    proposed_.emplace(newest->second, std::pair(store, std::move(write.done)));
  } else {
    sides_.lend(store, std::move(write.done));
  }
  return true;
}

void SideWrites::on_committed(order::Index index) {
  while (!proposed_.empty() && proposed_.begin()->first <= index) {
    auto [store, done] = std::move(proposed_.extract(proposed_.begin()).mapped());
    if (const auto newest = newest_.find(store); newest != newest_.end() && newest->second <= index)
      newest_.erase(newest);
    sides_.lend(store, std::move(done));
  }
  std::erase_if(from_queues_, [index](order::Index entry) { return entry <= index; });
  take_turns();
}

}  // namespace pledger::group
