#include "validator/membership/reconfiguration.h"

#include <fmt/format.h>

#include <spdlog/spdlog.h>
#include <set>

namespace pledger::validator {
namespace {

constexpr Duration kReportGap = 250ms;
constexpr Duration kReportLife = 4 * kReportGap;

}  // namespace

Reconfiguration::Reconfiguration(Context& context, Ordering& ordering, const Head& head,
                                 Conditions conditions, Task update_due)
    : context_(context),
      ordering_(ordering),
      head_(head),
      conditions_(std::move(conditions)),
      update_due_(std::move(update_due)) {
  follow_head();
}

void Reconfiguration::tick() {
  follow_head();
  if (conditions_.has_replayed_all_seals())
    ordering_.tell().set_old_disks(sealed_->old_disks.bound());
  if (!sealed_->is_changing()) return;
  if (context_.now() >= report_at_) report();
  change_voters_if_due();
  if (is_call_off_due() || due_update()) update_due_();
}

void Reconfiguration::follow_head() {
  if (std::exchange(sealed_, head_.validators) == head_.validators) return;
  context_.adopt(sealed_->set);
  order::NodeIds dismissed;
  std::ranges::set_difference(sealed_->set->members(), sealed_->wanted,
                              std::back_inserter(dismissed));
  ordering_.tell().set_dismissed(std::move(dismissed));
  signatures_.clear();
  report_at_ = {};
  next_hash_.reset();
  own_signature_.reset();
  if (!sealed_->next) return;
  next_hash_ = hash_of(context_.rules.ledger(), *sealed_->next);
  own_signature_ = context_.signer.sign(*next_hash_);
}

// The leader judges its links to the present voters, since some of those may be down.
bool Reconfiguration::is_unfit_joiner() const {
  const order::Membership& present = ordering_.core().membership();
  const auto is_unreached = [&](ValidatorId id) {
    return id != context_.self() && !present.has(id) && !context_.transport.reaches(id);
  };
  return !present.has(context_.self()) &&
         (!conditions_.has_disk_space() || std::ranges::any_of(next_voters(), is_unreached));
}

const order::NodeIds& Reconfiguration::next_voters() const {
  return sealed_->next ? sealed_->next->voters : sealed_->set->voters();
}

void Reconfiguration::report() {
  const std::optional<ValidatorId> leader = ordering_.core().leader();
  if (!leader) return;
  report_at_ = context_.now() + kReportGap;
  const ChangeReport report{ordering_.core().nonce(),
                            conditions_.is_current() && !is_unfit_joiner(),
                            conditions_.holds_all_shards(), own_signature_};
  ordering_.leads() ? receive(*leader, report) : context_.send(*leader, report);
}

// A signature that does not hold is most likely of the update before or after, so it is no fault.
void Reconfiguration::receive(ValidatorId from, const ChangeReport& report) {
  if (!ordering_.leads()) return;
  follow_head();
  heard_[from] = {report, context_.now()};
  const ledger::ValidatorSet& set = *sealed_->set;
  if (next_hash_ && report.signature && set.phase_of(from) == ledger::Phase::voting &&
      !signatures_.contains(from) &&
      crypto::is_signed_by(set.ever()[from].info.signer, *next_hash_, *report.signature)) {
    signatures_[from] = *report.signature;
  }
}

// An update drops members that the sealed membership lacks, so no later one may be in the log.
std::optional<ledger::SignedUpdate> Reconfiguration::due_update() const {
  const order::NodeIds& voters = sealed_->set->voters();
  if (sealed_ != head_.validators || !sealed_->next || conditions_.awaits_handover() ||
      !ledger::is_majority(signatures_.size(), voters.size()) ||
      ordering_.core().membership() != sealed_->membership) {
    return std::nullopt;
  }
  if (sealed_->next->voters != voters && objection_to(sealed_->next->voters)) return std::nullopt;
  ledger::SignedUpdate update{*sealed_->next};
  for (const auto& [signer, signature] : signatures_) {
    if (ledger::is_majority(update.signatures.size(), voters.size())) break;
    update.signatures.push_back({signer, signature});
  }
  PLEDGER_CHECK(ledger::is_majority(update.signatures.size(), voters.size()));
  return update;
}

bool Reconfiguration::is_call_off_due() const {
  return sealed_ == head_.validators && sealed_->call_off && ordering_.leads();
}

void Reconfiguration::change_voters_if_due() {
  const order::NodeIds& voters = sealed_->set->voters();
  if (!conditions_.has_replayed_all_seals() || conditions_.awaits_handover() ||
      ordering_.core().membership().voters == voters || objection_to(voters)) {
    return;
  }
  if (ordering_.tell().change_voters(voters, context_.now())) {
    spdlog::info("changing the voters to {}", fmt::join(voters, ", "));
  }
}

// A later start of that validator may have lost its disk.
const ChangeReport* Reconfiguration::current_report(ValidatorId id) const {
  const auto heard = heard_.find(id);
  if (heard == heard_.end() || context_.now() - heard->second.at > kReportLife) return nullptr;
  const ChangeReport& report = heard->second.report;
  const bool counts =
      report.is_current && ordering_.core().trusted_nonce(id, context_.now()) == report.nonce;
  return counts ? &report : nullptr;
}

std::optional<std::string> Reconfiguration::objection_to_joiner(
    ValidatorId id, const order::NodeIds& voters) const {
  const std::vector<ledger::Joiner>& ever = sealed_->set->ever();
  const std::string& name = ever[id].info.name;
  const ChangeReport* report = current_report(id);
  if (report == nullptr && ordering_.core().trusted_nonce(id, context_.now()))
    return name + " has yet to catch up, or lacks disk space or a link to another joiner";
  if (report == nullptr || !report->holds_all_shards)
    return name + " has yet to catch up and make its shards";
  for (const ValidatorId other : conditions_.unlinked_at(id)) {
    if (std::ranges::binary_search(voters, other) && current_report(other) != nullptr)
      return fmt::format("{} has no link to {}", name, ever[other].info.name);
  }
  return std::nullopt;
}

// Nothing is asked of a validator that leaves, since it may be dead.
std::optional<std::string> Reconfiguration::objection_to(const order::NodeIds& voters) const {
  const ledger::ValidatorSet& set = *sealed_->set;
  // Banks of release 0.6 order such a change, and a later act can lower the limit under one.
  if (!ledger::check_growth(set.voters().size(), voters.size(), sealed_->growth_limit)) {
    return fmt::format("the set may not grow beyond {}, so the banks must remove validators",
                       std::max(set.voters().size(), sealed_->growth_limit));
  }
  // One that is away makes the others unfit, so it is named first.
  order::NodeIds joiners = voters;
  std::erase_if(joiners, [&](ValidatorId id) { return ordering_.core().membership().has(id); });
  std::ranges::sort(joiners, {}, [&](ValidatorId id) {
    return std::pair(ordering_.core().trusted_nonce(id, context_.now()).has_value(), id);
  });
  for (const ValidatorId id : joiners) {
    if (auto objection = objection_to_joiner(id, voters)) return objection;
  }
  size_t answering = 0;
  size_t holders = 0;
  std::set<std::string_view> operators;
  for (const ValidatorId id : voters) {
    const ledger::ValidatorInfo& info = set.ever()[id].info;
    const ChangeReport* report = current_report(id);
    const bool holds = report != nullptr && report->holds_all_shards;
    if (report == nullptr) continue;
    ++answering;
    holders += holds;
    operators.insert(info.operator_name);
  }
  if (!ledger::is_majority(answering, voters.size())) {
    return fmt::format("only {} of the new set of {} answer", answering, voters.size());
  }
  std::vector<std::string_view> awaited;
  for (const ValidatorId id :
       ordering_.core().awaited_witnesses(voters, sealed_->next_old_disks, context_.now())) {
    awaited.push_back(set.ever()[id].info.name);
  }
  if (!awaited.empty()) {
    return fmt::format("more of the old voters must log it, so start or remove {}",
                       fmt::join(awaited, ", "));
  }
  if (operators.size() < context_.rules.signers_needed()) {
    return "too few operators of the new set answer to sign batches";
  }
  const size_t needed = ledger::holders_needed(
      voters.size(), ledger::shards_needed(std::min(set.most_voters(), ledger::kMostHolders)));
  if (head_.coded.segments == 0 || holders >= needed) return std::nullopt;
  return fmt::format("{} of the new set hold all their shards, and {} must", holders, needed);
}

std::optional<std::string> Reconfiguration::obstacle() const {
  if (!sealed_->is_changing()) return std::nullopt;
  const auto objection =
      ordering_.leads() && !sealed_->call_off ? objection_to(next_voters()) : std::nullopt;
  return objection.value_or("it is under way");
}

}  // namespace pledger::validator
