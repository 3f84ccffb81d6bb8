// Everything through which a Node touches the world.
#pragma once

#include "base/loop.h"
#include "ledger/grounds.h"
#include "net/shared_bytes.h"
#include "order/types.h"
#include "proof/proof.h"
#include "store/file_system.h"

namespace pledger::validator {

using ValidatorId = order::NodeId;  // As in ledger/validator_change.h.
using net::SharedBytes;

// What two peers agree on as they connect. One of version 5, which is release 0.6, would refuse the
// kinds of message that were added since, so it must be sent none.
inline constexpr uint32_t kLinkVersion = 6;

// Carries messages to the other validators, which learn truly who sent them. It may drop, delay,
// repeat or reorder them. Called only on the node's loop.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual void send(ValidatorId to, SharedBytes message) = 0;
  // Two hints, which may be wrong: whether there is a connection, and how much waits to leave.
  virtual bool reaches(ValidatorId peer) const = 0;
  virtual size_t queued_bytes(ValidatorId peer) const = 0;
  // Whether it is connected, and knows every kind of message that this release has.
  virtual bool is_up_to_date(ValidatorId peer) const { return reaches(peer); }

  // The set is newer than the one that the node started with, and its members are the peers now.
  virtual void follow(const ledger::SharedSet& validators) = 0;
  // Its newest certificate names other banks than before. The next start needs them in its Setup.
  virtual void note_governors(const ledger::GovernorsHash& /*governors*/) {}
};

// A simulator may pass one virtual loop for all of these. None may run a task of a node that has
// been destroyed.
struct Threads {
  Loop& loop;                    // Votes.
  Loop& feed_loop;               // Serves the feed.
  Workers& helpers;              // Check signatures and decode bodies.
  Workers& verifiers;            // Check proofs, at a lower priority.
  Workers& log;                  // One thread: writes the consensus log.
  Workers& replay;               // One thread: runs the ledger.
  Workers& seals;                // One thread: syncs seals and their certificates.
  Workers& archive;              // One thread: writes checkpoints and shards.
  Workers& readers;              // Read and check old seals, at a lower priority.
  Workers& rows = readers;       // Write and read the cache of rows.
  Workers& downloads = readers;  // Wait for archives.
};

struct Ports {
  Threads threads;
  Transport& transport;
  store::FileSystem& disk;
  const proof::Verifier& verifier;
};

}  // namespace pledger::validator
