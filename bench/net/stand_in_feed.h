// Validators that serve nothing but a signed feed, with the code that real ones use.
#pragma once

#include <deque>

#include "crypto/signature.h"
#include "fanout/recent_seals.h"
#include "ledger/genesis.h"
#include "net/http_server.h"

namespace pledger::net_bench {

// What a reader should get for one seal's scan file, and since when it could have.
struct Published {
  Bytes body;
  Instant at;
};

class StandInFeed {
 public:
  static constexpr size_t kMostSeals = 4096;

  StandInFeed(uint32_t validators, size_t scan_bytes);
  ~StandInFeed();

  const ledger::Charter& charter() const { return charter_; }
  std::vector<net::Address> addresses() const;

  // From one thread.
  void close_seal();
  // From any thread.
  ledger::SealNumber last() const { return last_; }
  const Published& published(ledger::SealNumber seal) const { return published_.at(seal); }

 private:
  struct Validator {
    crypto::Signer signer{crypto::random_key()};
    std::optional<fanout::RecentSeals> recent;
    std::unique_ptr<net::HttpServer> server;
  };

  void handle(Validator& validator, const net::HttpRequest& request,
              const net::Responder& responder);

  const size_t rows_;
  ledger::Charter charter_{.name = "bench", .verifiers = 1};
  ledger::SealHeader head_;
  ledger::Frontier tree_;
  std::vector<Published> published_{kMostSeals};  // By number. It never grows, so needs no lock.
  std::atomic<ledger::SealNumber> last_ = 0;
  net::EventLoop loop_{"stand-ins"};
  fanout::ReplyPacer pacer_;
  std::deque<Validator> validators_;
};

}  // namespace pledger::net_bench
