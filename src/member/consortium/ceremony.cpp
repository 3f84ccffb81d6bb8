#include "consortium/ceremony.h"

#include <absl/strings/ascii.h>

#include <set>

#include "ledger/ledger.h"

namespace pledger::consortium {
namespace {

std::vector<notes::MemberId> banks_of(const Founding& founding) {
  std::vector<notes::MemberId> banks;
  for (notes::MemberId id = 0; id < founding.members.size(); ++id) {
    if (founding.members[id].bank) banks.push_back(id);
  }
  return banks;
}

Result<pool::State::Ptr> checked_state(const Founding& founding) {
  if (founding.charter.test) return fail("bad_founding", "this draft is marked as a test");
  PLEDGER_TRY(ledger::check(founding.charter));
  PLEDGER_TRY(check_new_names(founding.members, {}));
  // A control character could forge lines of the list that the founders read.
  for (const ledger::ValidatorInfo& one : founding.charter.validators) {
    if (std::ranges::any_of(founding.charter.name + one.name + one.operator_name,
                            absl::ascii_iscntrl)) {
      return fail("bad_name",
                  "the name of the ledger, a validator or an operator has a control character");
    }
  }
  std::set<crypto::SignerKey> governors;
  for (const Enrolment& member : founding.members) {
    PLEDGER_TRY(check(member));
    if (member.bank && !governors.insert(member.bank->governor).second) {
      return fail("bad_key", member.name + " has another bank's voting key");
    }
  }
  return founding_state(founding);
}

}  // namespace

Result<> check(const Founding& founding) {
  PLEDGER_TRY(checked_state(founding));
  return {};
}

Result<ledger::Transaction> open_share(const Founding& founding, const notes::SpendingKey& key,
                                       notes::Amount share, const proof::Prover& prover) {
  const Result<pool::State::Ptr> state = checked_state(founding);
  PLEDGER_TRY(state);
  // A draft that kept the bank's name and address could still have swapped its other keys.
  if (std::ranges::none_of(founding.members, [&](const Enrolment& member) {
        return member.bank && member == enrolment_of(member.name, notes::Role::bank, key);
      })) {
    return fail("not_allowed", "the draft does not list these keys as those of a bank");
  }
  return build_share(*state, key, founding_intake(founding), banks_of(founding), share)
      .and_then([&](const pool::Unproved& built) { return prove(prover, **state, built); });
}

Result<Assembled> assemble(const Founding& founding, std::vector<ledger::Transaction> openings,
                           const proof::Verifier& verifier) {
  const Result<pool::State::Ptr> state = checked_state(founding);
  PLEDGER_TRY(state);
  PLEDGER_TRY(pool::check_makers((*state)->registry(), founding_intake(founding),
                                 banks_of(founding), openings));
  std::ranges::sort(openings, {}, [](const auto& opening) { return opening.statement.nullifiers; });
  Result<ledger::Genesis> genesis = genesis_of(founding, **state, std::move(openings));
  PLEDGER_TRY(genesis);

  const ledger::LedgerId& id = (*state)->scope().ledger;
  if (!verifier.verify_all(id, ledger::Act{genesis->founding})) {
    return fail("bad_opening", "the proof of an opening is false");
  }
  ledger::MemorySpentSet spent;
  ledger::Ledger ledger(id, spent);
  if (!ledger.found(genesis->founding, founding.charter.founded_unix_ms)) {
    return fail("bad_opening",
                "the shares do not add up to the capacity. "
                "To change a share, start from a new draft");
  }
  return Assembled{std::move(*genesis), ledger.head_hash()};
}

}  // namespace pledger::consortium
