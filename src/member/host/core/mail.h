// What passes from the one reader of the ledger to the wallets that it reads for.
#pragma once

#include <map>

#include "base/numbered.h"
#include "ledger/validator_set.h"
#include "notes/keys.h"
#include "wallet/sync/seal_view.h"
#include "wallet/sync/sparse_tree.h"

namespace pledger::host {

using wallet::SealView;
using wallet::SharedSeal;

// Names a member of the host, for one run.
using Seat = Numbered<struct SeatTag>;

// What a wallet's tree needs in order to go from one seal to a later one, however many are between
// them. It has at most one node of each level.
using Bridge = std::vector<wallet::LateNode>;

// A row for one member. See wallet::Finding.
struct Letter {
  wallet::KeptLeaf leaf;
  notes::MemberId sender = 0;
  notes::KeyNumber key_number = 0;
  ledger::ScanRow scan;
  std::optional<ledger::DetailRow> detail;  // Release 0.6 kept it only for the member's own.
};

// All of a member's rows in one seal, in order.
struct Parcel {
  ledger::SealHeader header;
  std::vector<Letter> letters;
};

// What a lane is told as the ledger grows.
struct Post {
  SharedSeal head;        // Certified. Null while the ledger is read again after a recovery.
  bool is_level = false;  // With a position that a quorum has confirmed since the host started.
  Bridge bridge;          // From the last post's head.
  // Who has new mail. It is enclosed if all of it is in `head`, and must otherwise be collected.
  std::map<Seat, std::optional<Parcel>> mail;
  std::vector<SharedSeal> lost_heads;  // Those that recoveries have taken back, oldest first.
  std::optional<Error> failure;        // Why no more will come.
  bool is_in_outage = false;
};

// What a wallet says when it asks for its mail.
struct Claim {
  ledger::SealHeader cursor;
  std::vector<notes::ViewingKey> earlier_keys;  // The ledger may lack the act that names them.
};

// A member's mail after some seal.
struct Bundle {
  std::vector<std::pair<Bridge, Parcel>> parcels;  // Each with the bridge that leads to its seal.
  // From the last parcel to the last post's head. None if there is more to collect.
  std::optional<Bridge> to_head;
};

// An earlier seal, with no rows and no tree. Apart from the epoch it has the present public state,
// under which every row reads as it did then.
SharedSeal dated(const SealView& present, const ledger::SealHeader& header,
                 const ledger::ValidatorSet& validators, ledger::Epoch latest_epoch);

}  // namespace pledger::host
