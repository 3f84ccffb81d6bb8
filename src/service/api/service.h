#pragma once

#include "service/api/context.h"

namespace pledger::service {

// A wallet with its clerks' API and page. It opens no socket, so tests and fuzzers call `handle`
// as the server does. Used from the loop of `ports`.
class Service {
 public:
  static Result<std::unique_ptr<Service>> open(Setup setup, wallet::Ports ports);

  // Refuses a call by its header alone, if its clerk may not make it. Thread-safe.
  std::optional<net::HttpReply> screen(const net::HttpRequest& head) const;
  void handle(net::HttpRequest request, std::unique_ptr<Channel> channel);

  wallet::Wallet& wallet() { return *wallet_; }

 private:
  explicit Service(const notes::Seed& seed)
      : listeners_{wallet::AuctionBook(notes::viewing_key(notes::spending_key(seed)))} {}

  Listeners listeners_;
  std::unique_ptr<wallet::Wallet> wallet_;
  std::unique_ptr<Context> context_;
};

}  // namespace pledger::service
