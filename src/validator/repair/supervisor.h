#pragma once

#include "validator/repair/disk_doubt.h"
#include "validator/repair/fork_watch.h"
#include "validator/repair/snapshot_fetch.h"
#include "validator/replica.h"

namespace pledger::validator {

// Opens the storage and runs a replica on it. After a fault it starts another, which keeps the
// first one's standing if the disk was at fault. In place of a replica that is far behind, it
// fetches a snapshot, or makes its state again if no peer has one. At what only a later release can
// read, or a certificate that contradicts its seals, it halts.
class Supervisor {
 public:
  Supervisor(Context& context, FeedServer& feed);

  // The rest are for the node's loop. Null while the storage is not open.
  Replica* replica() const { return replica_.get(); }
  void receive(ValidatorId from, Message message);
  Status status() const;

 private:
  void after_writes(Task task) const;
  void open();
  void opened(Result<Storage> storage);
  void close();
  void restart(const Error& error);
  void halt(const Error& error);
  void later(Task step);
  void fetch_snapshot(ValidatorId peer);
  void fetched_snapshot(const Result<>& fetched);
  void remake(Remaking::Start start);
  void remade(const Result<>& ended);

  Context& context_;
  FeedServer& feed_;
  ShardServer shard_server_;
  StoredChain stored_;  // Of the last opening.
  ChainServer chain_server_;
  ForkWatch fork_watch_;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<SnapshotFetch> snapshot_;
  std::unique_ptr<Remaking> remaking_;
  std::optional<std::string> problem_;
  std::optional<order::Continuity> continuity_;  // From one replica to the next.
  std::optional<DiskDoubt> doubt_;  // From an unreadable file until a replica may vote.
  bool has_diverged_ = false;
};

}  // namespace pledger::validator
