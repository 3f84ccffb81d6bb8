// Gets true headers of old seals, with no reading of the ledger. It asks validators for their
// blocks in envelopes, so a relay does not see which, and a validator does not see who asks.
#pragma once

#include <set>

#include "protocol/block_headers.h"
#include "wallet/link/client.h"
#include "wallet/sync/seal_view.h"

namespace pledger::disclosure {

using Headers = std::map<ledger::SealNumber, ledger::SealHeader>;

// The block is from before format 4, and no certificate of the present voters is near it.
inline constexpr const char* kNotIndexed = "not_indexed";

// Those of the reply's headers that are proved to one who has `head`, which is certified and not
// before the block. That is all of the block up to `head`, or none.
std::span<const ledger::SealHeader> proved_headers(const protocol::BlockHeaders& reply,
                                                   ledger::SealBlock block,
                                                   const wallet::SealView& head,
                                                   const ledger::ValidatorSet& validators);

// Used from one loop.
class BlockFetch {
 public:
  // It gets the headers of `seals`, and of the one before each. None may be beyond `head`.
  BlockFetch(Loop& loop, wallet::Client& client, wallet::Transport& transport,
             wallet::SharedSeal head, std::set<ledger::SealNumber> seals);

  // None until it has ended. It fails with kNotIndexed or `ledger_unreachable`.
  const std::optional<Result<Headers>>& outcome() const { return outcome_; }

 private:
  struct Wanted {
    ledger::SealBlock block;
    size_t first_validator = 0;
    size_t tries = 0;
    size_t not_indexed = 0;  // So many validators have said so.
  };

  void ask_more();
  void ask(Wanted wanted);
  void on_reply(Wanted wanted, const Result<protocol::BlockHeaders>& reply);

  Loop& loop_;
  wallet::Client& client_;
  wallet::Transport& transport_;
  const wallet::SharedSeal head_;
  const std::set<ledger::SealNumber> seals_;
  std::vector<ledger::SealBlock> unasked_;
  size_t open_ = 0;
  Instant last_gain_;
  Headers headers_;
  std::optional<Result<Headers>> outcome_;
  Lifetime lifetime_;
};

}  // namespace pledger::disclosure
