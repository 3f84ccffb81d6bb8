#include "validator/status.h"

#include <nlohmann/json.hpp>

#include "base/release.h"

namespace pledger::validator {
namespace {

constexpr std::array kRoleNames{"follower", "candidate", "leader"};
constexpr std::array kPhaseNames{"joining", "voting", "leaving", "removed"};
constexpr std::array kStandingNames{"trusted", "recovering", "blank"};

template <class T>
nlohmann::ordered_json or_null(const std::optional<T>& value) {
  return value ? nlohmann::ordered_json(*value) : nullptr;
}

std::optional<std::string> problem_of(const Status& status) {
  if (status.order.write_failed) return "it cannot write its log";
  if (status.order.is_superseded) return "a later copy of this validator has started; turn one off";
  if (status.problem || !status.order.is_stuck) return status.problem;
  return "its disk is full, hangs or is very slow";
}

}  // namespace

std::string to_json(const Status& status, const Setup& setup, const ledger::LedgerId& ledger) {
  const ledger::ValidatorSet& validators = *status.validators;
  const order::Status& order = status.order;
  const ledger::Phase phase =
      setup.is_known_to(validators) ? validators.phase_of(status.id) : ledger::Phase::removed;
  const nlohmann::ordered_json json{
      {"id", status.id},
      {"name", setup.own_info().name},
      {"release", release()},
      {"ledger", to_hex(ledger)},
      {"validators", validators.voters().size()},
      {"phase", kPhaseNames[static_cast<size_t>(phase)]},
      {"set_version", validators.version()},
      {"change", or_null(status.change)},
      {"format_awaits", status.format_awaits},
      {"role", kRoleNames[static_cast<size_t>(order.role)]},
      {"leader", or_null(order.leader)},
      {"term", order.term},
      {"ready", status.ready},
      {"serving", status.serving},
      {"trusted", status.trusted()},
      {"standing", kStandingNames[static_cast<size_t>(order.standing)]},
      {"in_quorum", order.in_quorum},
      {"commits_are_stuck", order.commits_are_stuck},
      {"catching_up", status.catching_up},
      {"disk_low", !status.has_disk_space},
      {"disk_free_bytes", status.disk_free_bytes},
      {"checks_syncs", status.checks_syncs},
      {"clock_error_ms", status.clock_error_ms},
      {"certificate_expiry", setup.certificate_expiry.unix_s()},
      {"problem", or_null(problem_of(status))},
      {"seal", status.seal},
      {"seal_hash", to_hex(status.seal_hash)},
      {"certified", status.certified},
      {"diverged", status.has_diverged},
      {"position", status.position},
      {"coded_through", status.history.coded_through},
      {"whole_from", status.history.whole_from},
      {"holds_all_shards", status.history.holds_all_shards},
      {"shards_missing", status.history.shards_missing},
      {"segments_gone", status.history.segments_gone},
      {"coding", status.history.coding},
      {"may_fail", status.may_fail()},
      {"waiting_for", order.waiting_for},
      {"no_link_to", status.no_link_to},
      {"region", status.region},
      {"old_disks", order.old_disks},
      {"growth_limit", status.growth_limit},
      {"old_disks_wanted", status.old_disks.wanted(validators.voters().size())},
      {"epoch", validators.epoch()},
      {"needs_recovery", or_null(status.needs_recovery)},
  };
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace pledger::validator
