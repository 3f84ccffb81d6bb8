// Follows the ledger by its summaries, and checks and searches each. What it asks for never depends
// on what it has found.
#pragma once

#include "wallet/link/confirm_loop.h"
#include "wallet/sync/file_stream.h"
#include "wallet/sync/hint_search.h"
#include "wallet/sync/seal_inquiry.h"

namespace pledger::wallet {

// Used from one loop.
class SummaryFeed {
 public:
  // None of these may destroy the feed.
  struct Receiver {
    // Nothing may rest on a summary until it, or a later one, is certified. Even then, only its own
    // certificate vouches for more of its header than the outlines and the cover give.
    Callback<HintSearch::Searched, bool /*is_certified*/> on_summary;
    // Those since the last certified one may be false, and will be read again.
    Task on_doubt;
    Callback<const Error&> on_failure;  // For good.
  };

  // The seals up to `last_single` come one to a summary, so that the receiver can begin at any.
  SummaryFeed(Loop& loop, Workers& workers, Client& client, const SharedSeal& from,
              const HintSearch& search, ledger::SealNumber last_single, Receiver receiver);

  const SealView& last() const { return *last_.seal; }
  const SealView& certified() const { return *certified_.seal; }
  const HintSearch& search() const { return certified_.search; }

  // It takes no further summary, and so blames no source for one.
  void halt() { is_stopped_ = true; }

 private:
  struct Place {
    SharedSeal seal;
    HintSearch search;  // It has met that seal's members, and no others.
  };
  struct Reading {
    FeedFile file;
    HintSearch search;
    Result<HintSearch::Searched> searched;
  };

  void read_next();
  void on_read(Reading reading);
  void on_bad(const FeedFile& file, const Error& error);
  void watch_uncertified();
  void drop_uncertified();
  void stop_at(const ledger::SealHeader& seal, const Error& error);
  void stop(const Error& error);

  Loop& loop_;
  Workers& workers_;
  Client& client_;
  Receiver receiver_;
  Place last_;
  Place certified_;
  std::optional<uint32_t> lone_signer_;  // Of the last summary, unless that is certified.
  int asks_without_certificate_ = 0;
  bool is_reading_ = false;
  bool is_stopped_ = false;
  FileStream files_;
  std::optional<SealInquiry> inquiry_;  // Nothing is read meanwhile.
  ConfirmLoop asking_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
