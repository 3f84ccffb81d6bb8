// For tests and models of overload: a wallet that is only its real pacer and client.
#pragma once

#include <deque>

#include "base/alarm.h"
#include "wallet/outbox/pacer.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {

// It starts proofs as the outbox does. Each takes a second and gives the same transaction, and it
// never lacks notes.
class PacedParty final : private Proving {
 public:
  struct Shape {
    size_t cores = kUnlimited;
    size_t most_requests = 1;  // In one transaction.
    // With so many waiting, a transaction counts as full. A grant travels alone, but the planner
    // sees that only when another waits.
    size_t full_at = 2;
  };
  struct Waits {
    std::vector<Duration> of_requests;  // From entry to verdict.
    std::vector<Duration> of_records;   // From submission to verdict.
  };

  PacedParty(Loop& loop, FakeNetwork& network, const ledger::Transaction& transaction, Waits& waits,
             const Shape& shape)
      : client_(loop, network, network.directory()),
        shape_(shape),
        loop_(loop),
        transaction_(transaction),
        waits_(waits) {
    keep_asking();
  }

  void enter() {
    entered_.push_back(loop_.now());
    dispatch();
  }
  bool is_idle() const { return entered_.empty() && unanswered_ == 0; }
  size_t in_flight() const { return unanswered_; }
  const Client& client() const { return client_; }

 private:
  size_t slots() const override { return shape_.cores; }
  Duration proof_time() const override { return std::chrono::seconds(1); }
  void prove(const ledger::LedgerId&, Built, Callback<Result<ledger::Transaction>> done) override {
    loop_.after(proof_time(), [this, done = std::move(done)]() mutable { done(transaction_); });
  }

  // As a wallet does, though that one asks less often while it proves nothing.
  void keep_asking() {
    client_.confirm([this](const auto&) {
      dispatch();
      loop_.after(std::chrono::milliseconds(is_idle() ? 3000 : 500), [this] { keep_asking(); });
    });
  }

  void dispatch() {
    std::optional<Duration> wait;
    while (!entered_.empty() && (wait = pacer_.wait(loop_.now(),
                                                    {.validators_pace = client_.pace(),
                                                     .records_out = client_.records_out()},
                                                    false)) == Duration{}) {
      start();
    }
    if (!entered_.empty() && wait) alarm_.ring_by(loop_.now() + *wait);
  }

  void start() {
    const auto end = entered_.begin() + std::min(entered_.size(), shape_.most_requests);
    const std::vector batch(entered_.begin(), end);
    const bool is_full = entered_.size() >= shape_.full_at;
    prove({}, {}, [=, this](auto proved) { submit(std::move(*proved), batch); });
    pacer_.on_start(loop_.now(), is_full);
    entered_.erase(entered_.begin(), end);
    ++unanswered_;
  }

  void submit(ledger::Transaction proved, const std::vector<Instant>& batch) {
    pacer_.on_end();
    client_.submit(std::move(proved), [this, batch, sent = loop_.now()](const auto&) {
      --unanswered_;
      pacer_.on_commit(loop_.now());
      waits_.of_records.push_back(loop_.now() - sent);
      for (const Instant entered : batch) waits_.of_requests.push_back(loop_.now() - entered);
      dispatch();
    });
    dispatch();
  }

  Client client_;
  Pacer pacer_{*this};
  Shape shape_;
  Loop& loop_;
  const ledger::Transaction& transaction_;
  Waits& waits_;
  std::deque<Instant> entered_;
  size_t unanswered_ = 0;
  Alarm alarm_{loop_, [this] { dispatch(); }};
};

}  // namespace pledger::wallet
