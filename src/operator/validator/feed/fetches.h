#pragma once

#include <set>

#include "protocol/fetch.h"
#include "validator/feed/cache_keeper.h"

namespace pledger::validator {

// Answers each protocol::Fetch from the cache of rows, at the time that its kind fixes. For the
// feed's loop.
class Fetches {
 public:
  using Done = Callback<const protocol::Fetched&>;

  Fetches(Context& context, const CacheKeeper& cache) : context_(context), cache_(cache) {}

  void fetch(const protocol::Fetch& call, Instant arrived, Done done);
  // Call it when the cache has a new view.
  void read_held();

 private:
  struct Open {
    protocol::Fetch call;
    Done done;  // Empty once it has run.
    std::optional<protocol::Fetched> found{};
    Timer deadline{};
  };
  using SharedOpen = std::shared_ptr<Open>;

  void read(std::vector<SharedOpen> opens);
  void finish(const SharedOpen& open);

  Context& context_;
  const CacheKeeper& cache_;
  std::set<std::pair<ledger::Position, SharedOpen>> held_;  // Those whose row is yet to come.
  size_t reads_ = 0;
};

}  // namespace pledger::validator
