// Reads the whole ledger again under any viewing key, trusting nothing that a wallet has stored.
// It fetches from the genesis to the newest seal whatever it is looking for.
#pragma once

#include <stop_token>

#include "net/event_loop.h"
#include "net/worker_pool.h"
#include "wallet/link/https_transport.h"
#include "wallet/sync/follower.h"
#include "wallet/sync/seal_fetch.h"

namespace pledger::disclosure {

struct Source {
  std::shared_ptr<const wallet::Client::Validators> validators;
  std::shared_ptr<const wallet::Endpoints> endpoints;
  // For readers that share a feed in turns: the start and end of the next.
  std::function<std::pair<Instant, Instant>(Instant now)> book_turn{};
};

// For one reading, on threads of its own. Calls block; they fail with `ledger_unreachable` once
// nothing has arrived for a minute, or when `stop` is requested.
class LedgerReader final : private wallet::Listener {
 public:
  // Runs for each seal in order, on the reader's thread. Findings have their detail rows.
  using OnSeal = std::function<void(const wallet::SharedSeal&, std::span<const wallet::Finding>)>;

  LedgerReader(const Source& source, std::stop_token stop);
  ~LedgerReader() override;

  // Reads as far as a quorum confirms after the call, and returns the last seal, whose certificate
  // it has checked in full. Until then, what `on_seal` got may be false. It may leave
  // `hides_member` out only for the caller's own key, or for nobody's. What a quorum confirms is a
  // position, so it goes on through any empty seals to `at_least`, which must exist.
  Result<wallet::SharedSeal> read(const notes::ViewingKey& key, OnSeal on_seal,
                                  bool hides_member = true, ledger::SealNumber at_least = 0);
  // Fetches one seal that exists, trusting a validator's signature. The relay sees which seal it
  // is.
  Result<wallet::FetchedSeal> fetch(ledger::SealNumber number);
  const std::stop_token& stop_token() const { return stop_; }

 private:
  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const wallet::SealView& seal, std::span<const wallet::Finding> findings) override;
  void await_turn();
  void end_if_read();
  // `is_done` runs on the reader's thread.
  Result<> wait_until(const std::function<bool()>& is_done);

  std::stop_token stop_;
  decltype(Source::book_turn) book_turn_;
  Instant turn_ends_;
  net::EventLoop loop_{"disclosure"};
  net::WorkerPool workers_;
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  wallet::Store store_;
  OnSeal on_seal_;                         // Empty once the reading is over.
  std::optional<ledger::SealNumber> end_;  // Known once it has caught up.
  wallet::SharedSeal last_;
  Result<> taken_;  // Whether `on_seal_` has made a mistake.
  std::unique_ptr<wallet::Follower> follower_;
  std::optional<wallet::SealFetch> fetch_;
};

}  // namespace pledger::disclosure
