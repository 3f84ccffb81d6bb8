// The life of a transaction, from its draft to its seal. The outbox and a contract that follows its
// drafts use this one list.
#pragma once

#include <cstdint>

namespace pledger::wallet {

enum class Stage : uint8_t {
  parked,  // Its anchor has no counter left for it, so the next seal drops it.
  proving,
  proved,  // It waits for the store's sync, and for its contract's review.
  sent,
  claimed,    // One validator says that it committed, which is too little for a clerk to act on.
  committed,  // It waits for its seal.
  failed,     // These bytes cannot commit. Its contract may have it proved again.
};

inline bool is_on_its_way(Stage stage) { return stage == Stage::sent || stage == Stage::claimed; }
inline bool has_left(Stage stage) { return is_on_its_way(stage) || stage == Stage::committed; }

}  // namespace pledger::wallet
