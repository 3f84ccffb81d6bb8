// Which borrowers read their bank's attachments, where a transaction has room for ten times as many
// messages as in its scan row.
//
// Each transaction that an exporter sends to a bank says whether it listens, and the last one
// holds. Both sides read that from the ledger. A full wallet that had to fetch one detail file
// would show a relay its seal, so it reads them all for as long as an attachment could come.
#pragma once

#include <map>

#include "contracts/pool/rules/batch.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class Listening {
 public:
  explicit Listening(wallet::Store& store) : store_(store) {}

  Result<> load() {
    return store_.list_as<Line>(kTable).map([this](const std::vector<Line>& saved) {
      for (const Line& line : saved) keep(line);
    });
  }
  Result<> erase_saved() { return store_.clear({kTable}); }

  // For each transaction from this exporter to the bank `other`, or from `other` to this bank.
  void on_said(MemberId other, bool listens, ledger::SealNumber seal) {
    if (listens == listeners_.contains(other)) return;
    if (listens && !expects_from(other, seal)) begun_in_[other] = seal;
    // The bank's transactions that name an earlier root may still commit.
    const Line line{other, listens ? kForGood : seal + ledger::kWindowSeals + 1};
    keep(line);
    store_.put(kTable, encode(other), encode(line));
  }

  // At a bank.
  const Batch::Listeners& listeners() const { return listeners_; }
  // At an exporter. An attachment counts only then, whether or not this copy has its detail row.
  bool expects_from(MemberId bank, ledger::SealNumber seal) const {
    const auto found = last_seals_.find(bank);
    const auto begun = begun_in_.find(bank);
    return found != last_seals_.end() && seal <= found->second &&
           (begun == begun_in_.end() || seal > begun->second);
  }
  bool expects_any(ledger::SealNumber seal) const {
    return std::ranges::any_of(last_seals_,
                               [&](const auto& line) { return expects_from(line.first, seal); });
  }

 private:
  static constexpr std::string_view kTable = "listening.1";  // By the other member.
  static constexpr ledger::SealNumber kForGood = UINT64_MAX;

  struct Line {
    MemberId other = 0;
    ledger::SealNumber last_seal = 0;  // That may have an attachment.
  };

  void keep(const Line& line) {
    last_seals_[line.other] = line.last_seal;
    line.last_seal == kForGood ? void(listeners_.insert(line.other))
                               : void(listeners_.erase(line.other));
  }

  wallet::Store& store_;
  std::map<MemberId, ledger::SealNumber> last_seals_;
  // A bank has not read the seal in which its borrower begins to listen when it adds to that seal,
  // and the borrower has fetched it without details. This is not saved, since no seal is half read.
  std::map<MemberId, ledger::SealNumber> begun_in_;
  Batch::Listeners listeners_;
};

}  // namespace pledger::pool
