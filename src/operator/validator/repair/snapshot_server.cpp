#include "validator/repair/snapshot_server.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

// Past these a request gets no reply, and its sender asks again.
constexpr size_t kMaxReads = 128;
constexpr size_t kMaxQueuedForPeer = 4 << 20;
// The asker may be fetching an older snapshot, which had fewer nullifiers.
constexpr size_t kPortionSlack = 8;

}  // namespace

template <class Read>
void SnapshotServer::reply(ValidatorId to, Read read, Callback<SharedBytes> send) {
  if (reading_ >= kMaxReads || context_.transport.queued_bytes(to) > kMaxQueuedForPeer) return;
  ++reading_;
  offload(
      context_.threads.readers, context_.threads.loop,
      [read = std::move(read)] { return read().map(encode_message); },
      lifetime_.guard([this, send = std::move(send)](Result<SharedBytes> message) mutable {
        --reading_;
        if (message) return send(std::move(*message));
        spdlog::warn("cannot give a peer the snapshot: {}", message.error().message);
      }));
}

void SnapshotServer::serve(ValidatorId from, const SnapshotWanted&) {
  if (sender_.waiting_for(from) > 0) return;
  reply(
      from,
      [stored = stored_] {
        return stored->snapshot().map(
            [](ledger::Snapshot snapshot) { return SnapshotCopy{std::move(snapshot)}; });
      },
      std::bind_front(&FragmentSender::send, &sender_, from));
}

// A portion is read whole, whatever part of it lies before the end that is wanted.
bool SnapshotServer::is_modest(const SpentWanted& wanted) const {
  const size_t most_bytes = kPortionSlack * context_.setup.policy.history.spent_portion_bytes;
  return 0 < wanted.end && wanted.end <= stored_->snapshot_end() &&
         wanted.portions >=
             store::nullifier_portion_count(stored_->snapshot_nullifiers(), most_bytes);
}

// The receiver paces these, by asking for a few at a time.
template <class MakeReply>
void SnapshotServer::reply_from_portion(ValidatorId to, const SpentWanted& wanted, MakeReply make) {
  if (!is_modest(wanted)) return;
  reply(
      to,
      [stored = stored_, wanted, make] {
        return stored->nullifiers()
            .export_portion(wanted.portion, wanted.portions, wanted.end)
            .map(make);
      },
      std::bind_front(&Transport::send, &context_.transport, to));
}

void SnapshotServer::serve(ValidatorId from, const SpentWanted& wanted) {
  reply_from_portion(from, wanted,
                     [wanted](Bytes entries) { return SpentCopy{wanted, std::move(entries)}; });
}

void SnapshotServer::serve(ValidatorId from, const SpentSumWanted& wanted) {
  reply_from_portion(from, wanted.spent, [wanted](const Bytes& entries) {
    return SpentSum{wanted, store::salted_sum_of(entries, wanted.salt)};
  });
}

}  // namespace pledger::validator
