#include "service/api/disk_watch.h"

namespace pledger::service {
namespace {

constexpr Duration kBetweenDiskChecks = std::chrono::milliseconds(50);

}  // namespace

// A call that was saved gets its own answer when its wait ends, so that must come first.
void DiskWatch::watch(const Call::Ptr& call, Duration patience) {
  watched_.push_back({call, loop_.now() + patience + kBetweenDiskChecks});
  alarm_.ring_by(loop_.now() + kBetweenDiskChecks);
}

void DiskWatch::look() {
  const std::optional<Error> failure = store_.failure();
  std::erase_if(watched_, [&, now = loop_.now()](const Watched& watched) {
    const Call::Ptr call = watched.call.lock();
    if (call && failure && watched.due <= now) {
      call->send_error(
          {"no_answer", "the wallet cannot write to its disk (" + failure->message +
                            "), so the call may or may not take effect: send it again"});
    }
    return !call || call->is_answered();
  });
  if (!watched_.empty()) alarm_.ring_by(loop_.now() + kBetweenDiskChecks);
}

}  // namespace pledger::service
