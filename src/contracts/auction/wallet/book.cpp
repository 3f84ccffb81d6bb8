#include "contracts/auction/wallet/book.h"

#include <algorithm>

#include "consortium/governance.h"
#include "contracts/pool/wallet/state_of.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kEntries = "auction_entries";
constexpr std::string_view kAttempts = "auction_attempts";

}  // namespace

Result<> AuctionBook::attach(Follower& follower, Store& store) {
  follower_ = &follower;
  store_ = &store;
  auto entries = store.list_as<Entry>(kEntries);
  const auto attempts = store.list_as<Attempt>(kAttempts);
  PLEDGER_TRY(entries);
  PLEDGER_TRY(attempts);
  std::ranges::sort(*entries, {}, &Entry::position);
  for (const Entry& entry : *entries) entries_[entry.event.offer.lot].push_back(entry);
  for (const Attempt& attempt : *attempts) attempts_[attempt.leaf] = attempt.detail;
  return {};
}

std::vector<AuctionBook::Entry> AuctionBook::entries(const auction::LotId& lot) const {
  const auto found = entries_.find(lot);
  return found == entries_.end() ? std::vector<Entry>{} : found->second;
}

std::optional<AuctionBook::Entry> AuctionBook::bid_of(const auction::LotId& lot,
                                                      notes::MemberId bidder) const {
  for (const Entry& entry : entries(lot)) {
    if (!entry.event.is_award && entry.event.offer.bidder == bidder) return entry;
  }
  return std::nullopt;
}

std::optional<AuctionBook::Entry> AuctionBook::award_of(const auction::LotId& lot) const {
  for (const Entry& entry : entries(lot)) {
    if (entry.event.is_award) return entry;
  }
  return std::nullopt;
}

void AuctionBook::expect(const ledger::Statement& statement) {
  const Attempt attempt{leaf_of(statement), {statement.nullifiers, statement.own_box}};
  attempts_[attempt.leaf] = attempt.detail;
  store_->put(kAttempts, encode(attempt.leaf), encode(attempt));
}

void AuctionBook::abandon(const ledger::Statement& statement) { drop_attempt(leaf_of(statement)); }

void AuctionBook::on_seal(const SealView& seal, std::span<const Finding> findings) {
  if (findings.empty() || !consortium::is_deployed(seal.fields, auction::contract())) return;
  for (const Finding& finding : findings) read(seal, finding);
}

void AuctionBook::read(const SealView& seal, const Finding& finding) {
  const auto attempt = attempts_.find(finding.scan->leaf);
  const std::optional<auction::Event> event =
      auction::read(*pool::state_of(seal), key_, follower_->self()->id, finding.sender,
                    *finding.scan, attempt == attempts_.end() ? finding.detail : &attempt->second);
  if (attempt != attempts_.end()) drop_attempt(finding.scan->leaf);
  if (!event) return;

  const Entry entry{*event, finding.position};
  entries_[event->offer.lot].push_back(entry);
  store_->put(kEntries, encode(entry.position), encode(entry));
  if (event->received && !event->is_award) follower_->keep(finding.position);  // To award it.
}

void AuctionBook::drop_attempt(const ledger::TreeHash& leaf) {
  attempts_.erase(leaf);
  store_->erase(kAttempts, encode(leaf));
}

}  // namespace pledger::wallet
