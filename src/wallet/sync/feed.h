// Follows the chain of seals, for one wallet or for all in a process. It holds nothing private.
#pragma once

#include "wallet/link/client.h"
#include "wallet/sync/audience.h"
#include "wallet/sync/chain.h"
#include "wallet/sync/file_stream.h"

namespace pledger::wallet {

// It goes only as fast as its slowest subscriber. Apart from `audience`, it is used from one loop.
// It must outlive its subscribers.
class Feed {
 public:
  // The feed becomes the client's observer.
  Feed(Loop& loop, Workers& workers, Transport& transport, Client& client,
       const ledger::LedgerId& ledger, KnownFiller filler = {});

  // Subscribe before `start`.
  Audience& audience() { return audience_; }
  // Goes on after `from`, or from the genesis.
  void start(const SharedSeal& from = nullptr);
  // False before `start`, and once an error has stopped it for good.
  bool is_running() const { return chain_.has_value(); }

 private:
  using Reading = std::shared_ptr<std::optional<Result<FetchedSeal>>>;

  void pump();
  bool read_next();
  void read_aside(absl::AnyInvocable<Result<FetchedSeal>()> read);
  void link_next();
  void reject(const Error& error);
  void stop(const Error& error);
  void on_reply(const protocol::Reply& reply);
  void keep_asking();

  Loop& loop_;
  Workers& workers_;
  Client& client_;
  ledger::LedgerId ledger_;
  KnownFiller filler_;
  Lifetime lifetime_;
  Audience audience_;
  FileStream scans_;
  FileStream genesis_details_;
  std::optional<FeedFile> genesis_detail_;
  std::deque<Reading> readings_;
  std::optional<Chain> chain_;  // While it runs.
};

}  // namespace pledger::wallet
