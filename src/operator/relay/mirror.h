#pragma once

#include <atomic>
#include <list>

#include "fanout/recent_seals.h"
#include "relay/canvass.h"
#include "relay/signed_scans.h"

namespace pledger::relay {

// Reads each new seal from the validators once, and hands it to `recent` when a certificate of the
// present voters covers it. Most wallets need only its scan file, so that does not wait for the
// detail file, which is seven times as large. While nobody reads the feed here, it follows only the
// headers.
class Mirror {
 public:
  // The banks of the newest certificate. They outlast a restart, since nothing else may vouch for a
  // recovery that leaves out a change of the validators.
  struct Governors {
    std::optional<ledger::GovernorsHash> hash;
    std::function<void(const ledger::GovernorsHash&)> save;
  };

  Mirror(const FeedPorts& ports, fanout::RecentSeals& recent, Governors governors);

  // Drops every seal that is held. Call it when the validators have changed.
  void start_again();
  // The banks, as of the newest certificate that it has checked.
  const std::optional<ledger::GovernorsHash>& governors() const { return governors_.hash; }

  bool has_started() const { return has_started_; }  // For any thread.

 private:
  struct Download {
    std::optional<Canvass> canvass;
    std::optional<Bytes> reply;
    ByteView file;  // In `reply`.
  };
  // One validator's word on a seal.
  struct Offer {
    ledger::SealHeader header;
    ValidatorId signer = 0;
    std::string signature;
    Bytes certificate;  // Empty unless it holds.
  };
  struct Incoming {
    ledger::SealNumber number = 0;
    std::optional<Canvass> canvass;
    std::map<ValidatorId, Offer> offers;  // They wait for a later seal's certificate.
    std::optional<Offer> certified;
    Instant certified_at;
    bool is_unreadable = false;
    bool is_passed_over = false;
    Download scan;
    Download detail;
  };

  void keep_watch();
  void start_after(ledger::SealNumber seal);
  void look_ahead();
  void expect_another();
  void on_header(Incoming& seal, ValidatorId from, const net::HttpResponse& reply);
  void take(Incoming& seal, Offer offer);
  void download(Incoming& seal, ledger::Part part, Download& into);
  void publish();
  void publish_details();

  const FeedPorts ports_;
  fanout::RecentSeals& recent_;
  std::atomic<bool> has_started_ = false;
  std::list<Incoming> incoming_;         // The seals after the last that was published.
  std::list<Incoming> lacking_details_;  // Of those that are published.
  std::optional<ledger::SealHash> last_hash_;
  Governors governors_;
  ledger::Epoch epoch_ = ports_.roster.validators()->epoch();  // Of the seals that are held.
  Duration download_time_{};                                   // Of the last seal.
  Alarm publishing_;
  Lifetime lifetime_;
};

}  // namespace pledger::relay
