// Finds the rows of many members in each seal.
#pragma once

#include <deque>
#include <set>

#include "base/loop.h"
#include "host/core/mail.h"
#include "host/core/tag_keys.h"

namespace pledger::host {

// Used from one loop. The keys are split into shares, which are searched at once on the workers.
class Search {
 public:
  struct Hit {
    size_t row = 0;
    Seat seat;
    notes::MemberId sender = 0;
    notes::KeyNumber key_number = 0;
    bool is_own = false;
    auto operator<=>(const Hit&) const = default;
  };

  // With `store` it saves the keys that it has to make, and uses those that are there. See TagKeys.
  // It reads those itself, unless `saved` has begun to.
  Search(Loop& loop, Workers& workers, size_t shares, wallet::Store* store = nullptr,
         std::unique_ptr<SavedTagKeys> saved = nullptr);

  // It counts from the next call of `find`. The key may be admitted later. A bank's finds nothing.
  void add(Seat seat, const notes::ViewingKey& key);
  // Saves no more keys for that member, unless it is added again. Its rows are still found.
  void stop_saving_for(const notes::Address& member) { unsaved_.insert(member); }
  // The hits are in row order, and the answers in the order of the calls. The seals must be of one
  // chain.
  void find(SharedSeal seal, Callback<std::vector<Hit>> done);

 private:
  class Share;
  using Keys = std::vector<std::pair<Seat, notes::ViewingKey>>;
  using Rows = SavedTagKeys::Rows;
  struct Searched {
    std::vector<Hit> hits;
    std::vector<std::pair<notes::Address, wallet::Row>> tag_keys;
  };
  struct Job {
    SharedSeal seal;
    Callback<std::vector<Hit>> done;
    std::vector<Hit> hits;
  };

  void begin_job();
  void search_shares(const Rows& all_tag_keys);
  void on_share_searched(Searched searched);

  Loop& loop_;
  Workers& workers_;
  wallet::Store* const store_;
  std::unique_ptr<SavedTagKeys> saved_;
  std::set<notes::Address> unsaved_;
  std::vector<std::shared_ptr<Share>> shares_;
  std::vector<Keys> new_keys_;  // By share.
  size_t keys_added_ = 0;
  std::deque<Job> jobs_;  // Only the first is under way.
  size_t shares_left_ = 0;
  bool has_begun_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::host
