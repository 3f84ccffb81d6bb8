// The auction's part of a wallet: it makes the member's moves, and keeps the bids that it can read.
#pragma once

#include "contracts/auction/wallet/book.h"
#include "contracts/auction/wallet/requests.h"
#include "wallet/simple_contract.h"

namespace pledger::auction {

class Auctioneer final : public wallet::SimpleContract {
 public:
  const wallet::Vocabulary& vocabulary() const override { return auction::vocabulary(); }
  const Book& book() const { return book_; }

 private:
  Result<> forget_feed() override { return book_.erase_saved(); }
  Result<> load() override { return book_.load(host().store()); }
  Result<> check_request(const wallet::SealView& head, const notes::Member& self,
                         const wallet::Request& request) const override;
  std::optional<wallet::Outcome> refusal(const wallet::SealView& head, const notes::Member& self,
                                         const wallet::Request& request) const override;
  std::optional<notes::MemberId> receiver_of(const wallet::SealView& head,
                                             const wallet::Request& request) const override;
  Result<wallet::Built> build(const wallet::SealView& head, const wallet::Request& request,
                              notes::Frame frame) const override;
  void on_sent(const wallet::SealView& seal, ledger::Position position,
               const notes::OwnTransaction& transaction) override;
  std::optional<wallet::Transfer> on_received(const wallet::SealView& seal,
                                              const wallet::Finding& finding,
                                              const notes::ReceivedNote& note) override;

  // The move that the ledger holds of `self` under this request's reference, if any.
  std::optional<wallet::Request> made_before(const ledger::Fields& fields, const Lot& lot,
                                             notes::MemberId self,
                                             wallet::Operation operation) const;

  Book book_;
};

}  // namespace pledger::auction
