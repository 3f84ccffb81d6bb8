#include "relay/set_follower.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "ledger/grounds.h"
#include "ledger/system_fields.h"
#include "protocol/routes.h"

namespace pledger::relay {
namespace {

constexpr Duration kBetweenRounds = std::chrono::milliseconds(500);
constexpr Duration kTimeout = std::chrono::seconds(2);

}  // namespace

SetFollower::SetFollower(Loop& loop, Upstream& anyone, size_t configured, Roster& roster,
                         const std::optional<ledger::GovernorsHash>& governors, OnChange on_change)
    : loop_(loop),
      anyone_(anyone),
      configured_(configured),
      roster_(roster),
      governors_(governors),
      on_change_(std::move(on_change)) {
  loop_.post(lifetime_.guard([this] { keep_asking(); }));
}

void SetFollower::keep_asking() {
  const ledger::SharedSet set = roster_.validators();
  ledger::ValidatorIds ids = set->members();
  // Those that were removed too, since a recovery may have left out their removal.
  for (size_t id = 0; id < configured_; ++id) {
    if (!set->is_member(id)) ids.push_back(id);
  }
  // All at first, since most may have left while this relay was down.
  if (rounds_ > 0) ids = {ids[rounds_ % ids.size()]};
  ++rounds_;
  // A turn through many that are gone takes long, and the feed waits for news of a change.
  if (last_answered_ && std::ranges::count(ids, *last_answered_) == 0)
    ids.push_back(*last_answered_);
  for (const ValidatorId id : ids) ask(id);
  loop_.after(kBetweenRounds, lifetime_.guard([this] { keep_asking(); }));
}

void SetFollower::ask(ValidatorId id) {
  const auto on_reply = [this, id](const Result<net::HttpResponse>& response) {
    if (!response || response->status != 200) return;
    const auto updates = ledger::decode_updates(response->body);
    // Nobody has signed the answer, so it must not stop the relay.
    if (!updates && updates.error().code == ledger::kNeedsUpgrade &&
        unreadable_.insert(id).second) {
      spdlog::error("validator {} says that {}", id, updates.error().message);
    }
    const ledger::SharedSet before = roster_.validators();
    if (updates && before->phase_of(id) == ledger::Phase::voting) last_answered_ = id;
    const ledger::SharedSet after =
        updates ? ledger::after_hearing(before, *updates, {governors_, first_version_}) : before;
    if (after == before) return;
    roster_.follow(after);
    spdlog::info("the validators are now {}", fmt::join(after->members(), ", "));
    on_change_(after);
  };
  const ledger::SharedSet set = roster_.validators();
  anyone_.request(set, id, {.target = protocol::updates_path(set->version())}, kTimeout,
                  lifetime_.guard(on_reply), nullptr);
}

}  // namespace pledger::relay
