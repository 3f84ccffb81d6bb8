// Finds the orders that a bank's file speaks of, and says what it says of each: see order_words.h.
// What the wallet has heard before changes nothing, so an old file cannot unsettle a later attempt.
#pragma once

#include "contracts/pool/api/hub/hub.h"
#include "contracts/pool/api/hub/order_words.h"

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
  using Hash = std::array<uint8_t, 32>;

  Result<Verdict> hear_debit(BankEntry& entry, std::vector<Order> orders, const Verdict& fault);
  Result<Verdict> hear_reversal(const BankEntry& entry, std::vector<Order> orders);
  Result<std::vector<Order>> orders_named(const iso20022::SendersIds& ids);
  Result<std::optional<Order>> order_quoted_in(const iso20022::Movement& credit) const;
  // Fills in the word's attempt for each order.
  Result<> tell(std::span<Order> orders, const iso20022::SendersIds& ids, BanksWord word);
  // Whether the wallet hears this for the first time.
  Result<bool> is_news(const Hash& hash);

  // These are in statuses.cpp.
  BanksWord word_in(const iso20022::Status& status);
  Result<Effect> keep_for_a_clerk(const iso20022::Status& status, const Hash& hash,
                                  std::span<const Order> orders);

  Hub& hub_;
  size_t rows_read_ = 0;
  std::set<std::string> have_own_status_;  // So that of their batch or file is not theirs.
  // The messages of which a narrower status has told of a setback, and of a duplicate.
  std::set<std::string> have_a_setback_;
  std::set<std::string> have_a_duplicate_;
};

}  // namespace pledger::hub
