#include "consortium/measures.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <set>

#include "consortium/member_keys.h"
#include "consortium/scripts.h"
#include "consortium/sums.h"
#include "consortium/total.h"
#include "crypto/hash.h"
#include "ledger/wanted_format.h"

namespace pledger::consortium {
namespace {

using Steps = Result<std::vector<ledger::Step>>;

Steps on_pool(ledger::Transcript transcript) {
  return std::vector<ledger::Step>{ledger::Script{pool::contract(), std::move(transcript)}};
}

ledger::Transcript replace(const char* field, Bytes before, Bytes after) {
  return {ledger::Equals{field, std::move(before)}, ledger::Assign{field, std::move(after)}};
}

// `new_governors` gathers the voting keys that this act admits.
Result<> check_admission(const PublicView& view, const Enrolment& enrolment,
                         std::set<crypto::SignerKey>& new_governors) {
  PLEDGER_TRY(check(enrolment));
  if (!enrolment.bank) return {};
  const crypto::SignerKey& governor = enrolment.bank->governor;
  if (view.fields.contains(ledger::kSystem, ledger::kGovernorsField, governor) ||
      !new_governors.insert(governor).second) {
    return fail("bad_key", enrolment.name + " has another bank's voting key");
  }
  return {};
}

Steps carry_out(const PublicView& view, const Admit& admit) {
  const size_t most = ledger::format_of(view.fields) < ledger::Format::v3 ? 1000 : kMaxAdmissions;
  if (admit.members.empty() || admit.members.size() > most) {
    return fail("bad_proposal", fmt::format("an act admits 1 to {} members", most));
  }
  const notes::Registry& before = view.pool->registry();
  if (ledger::format_of(view.fields) < ledger::Format::v3 &&
      before.size() + admit.members.size() > size_t{1} << notes::kFirstRegistryDepth) {
    return fail("bad_registry", "the registry is full until the ledger has switched to format 3");
  }
  std::vector<notes::Member> members;
  ledger::Script records{pool::contract(), {require_newest_registry(*view.pool)}};
  ledger::Script votes{ledger::kSystem};
  std::set<crypto::SignerKey> new_governors;
  for (const Enrolment& enrolment : admit.members) {
    PLEDGER_TRY(check_admission(view, enrolment, new_governors));
    members.push_back(
        member_of(enrolment, static_cast<notes::MemberId>(before.size() + members.size())));
    records.transcript.push_back(record_member(members.back()));
    if (!enrolment.bank) continue;
    votes.transcript.push_back(appoint_governor(enrolment.name, enrolment.bank->governor));
    records.transcript.push_back(record_next_opener(members.back().id, enrolment.bank->opener));
  }
  const Result<notes::Registry> registry = before.with(std::move(members));
  PLEDGER_TRY(registry);
  notes::add_registry_root(records.transcript, registry->root());
  return std::vector<ledger::Step>{records, votes};
}

// Reinstating drops the old roots too, or a refusal for being suspended could commit after it.
Steps carry_out(const PublicView& view, const SetSuspended& set) {
  Result<notes::Member> member = member_named(view, set.member);
  PLEDGER_TRY(member);
  if (std::exchange(member->suspended, set.suspended) == set.suspended) {
    return fail("no_change",
                set.member + (set.suspended ? " is suspended already" : " is not suspended"));
  }
  return replace_member(view, *member).map([](ledger::Script&& script) {
    return std::vector<ledger::Step>{std::move(script)};
  });
}

Steps carry_out(const PublicView& view, const SetFrozen& set) {
  const pool::Terms& terms = view.pool->terms();
  if (terms.frozen == set.frozen) {
    return fail("no_change", set.frozen ? "the pool is frozen already" : "the pool is not frozen");
  }
  pool::Terms next = terms;
  ++next.version;
  next.frozen = set.frozen;
  return on_pool(replace(pool::kTermsField, encode_terms(terms), encode_terms(next)));
}

Steps carry_out(const PublicView& view, const Raise& raise) {
  const Result<std::vector<notes::MemberId>> takers = takers_of(*view.pool, raise);
  PLEDGER_TRY(takers);
  PLEDGER_TRY(pool::check_makers(view.pool->registry(), intake_of(raise), *takers, raise.openings));
  Steps steps = pool::intake_steps(intake_of(raise), raise.openings);
  PLEDGER_TRY(steps);
  const notes::Amount capacity = view.pool->capacity();
  steps->emplace_back(ledger::Script{
      pool::contract(),
      replace(pool::kCapacityField, encode(capacity), encode(capacity + raise.amount))});
  return steps;
}

Steps carry_out(const PublicView& view, const Deploy& deployment) {
  const std::string& relation = deployment.relation;
  if (relation.empty() || relation.size() > notes::kMaxNameBytes ||
      !std::ranges::all_of(relation, absl::ascii_isgraph)) {
    return fail("bad_proposal", "name the contract by its relation, such as auction/1");
  }
  const ledger::ContractId contract = proof::contract_id(relation);
  if (is_deployed(view.fields, contract))
    return fail("no_change", relation + " is deployed already");
  return std::vector<ledger::Step>{ledger::Script{ledger::kSystem, {deploy(contract, relation)}}};
}

// Whether it can work depends on the charter too, so the API checks that before a bank signs.
Steps carry_out(const PublicView& view, const ledger::ValidatorChange& change) {
  return std::vector<ledger::Step>{ledger::script_of(change, view.fields)};
}

Steps carry_out(const PublicView& view, const NewFormat& next) {
  if (next.format < ledger::format_of(view.fields)) {
    return fail("bad_proposal", "a ledger never goes back to an earlier format");
  }
  if (next.format == ledger::wanted_format_of(view.fields)) {
    return fail("no_change", "the ledger has that format, or an act has named it already");
  }
  return std::vector<ledger::Step>{ledger::script_wanting(next.format)};
}

Steps carry_out(const PublicView&, const EndPeriod& end, uint64_t act) {
  const Naming naming{act, end.unix_time_ms};
  return on_pool({ledger::Assign{ledger::kPeriodEndField, encode(naming)}});
}

}  // namespace

Steps steps_of(const PublicView& view, const Measure& measure, uint64_t act) {
  const auto steps = [&](const auto& chosen) {
    if constexpr (requires { carry_out(view, chosen, act); }) {
      return carry_out(view, chosen, act);
    } else {
      return carry_out(view, chosen);
    }
  };
  return std::visit(steps, measure);
}

Result<> check_notices(const PublicView& view, const Measure& measure, uint64_t unix_time_ms) {
  if (const auto* change = std::get_if<NewKey>(&measure))
    return check_notice(view, *change, unix_time_ms);
  return std::holds_alternative<NewSum>(measure) ? check_departures(view, unix_time_ms)
                                                 : Result<>{};
}

pool::Intake intake_of(const Raise& raise) {
  return {crypto::hash<decltype(pool::Intake::nonce)>("raise intake", raise.nonce, raise.takers),
          raise.amount};
}

Result<std::vector<notes::MemberId>> takers_of(const pool::State& pool, const Raise& raise) {
  if (raise.amount <= notes::Amount{} || raise.amount > notes::kMaxAmount - pool.capacity()) {
    return fail("bad_amount", "a raise is more than zero, and keeps the capacity within " +
                                  to_string(notes::kMaxAmount));
  }
  if (raise.takers.size() > kMaxTakers) {
    return fail("bad_proposal",
                fmt::format("at most {} banks take up one raise; name them, and propose another "
                            "for the rest",
                            kMaxTakers));
  }
  std::vector<notes::MemberId> takers;
  for (const std::string& name : raise.takers) {
    const notes::Member* bank = pool.registry().find(name);
    if (bank == nullptr || bank->role != notes::Role::bank || bank->retired ||
        std::ranges::count(takers, bank->id) > 0) {
      return fail("bad_proposal", name + " is not a bank, or is named twice");
    }
    takers.push_back(bank->id);
  }
  if (takers.empty()) return fail("bad_proposal", "no bank takes the raise up");
  return takers;
}

}  // namespace pledger::consortium
