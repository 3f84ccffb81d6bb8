#pragma once

#include "validator/repair/disk_doubt.h"
#include "validator/repair/fork_watch.h"
#include "validator/repair/snapshot_fetch.h"
#include "validator/replica.h"

namespace pledger::validator {

// Opens the storage, and runs a voter on its log and a replica on its ledger. After a fault it
// opens the ledger again for another replica, while the voter goes on. In place of a replica that
// is far behind, it fetches a snapshot, or makes its state again if no peer has one. At what only a
// later release can read, or a certificate that contradicts its seals, it halts.
class Supervisor {
 public:
  Supervisor(Context& context, FeedServer& feed);

  // The rest are for the node's loop. Null while the storage is not open.
  Replica* replica() const { return replica_.get(); }
  void receive(ValidatorId from, Message message);
  void connection_closed(ValidatorId peer);
  Status status() const;
  // It may not be on the disk yet.
  std::optional<ledger::Certificate> newest_certificate() const {
    return stored_.certificates ? stored_.certificates->newest() : std::nullopt;
  }

 private:
  void after_writes(Task task) const;
  void check_log_and_open();
  void open();
  void opened(Result<Storage> storage);
  void close();
  void close_log_too();
  void restart(const Error& error);
  void halt(const Error& error);
  void later(Task step);
  void fetch_snapshot(ValidatorId peer);
  void fetched_snapshot(ValidatorId peer, Instant began, const Result<>& fetched);
  void remake(Remaking::Start start);
  void remade(const Result<>& ended);

  Context& context_;
  FeedServer& feed_;
  ShardServer shard_server_;
  SnapshotGivers givers_{context_};
  StoredChain stored_;  // Of the last opening.
  ChainServer chain_server_;
  ForkWatch fork_watch_;
  std::shared_ptr<const store::OrderLog> log_;  // The voter's, for the log's thread.
  std::unique_ptr<Voter> voter_;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<SnapshotFetch> snapshot_;
  std::unique_ptr<Remaking> remaking_;
  std::optional<std::string> problem_;
  std::optional<DiskDoubt> doubt_;  // From an unreadable file until a replica may replay.
  bool was_blank_ = true;           // When the log was last opened.
  bool has_diverged_ = false;
};

}  // namespace pledger::validator
