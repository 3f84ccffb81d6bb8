// The pledge's part of a wallet. A request's `ref` is the invoice, and its `to` the bank.
#pragma once

#include "contracts/pledge/rules/invoice_set.h"
#include "wallet/simple_contract.h"

namespace pledger::pledge {

class Pledges final : public wallet::SimpleContract {
 public:
  const wallet::Vocabulary& vocabulary() const override;

 private:
  // See relation.h.
  struct Book {
    notes::HeldNote held;
    ledger::Position position = 0;
  };

  Result<> load() override;
  Result<> forget_feed() override;
  bool is_serial(const wallet::SealView& head) const override;
  void on_sent(const wallet::SealView& seal, ledger::Position position,
               const notes::OwnTransaction& transaction) override;
  Result<> check_request(const wallet::SealView& head, const notes::Member& self,
                         const wallet::Request& request) const override;
  std::optional<wallet::Outcome> refusal(const wallet::SealView& head, const notes::Member& self,
                                         const wallet::Request& request) const override;
  Result<wallet::Built> build(const wallet::SealView& head, const wallet::Request& request,
                              notes::Frame frame) const override;
  std::optional<wallet::Transfer> on_received(const wallet::SealView& seal,
                                              const wallet::Finding& finding,
                                              const notes::ReceivedNote& note) override;

  std::optional<Book> book_;
  InvoiceSet in_book_;
};

}  // namespace pledger::pledge
