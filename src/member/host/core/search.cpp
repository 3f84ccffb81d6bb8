#include "host/core/search.h"

#include "notes/channel.h"
#include "notes/row_search.h"

namespace pledger::host {

// For one thread at a time.
class Search::Share {
 public:
  explicit Share(std::shared_ptr<wallet::Storage> saved) : saved_(std::move(saved)) {}

  Searched find(const Keys& new_keys, const SealView& seal, const Rows& all_tag_keys) {
    const bool has_new_members = std::exchange(met_, seal.members) != seal.members;
    if (has_new_members) meet_banks();
    const size_t first_to_meet = has_new_members ? 0 : readers_.size();
    for (const auto& [seat, key] : new_keys) readers_.push_back({seat, key, address_of(key)});
    for (size_t index = first_to_meet; index < readers_.size(); ++index) meet(index, all_tag_keys);
    // A key has rows only while it is the member's, which includes the seal that replaces it.
    const bool may_replace = notes::Registry::is_outdated_by(seal.changes);
    // The own rows that hints miss come with an act, or lock their sender.
    using enum notes::RowSearch::OwnRows;
    const auto own_rows = may_replace || !seal.acts.empty() ? all : hinted;
    std::vector<Hit> hits;
    for (const auto& [number, generation] : generations_) {
      for (const auto& [row, ends] : generation.search.find(seal.tags, own_rows)) {
        for (const size_t index : generation.readers.at(ends.receiver)) {
          if (readers_[index].is_present || may_replace)
            hits.push_back(
                {row, readers_[index].seat, ends.sender, number, ends.sender == ends.receiver});
        }
      }
    }
    return {std::move(hits), std::exchange(new_tag_keys_, {})};
  }

 private:
  struct Reader {
    Seat seat;
    notes::ViewingKey key;
    notes::Address address;
    bool is_member = false;
    bool is_present = false;
    size_t bank_keys_met = 0;
  };
  // The keys that have one number. One search for them all spares the cipher its key schedules.
  struct Generation {
    notes::RowSearch search;
    std::map<notes::MemberId, std::vector<size_t>> readers;
  };

  // An exporter deals only with banks.
  void meet_banks() {
    for (const notes::Member& bank : met_->banks()) {
      for (notes::KeyNumber& met = keys_met_[bank.id]; met <= bank.key_number(); ++met)
        bank_keys_.emplace_back(bank.id, bank.keys_at(met));
    }
  }

  void meet(size_t index, const Rows& all_tag_keys) {
    Reader& reader = readers_[index];
    const notes::Member* member = met_->find(reader.address);
    if (member == nullptr || member->role == notes::Role::bank) return;
    const notes::KeyNumber number = member->number_of(reader.address).value();
    Generation& generation = generations_[number];
    TagKeys tag_keys(reader.key, member->id);
    if (!std::exchange(reader.is_member, true)) {
      if (saved_) all_tag_keys ? tag_keys.load(*all_tag_keys) : tag_keys.load(*saved_);
      generation.readers[member->id].push_back(index);
      generation.search.add({member->id, member->id}, notes::Channel::own(reader.key).tag_key());
    }
    reader.is_present = number == member->key_number();
    for (; reader.bank_keys_met < bank_keys_.size(); ++reader.bank_keys_met) {
      const BankKey& bank = bank_keys_[reader.bank_keys_met];
      if (const auto key = tag_keys.from(bank))
        generation.search.add({bank.bank, member->id}, *key);
    }
    if (auto row = saved_ ? tag_keys.new_row() : std::nullopt)
      new_tag_keys_.emplace_back(reader.address, std::move(*row));
  }

  const std::shared_ptr<wallet::Storage> saved_;
  std::vector<std::pair<notes::Address, wallet::Row>> new_tag_keys_;
  std::map<notes::MemberId, notes::KeyNumber> keys_met_;
  std::vector<BankKey> bank_keys_;
  std::vector<Reader> readers_;
  std::map<notes::KeyNumber, Generation> generations_;
  notes::Registry::Ptr met_;
};

Search::Search(Loop& loop, Workers& workers, size_t shares, wallet::Store* store,
               std::unique_ptr<SavedTagKeys> saved)
    : loop_(loop),
      workers_(workers),
      store_(store),
      saved_(std::move(saved)),
      shares_(shares),
      new_keys_(shares) {
  for (auto& share : shares_) share = std::make_shared<Share>(store ? store->storage() : nullptr);
}

void Search::add(Seat seat, const notes::ViewingKey& key) {
  unsaved_.erase(address_of(key));
  new_keys_[keys_added_++ % shares_.size()].emplace_back(seat, key);
}

void Search::find(SharedSeal seal, Callback<std::vector<Hit>> done) {
  jobs_.push_back({std::move(seal), std::move(done)});
  if (jobs_.size() == 1) begin_job();
}

void Search::begin_job() {
  if (std::exchange(has_begun_, true) || store_ == nullptr) return search_shares(nullptr);
  if (!saved_) saved_ = std::make_unique<SavedTagKeys>(loop_, workers_, store_->storage());
  saved_->when_read(std::bind_front(&Search::search_shares, this));
}

void Search::search_shares(const Rows& all_tag_keys) {
  shares_left_ = std::clamp<size_t>(keys_added_, 1, shares_.size());
  for (size_t index = 0; index < shares_left_; ++index) {
    offload(
        workers_, loop_,
        [share = shares_[index], keys = std::exchange(new_keys_[index], {}),
         seal = jobs_.front().seal,
         all_tag_keys] { return share->find(keys, *seal, all_tag_keys); },
        lifetime_.guard(std::bind_front(&Search::on_share_searched, this)));
  }
}

void Search::on_share_searched(Searched searched) {
  for (auto& [member, row] : searched.tag_keys) {
    if (!unsaved_.contains(member))
      store_->put(kTagKeysTable, std::move(row.key), std::move(row.value));
  }
  std::ranges::copy(searched.hits, std::back_inserter(jobs_.front().hits));
  if (--shares_left_ > 0) return;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  if (!jobs_.empty()) begin_job();
  // A member's old wallet and its new one both have the old key.
  std::ranges::sort(job.hits);
  job.hits.erase(std::ranges::unique(job.hits).begin(), job.hits.end());
  job.done(std::move(job.hits));
}

}  // namespace pledger::host
