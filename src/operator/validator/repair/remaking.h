#pragma once

#include "validator/batches/body_exchange.h"
#include "validator/history/seal_reader.h"
#include "validator/repair/dead_end.h"
#include "validator/repair/fragments.h"
#include "validator/repair/seal_repair.h"

namespace pledger::validator {

// The way out of a DeadEnd: replays all history from the shards, keeping none of its seals, to make
// the checkpoint whose hash the ledger recorded. No replica runs meanwhile. It is slow, so it ends
// as soon as half of the voters have got further, or this disk would. Each peer may be doing the
// same with a damaged seal of its own, so they mend each other's.
class Remaking {
 public:
  struct Start {
    std::shared_ptr<store::StoredLedger> stored;  // Its ledger and nullifiers are left alone.
    ledger::SealNumber head = 0;
    store::CodingRecord record;
  };

  // `done` runs once, and must not destroy this within the call. The disk should then be opened.
  Remaking(Context& context, Start start, ShardServer& shard_server, Callback<Result<>> done);

  void receive(ValidatorId from, Message message);

 private:
  void read();
  void absorb(std::vector<ledger::SealFiles> seals);
  void look_at_own_disk();
  void end(Result<> result);
  void give_way(std::string_view reason);
  void tick();

  Context& context_;
  const Start start_;
  Callback<Result<>> done_;
  std::shared_ptr<store::LedgerRemake> remake_;  // For the replay thread.
  ledger::SealNumber next_ = 1;
  std::set<ValidatorId> further_;
  bool is_working_ = false;
  bool is_looking_ = false;
  Instant ask_at_;
  Instant look_at_;
  Instant report_at_;
  ShardFetch fetch_;
  ShardKeeper keeper_;
  SealReader reader_;
  FragmentJoiner joiner_;
  SealRepair seal_repair_;
  BodyRefusal body_refusal_;
  Alarm ticker_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
