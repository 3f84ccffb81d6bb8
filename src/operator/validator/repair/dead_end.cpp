#include "validator/repair/dead_end.h"

namespace pledger::validator {
namespace {

constexpr Duration kWaitForPeers = 1s;
constexpr Duration kWaitForHeads = 1s;

}  // namespace

DeadEnd::DeadEnd(Context& context, std::shared_ptr<const store::Archive> archive, const Head& head,
                 Callback<store::CodingRecord> on_found)
    : context_(context), archive_(std::move(archive)), head_(head), on_found_(std::move(on_found)) {
  wait_again();
}

void DeadEnd::wait_again() {
  waiting_at_ = head_.seal.number;
  act_at_ = context_.now() + kWaitForPeers;
  no_further_.clear();
}

void DeadEnd::heard(ValidatorId peer, ledger::SealNumber its_head) {
  if (its_head > head_.seal.number) return wait_again();
  if (context_.phase_of(peer) == ledger::Phase::voting) no_further_.insert(peer);
}

void DeadEnd::tick() {
  if (head_.seal.number != waiting_at_) return wait_again();
  if (is_finding_ || context_.now() < act_at_) return;
  if (waiting_at_ + 1 >= archive_->first()) return wait_again();
  if (no_further_.size() + 1 > context_.size() / 2) return find_record();
  act_at_ = context_.now() + kWaitForHeads;
  context_.broadcast(kHeadWanted);
}

void DeadEnd::find_record() {
  is_finding_ = true;
  offload(
      context_.threads.readers, context_.threads.loop,
      [&disk = context_.disk, archive = archive_] { return find_coding_record(disk, *archive); },
      lifetime_.guard([this](std::optional<store::CodingRecord> record) {
        is_finding_ = false;
        const bool still_holds = !no_further_.empty() && head_.seal.number == waiting_at_;
        wait_again();
        if (record && still_holds && waiting_at_ < record->coded.through) {
          on_found_(std::move(*record));
        }
      }));
}

}  // namespace pledger::validator
