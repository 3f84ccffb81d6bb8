// What a bank's file says of wire orders.
#pragma once

#include "contracts/pool/api/hub/hub.h"

namespace pledger::hub {

// For one file's movements and statuses, in their order.
class OrderNews {
 public:
  enum class Effect : uint8_t { repeated, noted, rejected, waiting };

  explicit OrderNews(Hub& hub) : hub_(hub) {}

  // Takes every movement that is news, even one that `fault` keeps from being matched. Unless it
  // gives a verdict or makes the entry `matched`, this is a credit or a reversal of no order's.
  Result<Verdict> hear(BankEntry& entry, const Verdict& fault);
  Result<Effect> hear(const iso20022::Status& status, const std::string& file_id);

  // Since the last call. One item may name a whole file's orders.
  size_t take_rows_read() { return std::exchange(rows_read_, 0); }

 private:
  Result<Verdict> match_return(BankEntry& entry, Order& order);
  Result<Verdict> match_debit(BankEntry& entry, std::vector<Order> orders);
  bool apply(const iso20022::Status& status, Order& order);
  Result<std::vector<Order>> orders_named(const iso20022::SendersIds& ids);

  Hub& hub_;
  size_t rows_read_ = 0;
  std::set<std::string> have_own_status_;  // So that of their batch or file is not theirs.
};

}  // namespace pledger::hub
