#pragma once

#include "fanout/reply_pacer.h"
#include "relay/givers.h"
#include "relay/passed_details.h"
#include "relay/signed_scans.h"

namespace pledger::relay {

// Fetches the ranges that the relay does not hold, a bounded number at once, and each once for all
// who are waiting for it. It keeps the genesis, which every new store reads, and the summaries that
// it has passed on lately, which every light wallet reads that was off for as long.
//
// Validators keep few old certificates, so most ranges end without one, and a wallet holds such
// seals until a later one covers them. A second operator's word keeps one from wasting its time.
class OldSeals {
 public:
  OldSeals(const FeedPorts& ports, fanout::ReplyPacer& pacer, const fanout::RecentSeals& recent)
      : ports_(ports), pacer_(pacer), details_(recent) {}

  void get(const protocol::FeedRange& range, fanout::Reader reader);
  // Call it when a validator that signed a kept reply may have been removed.
  void forget_kept();
  // Call it after a recovery, which may have left out the seals that are coming.
  void give_up_all();

 private:
  struct Fetch {
    protocol::FeedRange range;
    std::vector<fanout::Reader> readers;
    Instant moved_at;  // When it began, or more of a reply last came.
    std::optional<Canvass> canvass;
    std::optional<Canvass> second_word;
    std::map<ValidatorId, ledger::SealHeader> words;  // On the reply's last seal.
    net::HttpResponse reply;
    std::vector<ByteView> files;  // In `reply`.
    ValidatorId giver = 0;
    uint64_t seals = 0;
    bool is_worth_keeping = false;
    Lifetime lifetime;
  };

  void begin(Fetch& fetch);
  bool on_reply(Fetch& fetch, net::HttpResponse& reply);
  void ask_second_word(Fetch& fetch, ledger::SealNumber seal);
  bool count(Fetch& fetch, const SignedScans& word);
  void keep_watch(Fetch& fetch);
  void give_up(Fetch& fetch);
  void finish(Fetch& fetch);
  void keep(const protocol::FeedRange& range, const net::HttpReply& reply);

  const FeedPorts ports_;
  fanout::ReplyPacer& pacer_;
  std::map<protocol::FeedRange, Fetch> fetches_;
  std::map<protocol::FeedRange, net::HttpReply> kept_;
  std::deque<protocol::FeedRange> kept_summaries_;  // In the order of their coming.
  size_t kept_summary_bytes_ = 0;
  PassedDetails details_;
  Givers givers_{ports_};
};

}  // namespace pledger::relay
