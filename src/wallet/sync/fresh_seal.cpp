#include "wallet/sync/fresh_seal.h"

namespace pledger::wallet {
namespace {

constexpr Duration kPollGap = std::chrono::milliseconds(20);
// The request is lost if the leader changes, so it is repeated.
constexpr Duration kAskGap = std::chrono::milliseconds(500);

}  // namespace

struct FreshSeal::Wait {
  Instant give_up_at;
  Callback<Result<uint64_t>> done;
  ledger::SealNumber wanted = 0;  // Known once the first call is answered.
  std::optional<Client::CallId> call;
  Instant ask_at;
};

void FreshSeal::await(Duration patience, Callback<Result<uint64_t>> done) {
  const auto wait = std::make_shared<Wait>(Wait{loop_.now() + patience, std::move(done)});
  ask(wait);
  loop_.post(lifetime_.guard([this, wait] { poll(wait); }));
}

void FreshSeal::ask(const std::shared_ptr<Wait>& wait) {
  const auto on_reply = [this, wait](const protocol::Reply& reply) {
    wait->call.reset();
    // A busy ledger closes the next seal unasked, but asking at once costs it only a message.
    wait->ask_at = wait->wanted == 0 ? loop_.now() : loop_.now() + kAskGap;
    if (wait->wanted == 0) wait->wanted = reply.seal + 1;
  };
  wait->call = client_.confirm(lifetime_.guard(on_reply), {.wanted_seal = wait->wanted});
}

void FreshSeal::poll(const std::shared_ptr<Wait>& wait) {
  const SharedSeal& head = follower_.head();
  const bool has_come = wait->wanted != 0 && head && head->header.number >= wait->wanted;
  if (has_come || loop_.now() >= wait->give_up_at) {
    if (wait->call) client_.cancel(*wait->call);
    // Each seal is dated at least a millisecond after the one before.
    if (has_come) return wait->done(head->header.unix_time_ms + 1);
    return wait->done(fail("catching_up", "the ledger is out of reach; try again"));
  }
  if (!wait->call && loop_.now() >= wait->ask_at) ask(wait);
  loop_.after(kPollGap, lifetime_.guard([this, wait] { poll(wait); }));
}

}  // namespace pledger::wallet
