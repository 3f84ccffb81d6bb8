// Everything through which a Node touches the world. A simulator may pass one virtual loop for
// every loop and every set of workers.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/loop.h"
#include "proof/proof.h"

namespace pledger::validator {

using ValidatorId = uint32_t;  // An index into the charter's validators.
using SharedBytes = std::shared_ptr<const Bytes>;

// `bulk` carries seals for catching up, so that they never queue ahead of a vote.
enum class Lane : uint8_t { prompt, bulk };

// Carries messages to the other validators, which learn truly who sent them. It may drop, delay,
// repeat or reorder them. Called only on the node's loop.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual void send(ValidatorId to, Lane lane, SharedBytes message) = 0;
};

struct Threads {
  Loop& loop;          // Votes, and owns the node.
  Loop& feed_loop;     // Serves the feed.
  Workers& helpers;    // Envelopes, signatures and decoding.
  Workers& verifiers;  // Proofs, at a lower priority.
  Workers& log;        // One thread: writes the consensus log.
  Workers& replay;     // One thread: runs the ledger.
  Workers& archive;    // One thread: writes seals and checkpoints.
  Workers& readers;    // Reads old seals for the feed and for peers, at a lower priority.
};

}  // namespace pledger::validator
