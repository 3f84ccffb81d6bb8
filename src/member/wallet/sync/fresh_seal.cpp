#include "wallet/sync/fresh_seal.h"

namespace pledger::wallet {
namespace {

constexpr Duration kPollGap = std::chrono::milliseconds(20);
// The request is lost if the leader changes, so it is repeated.
constexpr Duration kAskGap = std::chrono::milliseconds(500);

}  // namespace

void FreshSeal::await(Duration patience, Callback<Result<uint64_t>> done) {
  const auto wait = waits_.emplace(waits_.end());
  wait->give_up_at = loop_.now() + patience;
  wait->done = std::move(done);
  const SharedSeal& known = follower_.tip();
  const auto on_answer = [wait,
                          old = known ? known->header.number : 0](const protocol::Reply& reply) {
    if (wait->wanted != 0) return kAskGap;
    wait->wanted = std::max(reply.seal, old) + 1;  // The validator may be behind.
    // A busy ledger closes the next seal unasked, but asking at once costs it only a message.
    return Duration{};
  };
  wait->asking
      .emplace(
          loop_, client_, [wait] { return protocol::Confirm{wait->wanted}; }, on_answer)
      .wake();
  loop_.post(lifetime_.guard([this, wait] { poll(wait); }));
}

void FreshSeal::poll(std::list<Wait>::iterator wait) {
  const SharedSeal& head = follower_.head();
  const bool has_come = wait->wanted != 0 && head && head->header.number >= wait->wanted;
  if (!has_come && loop_.now() < wait->give_up_at) {
    return loop_.after(kPollGap, lifetime_.guard([this, wait] { poll(wait); }));
  }
  Callback<Result<uint64_t>> done = std::move(wait->done);
  const bool awaits_mail = wait->wanted != 0 && follower_.progress().waiting_rows > 0;
  waits_.erase(wait);
  // Each seal is dated at least a millisecond after the one before.
  if (has_come) return done(head->header.unix_time_ms + 1);
  done(fail("catching_up", awaits_mail ? "rows for this party wait to be fetched; try again"
                                       : "the ledger is out of reach; try again"));
}

}  // namespace pledger::wallet
