// Follows the chain of seals, and checks each. It holds nothing private.
#pragma once

#include "wallet/link/client.h"
#include "wallet/sync/chain.h"
#include "wallet/sync/file_stream.h"
#include "wallet/sync/seal_source.h"

namespace pledger::wallet {

class Feed final : public SealSource {
 public:
  // The feed becomes the client's observer.
  Feed(Loop& loop, Workers& workers, Transport& transport, Client& client,
       ledger::ActCheck check_acts);

  void start(const SharedSeal& from, Receiver receiver) override;
  void acknowledge(const SealView& seal) override;

 private:
  using Reading = std::shared_ptr<std::optional<Result<FetchedSeal>>>;

  void pump();
  void compare_with_genesis();
  bool read_next();
  void link_next();
  void give(Result<SharedSeal> seal);
  void reject(const Error& error);
  void stop(const Error& error);
  void on_reply(const protocol::Reply& reply);
  void keep_asking();

  Loop& loop_;
  Workers& workers_;
  Client& client_;
  ledger::ActCheck check_acts_;
  Lifetime lifetime_;
  Receiver receiver_;
  Backlog backlog_;
  FileStream scans_;
  FileStream genesis_details_;
  std::optional<FeedFile> genesis_detail_;
  std::deque<Reading> readings_;
  std::optional<Chain> chain_;  // While it runs.
};

}  // namespace pledger::wallet
