#include "contracts/auction/wallet/book.h"

#include <algorithm>

namespace pledger::auction {
namespace {

constexpr std::string_view kEntries = "auction_entries";

}  // namespace

Result<> Book::load(wallet::Store& store) {
  store_ = &store;
  auto entries = store.list_as<Entry>(kEntries);
  PLEDGER_TRY(entries);
  std::ranges::sort(*entries, {}, &Entry::position);
  for (const Entry& entry : *entries) entries_[entry.event.offer.lot].push_back(entry);
  return {};
}

void Book::add(const Entry& entry) {
  entries_[entry.event.offer.lot].push_back(entry);
  store_->put(kEntries, encode(entry.position), encode(entry));
}

std::vector<Book::Entry> Book::entries(const LotId& lot) const {
  const auto found = entries_.find(lot);
  return found == entries_.end() ? std::vector<Entry>{} : found->second;
}

std::optional<Book::Entry> Book::bid_of(const LotId& lot, notes::MemberId bidder) const {
  for (const Entry& entry : entries(lot)) {
    if (!entry.event.is_award && entry.event.offer.bidder == bidder) return entry;
  }
  return std::nullopt;
}

std::optional<Book::Entry> Book::award_of(const LotId& lot) const {
  for (const Entry& entry : entries(lot)) {
    if (entry.event.is_award) return entry;
  }
  return std::nullopt;
}

Result<> Book::erase_saved() { return store_->clear({kEntries}); }

}  // namespace pledger::auction
