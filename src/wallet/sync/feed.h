// Follows the chain of seals, and checks each. It holds nothing secret.
#pragma once

#include "wallet/link/client.h"
#include "wallet/sync/chain.h"
#include "wallet/sync/seal_fetch.h"
#include "wallet/sync/seal_source.h"

namespace pledger::wallet {

class Feed final : public SealSource {
 public:
  // The feed becomes the client's observer. While `newcomer` is no member's address, it skips to
  // the last seal with a ledger::PublicState in which that is still so.
  Feed(Loop& loop, Workers& workers, Transport& transport, Client& client,
       ledger::ActCheck check_acts, std::optional<notes::Address> newcomer = {});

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
  bool may_skip_to(ledger::SealNumber seal) const;
  void look_for_state();
  void search_again();
  void fetch_state(ledger::SealNumber seal);
  void on_state(FetchedSeal seal);

  Loop& loop_;
  Workers& workers_;
  Transport& transport_;
  Client& client_;
  ledger::ActCheck check_acts_;
  std::optional<notes::Address> newcomer_;
  Lifetime lifetime_;
  Receiver receiver_;
  Backlog backlog_;
  FileStream scans_;
  FileStream genesis_details_;
  std::optional<FeedFile> genesis_detail_;
  std::deque<Reading> readings_;
  // The newest seal with a state, as validators name it, and the newest that a search began at.
  ledger::SealNumber state_seal_ = 0;
  ledger::SealNumber searched_from_ = 0;
  bool has_cut_skip_short_ = false;  // So it searches again once it is past the next act.
  std::optional<SealFetch> state_fetch_;
  std::optional<Chain> chain_;  // While it runs.
};

}  // namespace pledger::wallet
