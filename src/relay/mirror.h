#pragma once

#include <atomic>
#include <list>

#include "fanout/recent_seals.h"
#include "relay/witnesses.h"

namespace pledger::relay {

// Reads each new seal from the validators once, checks it, and hands it to `recent`.
class Mirror {
 public:
  Mirror(const FeedPorts& ports, fanout::RecentSeals& recent);

  // Drops every seal that is held. Call it when the validators have changed.
  void start_again() { start_after(recent_.last()); }

  bool has_started() const { return has_started_; }  // For any thread.

 private:
  struct Download {
    std::optional<Canvass> canvass;
    std::optional<Bytes> reply;
    ByteView file;  // In `reply`.
  };
  struct Incoming {
    std::optional<Witnesses> witnesses;
    SignedHeader agreed;
    Instant agreed_at;
    Download scan;
    Download detail;
  };

  void keep_watch();
  void start_after(ledger::SealNumber seal);
  void look_ahead();
  void download(Incoming& seal, ledger::Part part, Download& into);
  void publish();

  const FeedPorts ports_;
  fanout::RecentSeals& recent_;
  std::atomic<bool> has_started_ = false;
  std::list<Incoming> incoming_;  // The seals after the last that was published.
  std::optional<ledger::SealHash> last_hash_;
  Duration download_time_{};  // Of the last seal.
  Alarm publishing_;
  Lifetime lifetime_;
};

}  // namespace pledger::relay
