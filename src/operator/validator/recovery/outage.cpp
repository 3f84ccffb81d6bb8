#include "validator/recovery/outage.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kLastingOutage = std::chrono::seconds(8);
constexpr const char* kTooManyBlank = "too many disks are blank for any quorum";

// A new epoch certifies nothing until a majority has fetched the ledger.
bool is_beginning(const Status& status) {
  const ledger::SignedUpdate* link = status.validators->last_recovery();
  return status.certified <= (link != nullptr ? link->recovery->terms.kept.number : 0);
}

bool awaits_certificate(const Status& status) {
  return status.order.in_quorum && !status.order.commits_are_stuck && !status.order.is_stuck &&
         status.has_disk_space && !status.catching_up && status.certified < status.seal &&
         !is_beginning(status);
}

std::optional<std::string> cause_in(const Status& status, ledger::SealNumber certified_before,
                                    order::Index committed_before) {
  const order::Status& order = status.order;
  if (status.has_forked) return "the ledger has forked";
  if (status.has_bad_proof) return "a seal holds a bad proof";
  if (awaits_certificate(status) && status.certified == certified_before) {
    return "too few validators sign the same seals to certify them";
  }
  if (order.leader && !order.is_stuck && status.has_disk_space && !status.catching_up &&
      !is_beginning(status) &&
      (order.differs_from_leader ||
       (order.commit == committed_before && order.commit < order.last))) {
    return "too few validators save the leader's entries, or it does not commit them";
  }
  // A blank validator takes no part in consensus until it has some of the ledger.
  if (status.lacks_vouchers && order.standing == order::Standing::blank) return kTooManyBlank;
  const bool awaits_founding = order.term == 0 && order.standing != order::Standing::blank;
  // Unless it hears a majority, the others may be committing without it.
  if (order.leader || awaits_founding || order.heard.blank == order.heard.all ||
      !ledger::is_majority(order.heard.all, status.validators->voters().size())) {
    return std::nullopt;
  }
  if (!order.must_start) return kTooManyBlank;
  if (order.must_start == 0) return std::nullopt;
  return fmt::format("{} more validators must start", *order.must_start);
}

}  // namespace

void Outage::look(const Status& status, Instant now) {
  std::optional<std::string> cause = cause_in(status, std::exchange(certified_, status.certified),
                                              std::exchange(committed_, status.order.commit));
  since_ = cause ? std::optional(since_.value_or(now)) : std::nullopt;
  if (since_ && now - *since_ < kLastingOutage) cause.reset();
  if (std::exchange(cause_, cause) == cause || !cause) return;
  spdlog::error(
      "nothing can commit: {}. If that cannot be put right, the cure is `pledger recovery draft`, "
      "as in the runbook's \"Recovering the ledger\"",
      *cause);
}

}  // namespace pledger::validator
