#include "wallet/sync/seal_scanner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <shared_mutex>

namespace pledger::wallet {

// Thread-safe. The key exchanges with new members and keys happen here too, so they stay off the
// loop.
class SealScanner::TagSearch {
 public:
  explicit TagSearch(std::vector<notes::ViewingKey> keys)
      : keys_(std::move(keys)), address_(notes::address_of(keys_.front())) {}

  const notes::Member* self_in(const SealView& seal) const {
    return seal.registry().find(address_);
  }

  // None unless it takes less time than handing it to another thread would.
  std::optional<std::vector<Match>> find_if_quick(const SealView& seal) {
    constexpr size_t kQuickPairs = 50'000;
    const std::shared_lock lock(mutex_, std::try_to_lock);
    if (!lock || keys_met_ < seal.registry().key_count() ||
        scanners_.back().work_for(seal.tags) > kQuickPairs) {
      return std::nullopt;
    }
    return search(seal);
  }

  std::vector<Match> find(const SealView& seal) {
    const notes::Registry& registry = seal.registry();
    const notes::Member* self = self_in(seal);
    if (self == nullptr) return {};
    if (!has_met(registry)) meet(registry, self->id);
    const std::shared_lock lock(mutex_);
    return search(seal);
  }

 private:
  // A key has rows only while it is the member's, which includes the seal that replaces it.
  std::vector<Match> search(const SealView& seal) const {
    std::vector<Match> matches;
    const notes::Member* self = self_in(seal);
    if (self == nullptr) return matches;
    const notes::KeyNumber present = self->key_number();
    const bool may_be_new = present > 0 && notes::Registry::is_outdated_by(seal.changes);
    for (notes::KeyNumber number = may_be_new ? 0 : present;
         number <= present && number < scanners_.size(); ++number) {
      for (const notes::Match& match : scanners_[number].find(seal.tags)) {
        matches.push_back({match, number, seal.rows.at(match.row)});
      }
    }
    if (may_be_new) std::ranges::stable_sort(matches, {}, &Match::row);
    return matches;
  }

  bool has_met(const notes::Registry& registry) {
    const std::shared_lock lock(mutex_);
    return keys_met_ >= registry.key_count();
  }

  void meet(const notes::Registry& registry, notes::MemberId self) {
    const std::unique_lock lock(mutex_);
    if (keys_met_ >= registry.key_count()) return;
    while (scanners_.size() < keys_.size()) scanners_.emplace_back(keys_[scanners_.size()], self);
    for (notes::Scanner& scanner : scanners_) scanner.meet(registry);
    keys_met_ = registry.key_count();
  }

  const std::vector<notes::ViewingKey> keys_;
  const notes::Address address_;
  std::shared_mutex mutex_;
  std::vector<notes::Scanner> scanners_;  // By key number.
  size_t keys_met_ = 0;
};

std::optional<ledger::DetailRow> SealScanner::Scanned::detail_at(size_t row) const {
  if (detail) return detail->at(row);
  return seal->details.empty() ? std::nullopt : std::optional(seal->details[row]);
}

std::vector<FoundRow> SealScanner::Scanned::found() const {
  std::vector<FoundRow> rows;
  for (const Match& match : *matches) {
    rows.push_back({seal->tree.first() + match.row, match.sender, match.key_number, match.scan,
                    detail_at(match.row)});
  }
  return rows;
}

SealScanner::SealScanner(Loop& loop, Workers& workers, FeedSources& sources,
                         std::vector<notes::ViewingKey> keys, bool hides_member, Task on_ready)
    : loop_(loop),
      workers_(workers),
      sources_(sources),
      hides_member_(hides_member),
      on_ready_(std::move(on_ready)),
      search_(std::make_shared<TagSearch>(std::move(keys))) {}

void SealScanner::push(SharedSeal seal) {
  const auto scanned =
      queue_.emplace_back(std::make_shared<Scanned>(Scanned{seal, search_->find_if_quick(*seal)}));
  fetch_details();
  if (scanned->matches) return on_ready_();
  offload(
      workers_, loop_, [search = search_, seal = std::move(seal)] { return search->find(*seal); },
      lifetime_.guard([this, scanned](std::vector<Match> matches) {
        scanned->matches = std::move(matches);
        on_ready_();
      }));
}

const SealScanner::Scanned* SealScanner::front() const {
  if (queue_.empty() || !queue_.front()->matches || lacks_detail(*queue_.front())) return nullptr;
  return queue_.front().get();
}

void SealScanner::pop() {
  queue_.pop_front();
  if (details_taken_ > 0) --details_taken_;
}

void SealScanner::read_details_to(ledger::SealNumber last) {
  if (std::exchange(last_detail_, last) >= last) return;
  details_taken_ = 0;
  details_.emplace(loop_, sources_, ledger::Part::detail, FileStream::AtEnd::stop,
                   [this] { fetch_details(); });
  fetch_details();
}

bool SealScanner::lacks_detail(const Scanned& scanned) const {
  return scanned.seal->header.number <= last_detail_ && !scanned.detail &&
         scanned.seal->details.size() != scanned.seal->rows.size() &&
         (hides_member_ || search_->self_in(*scanned.seal) != nullptr);
}

void SealScanner::fetch_details() {
  if (!details_) return;
  for (; details_taken_ < queue_.size(); ++details_taken_) {
    const std::shared_ptr<Scanned> scanned = queue_[details_taken_];
    if (!lacks_detail(*scanned)) continue;
    const ledger::SealNumber number = scanned->seal->header.number;
    if (details_->next() != number) details_->seek(number);
    details_->know(std::min(last_detail_, queue_.back()->seal->header.number));
    auto file = details_->take();
    if (!file) return;
    // Every file is checked: fetching again only those that matter would show which do.
    offload(
        workers_, loop_,
        [seal = scanned->seal, file = std::move(*file)] {
          return PackedDetails::read(seal->header, seal->rows.size(), file.bytes, file.reply);
        },
        lifetime_.guard([this, scanned](Result<PackedDetails> detail) {
          on_detail(scanned, std::move(detail));
        }));
  }
}

void SealScanner::on_detail(const std::shared_ptr<Scanned>& scanned, Result<PackedDetails> detail) {
  if (scanned->detail) return;
  if (detail) {
    scanned->detail = std::move(*detail);
    return on_ready_();
  }
  const ledger::SealNumber number = scanned->seal->header.number;
  spdlog::warn("fetching the details of seal {} again: {}", number, detail.error().message);
  details_taken_ = 0;
  details_->reject(number);
  fetch_details();
}

}  // namespace pledger::wallet
