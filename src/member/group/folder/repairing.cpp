// Has the group's leader reset the administrator or end approvals.
#include <sys/file.h>
#include <thread>

#include "group/folder/repair_file.h"
#include "group/folder/source.h"

namespace pledger::group {

namespace fs = std::filesystem;

Result<Repaired> repair(const Source& source, const service::Repair& repair) {
  using namespace std::chrono_literals;
  const auto running = member_is_running(source);
  PLEDGER_TRY(running);
  const bool is_running = *running;
  if (!is_running && !repair.is_restore) {
    return fail("stopped",
                "this member is stopped, so nothing was changed. Only a group that serves can make "
                "the change: run this on a member that is running");
  }
  const RepairFile file(source.config.data, source.seed);
  auto asked = file.add(repair);
  PLEDGER_TRY(asked);
  const auto give_up_at = std::chrono::steady_clock::now() + (is_running ? 30s : 0s);
  while (file.is_there() && std::chrono::steady_clock::now() < give_up_at) {
    std::this_thread::sleep_for(50ms);
  }
  const bool outlasts_command = repair.administrator && asked->repair.is_restore;
  ::flock(asked->lock.get(), LOCK_UN);
  const bool may_be_sent = file.may_be_sent();
  if (!file.is_there()) return Repaired::made;
  if (outlasts_command) return Repaired::waiting;
  if (may_be_sent) return Repaired::unknown;
  return fail("no_leader",
              "the group can save nothing now, so nothing was changed. Run this again once it "
              "serves");
}

Result<Repaired> reset_administrator(const fs::path& config_file, service::Repair occasion) {
  const auto source = Source::open(config_file);
  PLEDGER_TRY(source);
  const auto member = MemberFile(source->config.data, source->seed).load();
  PLEDGER_TRY(member);
  const auto administrator = service::NewAdministrator::of(source->config);
  occasion.administrator = administrator.clerk;
  auto repaired = repair(*source, occasion);
  PLEDGER_TRY(repaired);
  PLEDGER_TRY(administrator.write_login(source->folder, source->config));
  PLEDGER_TRY(write_login(*source, source->folder, *member));
  return repaired;
}

Result<Repaired> end_approvals(const fs::path& config_file) {
  return Source::open(config_file).and_then([](const Source& source) {
    return repair(source, {.ends_approvals = true});
  });
}

}  // namespace pledger::group
