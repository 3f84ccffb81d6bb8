#include "validator/repair/seal_server.h"

namespace pledger::validator {
namespace {

// Past these a request gets no reply, and its sender asks another.
constexpr size_t kMaxReplies = 32;
constexpr size_t kMaxRepliesForOnePeer = 8;

struct Read {
  SharedBytes reply;
  std::optional<ledger::SealNumber> damaged;
};

Read read_run(const store::Archive& archive, SealCopies copies, size_t count) {
  std::optional<ledger::SealNumber> damaged;
  size_t bytes = 0;
  for (auto number = copies.first; number <= copies.last; ++number) {
    if (copies.seals.size() == count || bytes >= 2 * kSealRunBytes) break;
    auto files = archive.read(number);
    if (!files) {
      if (files.error().code == store::kDamaged) damaged = number;
      break;
    }
    bytes += ledger::size_of(*files);
    copies.seals.push_back(std::move(*files));
  }
  return {encode_message(std::move(copies)), damaged};
}

}  // namespace

void SealServer::serve(ValidatorId from, const SealsWanted& wanted, ledger::SealNumber last,
                       bool whole_history) {
  if (reading_ + sender_.waiting() >= kMaxReplies) return;
  if (sender_.waiting_for(from) >= kMaxRepliesForOnePeer) return;
  ++reading_;
  offload(
      context_.threads.readers, context_.threads.loop,
      [archive = archive_, wanted, last, whole_history] {
        return read_run(*archive, {wanted.first, {}, last, whole_history},
                        std::min<size_t>(wanted.count, kMaxSealsInRun));
      },
      lifetime_.guard([this, from](Read read) {
        --reading_;
        sender_.send(from, std::move(read.reply));
        if (read.damaged) on_damage_(*read.damaged);
      }));
}

}  // namespace pledger::validator
