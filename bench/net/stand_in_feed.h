// Validators that serve a certified feed with the code that real ones use, and answer each call
// after its usual time with what the call itself names.
#pragma once

#include <deque>

#include "crypto/signature.h"
#include "fanout/recent_seals.h"
#include "ledger/validator_set.h"
#include "net/http_server.h"

namespace pledger::net_bench {

inline constexpr Duration kSealGap = std::chrono::milliseconds(250);

// What a reader should get for one seal, and since when it could have.
struct Published {
  Bytes scan;
  Bytes summary;  // With its certificate.
  Instant at;
};

class StandInFeed {
 public:
  static constexpr size_t kMostSeals = 4096;

  StandInFeed(uint32_t validators, size_t rows_in_seal, ledger::Format format);
  ~StandInFeed();

  static ledger::TreeHash sibling_of(ledger::Position position);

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
    crypto::Key envelope = crypto::random_key();
    std::optional<fanout::RecentSeals> recent;
    std::unique_ptr<net::HttpServer> server;
  };

  void handle(Validator& validator, const net::HttpRequest& request,
              const net::Responder& responder);
  void answer_call(const Validator& validator, ByteView envelope, const net::Responder& responder);

  const size_t rows_;
  const ledger::Format format_;
  ledger::Charter charter_{.name = "bench", .verifiers = 1};
  ledger::LedgerId ledger_;
  ledger::SealHeader head_;
  ledger::Frontier tree_;
  std::vector<Published> published_{kMostSeals};  // By number. It never grows, so needs no lock.
  std::atomic<ledger::SealNumber> last_ = 0;
  net::EventLoop loop_{"stand-ins"};
  fanout::ReplyPacer pacer_;
  std::deque<Validator> validators_;
};

}  // namespace pledger::net_bench
