// Where clerks' orders come in: each is a new request, a repeat or a conflict, and gets its
// replies.
#pragma once

#include "wallet/book.h"
#include "wallet/wallet.h"

namespace pledger::wallet {

class Desk {
 public:
  struct Parts {
    Loop& loop;
    Store& store;
    Book& book;
    Counters& counters;
    size_t max_pending;
    std::function<void(Record&)> on_entered;
  };

  explicit Desk(Parts parts) : parts_(std::move(parts)) {}

  // As in Wallet, for the member `self`.
  Result<> enter(const notes::Registry& registry, MemberId self, Order order,
                 Wallet::Replies replies);
  Result<> enter_file(const notes::Registry& registry, MemberId self, std::vector<Order> orders,
                      Callback<std::vector<Novelty>> saved, Wallet::FileReply final);

 private:
  // An order that may be entered, with the request that held its ref before.
  struct Checked {
    Order order;
    SharedRecord earlier;
  };
  // An order that was entered, with the request that answers it.
  struct Slip {
    SharedRecord record;
    Novelty novelty{};
    Amount amount;
    std::optional<MemberId> to;
  };

  Result<Checked> check(const notes::Registry& registry, MemberId self, Order order) const;
  Result<> check_room(std::span<const Checked> orders) const;
  Slip take(Checked checked, uint64_t file);
  static void await_outcome(const Slip& slip, Callback<const Answer&> final);

  Parts parts_;
};

}  // namespace pledger::wallet
