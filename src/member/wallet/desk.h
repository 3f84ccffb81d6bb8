// Where clerks' orders come in. This is the one place that decides whether an order is a new
// request, a repeat or a conflict, and the one place where callers wait for an answer.
#pragma once

#include "wallet/requests/book.h"
#include "wallet/wallet.h"

namespace pledger::wallet {

class Desk {
 public:
  struct Parts {
    Loop& loop;
    Store& store;
    Book& book;
    const Contracts& contracts;
    const Catalogue& catalogue;
    Counters& counters;
    size_t max_pending;
    std::function<Result<>()> check_may_act;
    std::function<Result<>(const Request&)> check;  // The contract's check.
    std::function<void(const SharedRecord&)> on_entered;
    std::function<uint64_t()> ledger_now_ms;
  };

  explicit Desk(Parts parts) : parts_(std::move(parts)) {}

  // Each is as in Wallet.
  Result<> enter(Order order, Wallet::Replies replies);
  Result<> check_room_for(std::vector<Order> orders) const;
  Result<> enter_file(std::vector<Order> orders, Callback<std::vector<Novelty>> saved,
                      Wallet::FileReply final, FileId file);
  Result<> approve(std::span<const Request> requests, const std::string& approver);
  Result<> decline(std::span<const Request> requests, Outcome outcome, const std::string& clerk);
  Result<> when_final(const Request& request, Duration patience, Callback<const Answer&> done);

 private:
  // An order that may be entered, with the request that held its ref before.
  struct Checked {
    Order order;
    SharedRecord earlier;
    SharedRecord earlier_first{};  // The same for the first half of a pair.
    SharedRecord last_try_of_first{};
  };
  // What a clerk asked for, with the request that answers it.
  struct Entered {
    Request asked;
    SharedRecord record;
    bool is_fresh = false;
  };

  Answer answer_to(const Entered& entered) const;
  bool starts_a_round(const Order& order, const SharedRecord& earlier) const;
  Result<Checked> check(Order order) const;
  Result<> check_room(std::span<const Checked> orders, FileId file) const;
  Entered take(Checked checked, FileId file);
  void heed_earlier_rows(SharedRecord& earlier, Operation operation, const std::string& ref) const;
  bool needs_new_first(const Checked& pair) const;
  void tie(OpenRequest& request, const Checked& checked);
  void seat(const SharedRecord& record, FileId file, const std::string& clerk);
  Contract& contract_of(Operation operation) const;
  void reply_once_saved(Entered entered, Wallet::Replies replies);
  void wait(Entered entered, std::optional<Duration> patience, Callback<const Answer&> done);
  Result<Book::ByTicket> find_held(std::span<const Request> requests) const;

  Parts parts_;
  uint64_t next_waiter_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
