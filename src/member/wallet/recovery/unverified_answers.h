// What a wallet had shown before a recovery, and has yet to find in the recovered ledger.
#pragma once

#include "wallet/recovery/losses.h"

namespace pledger::wallet {

// Each claim is the loss that it becomes unless it is found. Used from the wallet's loop.
class UnverifiedAnswers {
 public:
  UnverifiedAnswers(Store& store, Losses& losses, const Catalogue& catalogue)
      : store_(store), losses_(losses), catalogue_(catalogue) {}
  Result<> load();

  bool empty() const { return claims_.empty(); }
  // A doubt is passed over if its request has a claim already.
  void add(Loss claim);
  // The recovered ledger has this line. Returns the claim that it bears out, if any.
  std::optional<Loss> strike(const RequestState& found, bool is_transfer);
  // Whether a clerk may have acted on a claim under this request's reference.
  bool may_have_acted_on(const Request& request) const;
  // All that the recovery kept has been read, so the claims that are left are lost.
  void conclude();

 private:
  // Whether it is a transfer, its reference, and its counterparty.
  using Key = std::tuple<bool, std::string, std::optional<MemberId>>;
  static Key key_of(const Request& request, bool is_transfer) {
    return {is_transfer, request.ref, request.to};
  }
  void index(Loss claim);

  Store& store_;
  Losses& losses_;
  const Catalogue& catalogue_;
  std::multimap<Key, Loss> claims_;
  uint64_t last_number_ = 0;
};

}  // namespace pledger::wallet
