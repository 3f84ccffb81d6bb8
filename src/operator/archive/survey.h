// Keeps asking every validator for its newest certified seal. The answers tell the archive whom to
// read from, and how far behind it is. They are only claims, so nothing else rests on them.
//
// Only a validator that is in a quorum can say where the ledger ends. Any other may be cut off
// together with the archive.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "ledger/validator_set.h"
#include "net/http_client.h"

namespace pledger::archive {

// Thread-safe.
class Survey {
 public:
  struct Claim {
    ledger::ValidatorId id = 0;
    ledger::SealNumber seal = 0;
    bool is_in_quorum = false;
  };

  Survey(std::vector<net::Address> configured, const ledger::SharedSet& set);
  ~Survey() { loop_.stop(); }

  void follow(const ledger::SharedSet& set);
  net::Address address_of(const ledger::ValidatorSet& set, ledger::ValidatorId id) const;

  std::vector<Claim> claims() const;  // Of those that have just answered, by id.
  // The newest seal that two of those in a quorum claim, so that one liar raises no alarm.
  std::optional<ledger::SealNumber> newest() const;
  // How long ago the ledger had no more than `archived`. It also grows while that is not known.
  Duration lag(ledger::SealNumber archived);
  bool has_been_level() const;  // As `lag` has found. If not, that counts from the start.

 private:
  struct Asked {
    std::unique_ptr<net::HttpClient> client;
    bool is_awaited = false;
  };
  struct Heard {
    ledger::SealNumber seal = 0;
    Instant at;
    bool is_in_quorum = false;
  };

  void ask_all();

  const std::vector<net::Address> configured_;
  net::EventLoop loop_{"survey"};
  std::map<ledger::ValidatorId, Asked> asked_;  // For the loop.

  mutable std::mutex mutex_;
  std::map<ledger::ValidatorId, Heard> heard_;
  std::deque<Heard> ahead_;  // What `newest` was when, since the archive last had all of it.
  const Instant started_at_ = loop_.now();
  std::optional<Instant> level_at_;
};

}  // namespace pledger::archive
