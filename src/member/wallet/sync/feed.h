// Follows the chain of seals, and checks each. It holds nothing secret.
#pragma once

#include "wallet/link/confirm_loop.h"
#include "wallet/sync/certified_headers.h"
#include "wallet/sync/chain.h"
#include "wallet/sync/seal_fetch.h"
#include "wallet/sync/seal_inquiry.h"

namespace pledger::wallet {

// The seals since the last certified one have turned out false, or may be. Drop them, and read
// again.
inline constexpr const char* kUncertified = "uncertified";

// Used from one loop.
class Feed {
 public:
  // Runs in a task of its own for each seal, in order. An error is the last thing that it gets.
  // Nothing may rest on a seal until it, or a later one, `is_certified`.
  using Receiver = std::function<void(const Result<SharedSeal>&)>;

  // The feed becomes the client's observer. While `newcomer` is no member's address, it skips to
  // the last seal with a ledger::PublicState in which that is still so. It skips no seal that ends
  // a period.
  Feed(Loop& loop, Workers& workers, Client& client, ledger::ActCheck check_acts,
       std::optional<notes::Address> newcomer = {}, std::shared_ptr<Commons> commons = {});

  // Goes on after `from`, or from the genesis if that is null.
  void start(const SharedSeal& from, Receiver receiver);
  // From now on it gives a seal that came with no certificate only once it has followed the headers
  // from there to one. A seal that it skips to is covered by the next.
  void certify_ahead();
  // The receiver is done with a seal. The feed stays only a little ahead of this.
  void acknowledge(const SealView& seal);
  // It takes no further seal, and so blames no source for one.
  void halt() { chain_.reset(); }
  size_t bytes_after(ledger::SealNumber seal) const { return scans_.bytes_after(seal); }

 private:
  using Reading = std::shared_ptr<std::optional<Result<FetchedSeal>>>;

  void pump();
  void compare_with_genesis();
  bool read_next();
  bool may_link_next();
  void link_next();
  void learn_from(const SealView& seal);
  void give(Result<SharedSeal> seal);
  void reject(const Error& error);
  void stop(const Error& error);
  void on_unlinked(const FetchedSeal& seal);
  void note_backing(ledger::SealNumber seal, const Backing& backing);
  void watch_uncertified();
  void drop_uncertified();
  void stop_at(const ledger::SealHeader& seal, const Error& error);
  void on_reply(const protocol::Reply& reply);
  bool may_skip_to(ledger::SealNumber seal) const;
  void look_for_state();
  void search_again();
  void fetch_state(ledger::SealNumber seal);
  void on_state(FetchedSeal seal);

  Loop& loop_;
  Workers& workers_;
  Client& client_;
  ledger::ActCheck check_acts_;
  std::optional<notes::Address> newcomer_;
  std::shared_ptr<Commons> commons_;
  Lifetime lifetime_;
  Receiver receiver_;
  size_t rows_handed_out_ = 0;  // And not yet acknowledged.
  FileStream scans_;
  std::deque<Reading> readings_;
  // The newest seal with a state, as validators name it, and the newest that a search began at.
  ledger::SealNumber state_seal_ = 0;
  ledger::SealNumber searched_from_ = 0;
  bool has_cut_skip_short_ = false;  // So it searches again once it is past the next act or period.
  std::optional<SealFetch> state_fetch_;
  std::optional<uint32_t> lone_signer_;  // Of the chain's last seal, unless that is certified.
  int asks_without_certificate_ = 0;
  std::optional<SealInquiry> inquiry_;
  std::optional<CertifiedHeaders> ahead_;
  ConfirmLoop asking_;
  std::optional<Chain> chain_;  // While it runs.
};

}  // namespace pledger::wallet
