#include "validator/commit/format_switch.h"

namespace pledger::validator {
namespace {

constexpr Duration kReportGap = 250ms;
// Reports expire, since a validator may go back to an older release.
constexpr Duration kReportLife = 4 * kReportGap;

}  // namespace

FormatSwitch::FormatSwitch(Context& context, const Ordering& ordering, const Head& head,
                           Task switch_due)
    : context_(context), ordering_(ordering), head_(head), switch_due_(std::move(switch_due)) {}

void FormatSwitch::receive(ValidatorId from, const FormatReport& report) {
  heard_[from] = {report.newest, context_.now()};
}

void FormatSwitch::tick() {
  const std::optional<ValidatorId> leader = ordering_.core().leader();
  if (!is_wanted() || !leader || context_.now() < report_at_) return;
  report_at_ = context_.now() + kReportGap;
  const FormatReport report{context_.setup.policy.newest_format};
  ordering_.leads() ? receive(*leader, report) : context_.send(*leader, report);
  if (due()) switch_due_();
}

std::optional<ledger::Format> FormatSwitch::due() const {
  if (!is_wanted() || !ordering_.leads() || !awaited().empty()) return std::nullopt;
  return head_.wanted_format;
}

std::vector<std::string> FormatSwitch::awaited() const {
  std::vector<std::string> names;
  if (!is_wanted() || !ordering_.leads()) return names;
  for (const ValidatorId id : head_.validators->set->voters()) {
    if (!can_write_it(id)) names.push_back(head_.validators->set->ever()[id].info.name);
  }
  return names;
}

// Every release that speaks these messages writes format 2, so that switch waits for nobody.
bool FormatSwitch::can_write_it(ValidatorId id) const {
  if (head_.wanted_format == ledger::Format::v2) return true;
  const auto heard = heard_.find(id);
  return heard != heard_.end() && heard->second.newest >= head_.wanted_format &&
         context_.now() - heard->second.at <= kReportLife;
}

}  // namespace pledger::validator
