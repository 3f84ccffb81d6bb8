#include "wallet/sync/seal_scanner.h"

#include <spdlog/spdlog.h>

#include <shared_mutex>

#include "wallet/sync/chain.h"

namespace pledger::wallet {

// Thread-safe. The key exchanges with new members and keys happen here too, so they stay off the
// loop.
class SealScanner::TagSearch {
 public:
  explicit TagSearch(const notes::ViewingKey& key) : key_(key), address_(notes::address_of(key)) {}

  const notes::Member* self_in(const SealView& seal) const {
    return seal.registry().find(address_);
  }

  // None unless it takes less time than handing it to another thread would.
  std::optional<std::vector<notes::Match>> find_if_quick(const SealView& seal) {
    constexpr size_t kQuickPairs = 50'000;
    const std::shared_lock lock(mutex_, std::try_to_lock);
    if (!lock || keys_met_ < seal.registry().key_count() ||
        scanner_->work_for(seal.tags) > kQuickPairs) {
      return std::nullopt;
    }
    return scanner_->find(seal.tags);
  }

  std::vector<notes::Match> find(const SealView& seal) {
    const notes::Registry& registry = seal.registry();
    const notes::Member* self = self_in(seal);
    if (self == nullptr) return {};
    if (!has_met(registry)) meet(registry, self->id);
    const std::shared_lock lock(mutex_);
    return scanner_->find(seal.tags);
  }

 private:
  bool has_met(const notes::Registry& registry) {
    const std::shared_lock lock(mutex_);
    return keys_met_ >= registry.key_count();
  }

  void meet(const notes::Registry& registry, notes::MemberId self) {
    const std::unique_lock lock(mutex_);
    if (keys_met_ >= registry.key_count()) return;
    if (!scanner_) scanner_.emplace(key_, self);
    scanner_->meet(registry);
    keys_met_ = registry.key_count();
  }

  const notes::ViewingKey key_;
  const notes::Address address_;
  std::shared_mutex mutex_;
  std::optional<notes::Scanner> scanner_;
  size_t keys_met_ = 0;
};

SealScanner::SealScanner(Loop& loop, Workers& workers, Transport& transport,
                         const notes::ViewingKey& key, bool hides_member, Task on_ready)
    : loop_(loop),
      workers_(workers),
      transport_(transport),
      hides_member_(hides_member),
      on_ready_(std::move(on_ready)),
      search_(std::make_shared<TagSearch>(key)) {}

void SealScanner::push(SharedSeal seal) {
  const auto sifted =
      queue_.emplace_back(std::make_shared<Sifted>(Sifted{seal, search_->find_if_quick(*seal)}));
  fetch_details();
  if (sifted->matches) return on_ready_();
  offload(
      workers_, loop_, [search = search_, seal = std::move(seal)] { return search->find(*seal); },
      lifetime_.guard([this, sifted](std::vector<notes::Match> matches) {
        sifted->matches = std::move(matches);
        on_ready_();
      }));
}

const SealScanner::Sifted* SealScanner::front() const {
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
  details_.emplace(loop_, transport_, ledger::Part::detail, FileStream::AtEnd::stop,
                   [this] { fetch_details(); });
  fetch_details();
}

bool SealScanner::lacks_detail(const Sifted& sifted) const {
  return sifted.seal->header.number <= last_detail_ && !sifted.detail &&
         sifted.seal->details.size() != sifted.seal->rows.size() &&
         (hides_member_ || search_->self_in(*sifted.seal) != nullptr);
}

void SealScanner::fetch_details() {
  if (!details_) return;
  for (; details_taken_ < queue_.size(); ++details_taken_) {
    const std::shared_ptr<Sifted> sifted = queue_[details_taken_];
    if (!lacks_detail(*sifted)) continue;
    const ledger::SealNumber number = sifted->seal->header.number;
    if (details_->next() != number) details_->seek(number);
    details_->know(std::min(last_detail_, queue_.back()->seal->header.number));
    auto file = details_->take();
    if (!file) return;
    // Every file is checked: fetching again only those that matter would show which do.
    offload(
        workers_, loop_,
        [seal = sifted->seal, file = std::move(*file)] {
          return wallet::read_details(seal->header, seal->rows.size(), file.bytes);
        },
        lifetime_.guard([this, sifted](Result<ledger::Detail> detail) {
          on_detail(sifted, std::move(detail));
        }));
  }
}

void SealScanner::on_detail(const std::shared_ptr<Sifted>& sifted, Result<ledger::Detail> detail) {
  if (sifted->detail) return;
  if (detail) {
    sifted->detail = std::move(*detail);
    return on_ready_();
  }
  const ledger::SealNumber number = sifted->seal->header.number;
  spdlog::warn("fetching the details of seal {} again: {}", number, detail.error().message);
  details_taken_ = 0;
  details_->reject(number);
  fetch_details();
}

}  // namespace pledger::wallet
