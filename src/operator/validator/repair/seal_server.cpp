#include "validator/repair/seal_server.h"

namespace pledger::validator {
namespace {

// Past these a request gets no reply, and its sender asks another.
constexpr size_t kMaxReplies = 32;
constexpr size_t kMaxRepliesForOnePeer = 8;

}  // namespace

void SealServer::serve(ValidatorId from, const SealsWanted& wanted, SealCopies reply) {
  if (reading_ + sender_.waiting() >= kMaxReplies) return;
  if (sender_.waiting_for(from) >= kMaxRepliesForOnePeer) return;
  ++reading_;
  reply.first = wanted.first;
  const size_t count = std::min(size_t{wanted.count}, kMaxSealsInRun);
  read_({wanted.first, count, std::nullopt, 2 * kSealRunBytes},
        lifetime_.guard([this, from, reply](std::vector<ledger::SealFiles> seals) mutable {
          reply.seals = std::move(seals);
          send(from, std::move(reply));
        }));
}

void SealServer::send(ValidatorId to, SealCopies reply) {
  offload(
      context_.threads.readers, context_.threads.loop,
      [reply = std::move(reply)]() mutable { return encode_message(std::move(reply)); },
      lifetime_.guard([this, to](SharedBytes message) {
        --reading_;
        sender_.send(to, std::move(message));
      }));
}

}  // namespace pledger::validator
