#include "order/testing/promises.h"

namespace pledger::order::testing {

void Promises::require(bool holds, const char* promise) {
  if (!holds) broken_.insert(promise);
}

void Promises::on_durable(NodeId node, const Write& write) {
  Index index = write.first;
  for (const Entry& entry : write.entries) {
    if (index > committed_.size()) ever_durable_[{index, entry.term}].insert(node);
    ++index;
  }
}

void Promises::on_leading(NodeId node, Nonce nonce, Term term) {
  const Vote leader{node, nonce};
  require(leaders_.try_emplace(term, leader).first->second == leader, "one leader a term");
}

void Promises::on_committed(const Committed& committed, Index applied_before) {
  const auto [index, term] = committed.point;
  const Entry entry{term, committed.payload};
  require(index == applied_before + 1, "entries are handed out in order");
  if (index <= committed_.size()) {
    return require(committed_[index - 1] == entry, "a commit is never reversed");
  }
  require(ever_durable_[{index, term}].size() >= majority_, "a commit was synced by a majority");
  ever_durable_.erase({index, term});
  committed_.push_back(entry);
}

}  // namespace pledger::order::testing
