#include "consortium/api/reviewer.h"

#include "consortium/api/validator_checks.h"
#include "consortium/member_keys.h"
#include "consortium/sums.h"

namespace pledger::service {

using namespace consortium;

Json newcomers_json(const NewKey& change) {
  return Json::array({{{"name", change.member.name}, {"fingerprint", fingerprint_of(change)}}});
}

Json summary_of(const Proposal& proposal) {
  return {{"act", proposal.id},
          {"description", describe(proposal.measure)},
          {"expires", format_time(proposal.expires_unix_ms)}};
}

Reviewer::Reviewer(const Context& context)
    : key_(notes::viewing_key(notes::spending_key(context.setup.seed))),
      charter_(context.setup.charter),
      period_ends_(period_ends_of(context).all()) {}

Result<Json> Reviewer::review(const PublicView& view, const Proposal& proposal) const {
  const auto reviewed = consortium::review(view, proposal, key_);
  PLEDGER_TRY(reviewed);
  PLEDGER_TRY(check_validators(charter_, view, proposal.measure));
  if (std::holds_alternative<NewSum>(proposal.measure)) {
    PLEDGER_TRY(check_period_may_end(view, period_ends_));
  }
  Json answer = with_effect(summary_of(proposal), charter_, view, proposal.measure);
  if (reviewed->own_share) answer["own_share"] = to_string(*reviewed->own_share);
  if (const Admit* admit = std::get_if<Admit>(&proposal.measure)) {
    for (const Enrolment& member : admit->members) {
      answer["newcomers"].push_back(
          {{"name", member.name}, {"fingerprint", fingerprint_of(member)}});
    }
  }
  if (const auto* change = std::get_if<ledger::ValidatorChange>(&proposal.measure)) {
    for (const ledger::Joiner& joiner : change->add) {
      answer["newcomers"].push_back(
          {{"name", joiner.info.name}, {"fingerprint", fingerprint_of(joiner.info)}});
    }
  }
  if (const NewKey* change = std::get_if<NewKey>(&proposal.measure)) {
    answer["newcomers"] = newcomers_json(*change);
  }
  return answer;
}

}  // namespace pledger::service
