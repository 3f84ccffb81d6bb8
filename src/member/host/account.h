// What the host keeps of a member whether or not its wallet is open.
#pragma once

#include "host/allowances.h"
#include "host/core/mail.h"
#include "host/folder.h"
#include "service/api/service.h"

namespace pledger::host {

// Any thread may use it.
struct Account {
  using Ptr = std::shared_ptr<Account>;

  // Since the host started.
  struct Meter {
    uint64_t calls = 0;
    uint64_t calls_limited = 0;
    uint64_t requests = 0;
    uint64_t proofs = 0;
  };

  Account(const Config& config, std::string label, MemberFolder folder, const MemberSeed& own)
      : label(std::move(label)),
        folder(std::move(folder)),
        seed(own.seed),
        sealed_seed(own.sealed),
        key(notes::viewing_key(notes::spending_key(seed))),
        open_calls(config.member_open_calls),
        calls(config.member_calls_per_second, std::chrono::seconds(1)) {}

  // A clerk may have changed something that only a backup would bring back.
  void note_change() {
    const std::scoped_lock lock(mutex);
    if (changes++ == 0) folder.set(MemberFolder::Flag::changed);
  }

  // What is known of its wallet before that has been opened.
  std::optional<Error> saved_problem() const {
    if (!folder.is_set(MemberFolder::Flag::restored)) return std::nullopt;
    return Error{"restored", "its restore awaits confirmation"};
  }

  const std::string label;
  const MemberFolder folder;
  const notes::Seed seed;
  const Bytes sealed_seed;
  const notes::ViewingKey key;
  Seat seat;
  const service::Slots open_calls;
  const service::Slots open_mib{128};  // Of long bodies.

  std::mutex mutex;  // For all that follows.
  relay::Allowance calls;
  // Calls that prove no clerk have limits of their own, so that strangers cannot use up the rest.
  SlotsBySource open_strangers_calls{64};
  Allowances strangers_calls{20, std::chrono::seconds(1)};
  service::Authenticator* authenticator = nullptr;  // While the wallet is open.
  Meter meter;
  std::optional<Error> problem = saved_problem();
  service::Backups::Status backup;  // As the backup folder was last seen.
  std::optional<uint64_t> last_backup_ms = folder.last_backup_ms();
  uint64_t changes = 0;  // That this backup lacks.
};

}  // namespace pledger::host
