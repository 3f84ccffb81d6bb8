#include "wallet/sync/claims.h"

#include <spdlog/spdlog.h>

namespace pledger::wallet {
namespace {

constexpr size_t kHashesKept = 256;
// Each has the seal fetched from another source, and meanwhile other validators may speak.
constexpr size_t kMostRejections = 5;

}  // namespace

Error contradiction(ledger::SealNumber seal) {
  return {"feed_contradicted",
          "validators and the feed disagree about seal " + std::to_string(seal) +
              "; audit the validators, then restore this wallet from its seed"};
}

Result<> Claims::add(const Claim& claim, size_t voters) {
  most_dissenters_ = voters < 3 ? 0 : 1;
  if (claim.seal == 0 || dissenters_.contains(claim.validator)) return {};
  if (claim.seal > last_) {
    awaited_.try_emplace(claim.validator, claim);
    return {};
  }
  const size_t back = last_ - claim.seal;
  if (back >= hashes_.size() || hashes_[hashes_.size() - 1 - back] == claim.hash) return {};
  return note_dissent(claim);
}

Result<> Claims::check_next(const ledger::SealHash& hash) {
  for (const auto& [validator, claim] : awaited_) {
    if (claim.seal != last_ + 1 || claim.hash == hash) continue;
    if (rejections_++ < kMostRejections)
      return fail("bad_seal", "a validator vouches for another seal");
    PLEDGER_TRY(note_dissent(claim));
  }
  return {};
}

Result<> Claims::note_dissent(const Claim& claim) {
  spdlog::error("validator {} names another seal {} than the feed has; audit it", claim.validator,
                claim.seal);
  has_new_dissent_ |= dissenters_.insert(claim.validator).second;
  if (dissenters_.size() > most_dissenters_) return fail(contradiction(claim.seal));
  return {};
}

void Claims::extend(const ledger::SealHash& hash) {
  ++last_;
  rejections_ = 0;
  hashes_.push_back(hash);
  if (hashes_.size() > kHashesKept) hashes_.pop_front();
  std::erase_if(awaited_, [&](const auto& entry) { return entry.second.seal <= last_; });
}

void Claims::restart_at(ledger::SealNumber last, const ledger::SealHash& hash) {
  hashes_.clear();
  last_ = last - 1;
  extend(hash);
}

}  // namespace pledger::wallet
