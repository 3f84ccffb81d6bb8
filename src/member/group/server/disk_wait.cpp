#include "group/server/disk_wait.h"

#include <thread>

#include "group/server/links.h"
#include "order/peer_watch.h"

namespace pledger::group {
namespace {

constexpr Duration kBetweenDiskTries = std::chrono::milliseconds(500);
// The member then exits, so that whoever watches it can tell. Its next start waits again.
constexpr int kDiskTries = 30;

// Has the member's links, and says nothing on them.
class Listener {
 public:
  ~Listener() { loop_.stop(); }

  Result<> open(const MemberFile& file, const Member& member, const std::string& host,
                LinkOptions options) {
    const auto hear = [this](NodeId from, const Message& message) {
      const auto* sent = std::get_if<order::Message>(&message);
      if (sent != nullptr) watch_.hear(from, *sent, loop_.now());
    };
    const auto ignore = [](const auto&...) {};
    Result<> opened;
    loop_.call([&] {
      opened = links_
                   .emplace(loop_, file, member, host,
                            Links::Handlers{hear, ignore, ignore, ignore}, options)
                   .open();
    });
    return opened;
  }

  bool others_can_mend() {
    bool can = false;
    loop_.call([&] {
      can = watch_.others_can_mend(order::Membership::of_founders(kMembers), loop_.now());
    });
    return can;
  }

 private:
  net::EventLoop loop_{"listening"};
  order::PeerWatch watch_{loop_.now()};
  std::optional<Links> links_;
};

}  // namespace

Result<store::Doubt> wait_for_disk(Disk& disk, const MemberFile& file, const Member& member,
                                   const std::string& listen_host, LinkOptions options) {
  Listener listener;
  PLEDGER_TRY(listener.open(file, member, listen_host, options));
  for (int tries = 0; tries < kDiskTries; ++tries) {
    std::this_thread::sleep_for(kBetweenDiskTries);
    if (!is_unreadable(disk, member.roster.group)) break;
    if (listener.others_can_mend()) return store::Doubt::none;
  }
  return store::Doubt::all;
}

}  // namespace pledger::group
