#include "host/core/search.h"

#include "notes/scanner.h"

namespace pledger::host {

// For one thread at a time.
class Search::Share {
 public:
  std::vector<Hit> find(const Keys& new_keys, const SealView& seal) {
    for (const auto& [seat, key] : new_keys) readers_.push_back({seat, key, address_of(key)});
    if (std::exchange(met_, seal.members) != seal.members || !new_keys.empty()) meet(*met_);
    // A key has rows only while it is the member's, which includes the seal that replaces it.
    const bool may_replace = notes::Registry::is_outdated_by(seal.changes);
    std::vector<Hit> hits;
    for (const Reader& reader : readers_) {
      if (!reader.id || !(reader.is_present || may_replace)) continue;
      for (const auto& [row, sender] : reader.scanner->find(seal.tags))
        hits.push_back({row, reader.seat, sender, reader.number, sender == reader.id});
    }
    return hits;
  }

 private:
  struct Reader {
    Seat seat;
    notes::ViewingKey key;
    notes::Address address;
    std::optional<notes::MemberId> id;
    notes::KeyNumber number = 0;
    bool is_present = false;
    std::optional<notes::Scanner> scanner;
  };

  void meet(const notes::Registry& registry) {
    for (Reader& reader : readers_) {
      const notes::Member* member = registry.find(reader.address);
      if (member == nullptr || member->role == notes::Role::bank) {
        reader.id.reset();
        continue;
      }
      if (std::exchange(reader.id, member->id) != member->id)
        reader.scanner.emplace(reader.key, member->id);
      reader.number = member->number_of(reader.address).value();
      reader.is_present = reader.number == member->key_number();
      reader.scanner->meet(registry);
    }
  }

  std::vector<Reader> readers_;
  notes::Registry::Ptr met_;
};

Search::Search(Loop& loop, Workers& workers, size_t shares)
    : loop_(loop), workers_(workers), shares_(shares), new_keys_(shares) {
  for (auto& share : shares_) share = std::make_shared<Share>();
}

void Search::add(Seat seat, const notes::ViewingKey& key) {
  new_keys_[keys_added_++ % shares_.size()].emplace_back(seat, key);
}

void Search::find(SharedSeal seal, Callback<std::vector<Hit>> done) {
  jobs_.push_back({std::move(seal), std::move(done)});
  if (jobs_.size() == 1) begin_job();
}

void Search::begin_job() {
  shares_left_ = std::clamp<size_t>(keys_added_, 1, shares_.size());
  for (size_t index = 0; index < shares_left_; ++index) {
    offload(
        workers_, loop_,
        [share = shares_[index], keys = std::exchange(new_keys_[index], {}),
         seal = jobs_.front().seal] { return share->find(keys, *seal); },
        lifetime_.guard(std::bind_front(&Search::on_share_searched, this)));
  }
}

void Search::on_share_searched(const std::vector<Hit>& hits) {
  std::ranges::copy(hits, std::back_inserter(jobs_.front().hits));
  if (--shares_left_ > 0) return;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (!jobs_.empty()) begin_job();
  std::ranges::sort(job.hits);
  job.done(std::move(job.hits));
}

}  // namespace pledger::host
