#include "consortium/founding.h"

#include <algorithm>

#include "consortium/scripts.h"
#include "crypto/hash.h"
#include "ledger/old_disks.h"

namespace pledger::consortium {
namespace {

ledger::Script system_script(const Founding& founding) {
  ledger::Script script{ledger::kSystem, {deploy(pool::contract(), pool::kRelation)}};
  for (const Enrolment& member : founding.members) {
    if (member.bank)
      script.transcript.push_back(appoint_governor(member.name, member.bank->governor));
  }
  if (founding.old_disks) {
    const ledger::Script order = script_of(ledger::change_of_bound(*founding.old_disks), {});
    std::ranges::copy(order.transcript, std::back_inserter(script.transcript));
  }
  return script;
}

ledger::Script pool_script(const Founding& founding, const pool::State& state) {
  ledger::Transcript transcript{
      ledger::Assign{pool::kTermsField, encode_terms(state.terms())},
      ledger::Assign{pool::kCapacityField, encode(founding.capacity)},
      ledger::Assign{pool::kDecryptionIntervalField, encode(founding.decryption_interval_ms)}};
  for (const notes::Member& member : state.registry().members()) {
    transcript.push_back(record_member(member));
    if (const std::optional<BankKeys>& bank = founding.members[member.id].bank) {
      transcript.emplace_back(
          ledger::Insert{pool::kOpenersField, encode(member.id), encode(bank->opener)});
    }
  }
  notes::add_registry_root(transcript, state.registry().root());
  return {pool::contract(), std::move(transcript)};
}

}  // namespace

Result<pool::State::Ptr> founding_state(const Founding& founding) {
  if (std::ranges::none_of(founding.members,
                           [](const auto& one) { return one.bank.has_value(); })) {
    return fail("no_bank", "a consortium needs at least one bank");
  }
  PLEDGER_TRY(
      ledger::check_bound(founding.old_disks.value_or(0), founding.charter.validators.size()));
  if (!is_known(founding.format) || founding.format < ledger::kOldestWrittenFormat) {
    return fail("bad_format", "this release cannot found a ledger in the draft's format");
  }
  std::vector<notes::Member> members;
  crypto::Point sum_key;
  for (const Enrolment& enrolment : founding.members) {
    members.push_back(member_of(enrolment, static_cast<notes::MemberId>(members.size())));
    if (!enrolment.bank) continue;
    const std::optional<crypto::Point> opener = crypto::Point::decode(enrolment.bank->opener);
    if (!opener) return fail("bad_key", enrolment.name + " has an unusable key");
    sum_key = sum_key + *opener;
  }
  return notes::Registry::of(std::move(members)).and_then([&](notes::Registry&& registry) {
    return pool::State::of(
        ledger::id_of(founding.charter), {.sum_key = sum_key.encode()}, founding.capacity,
        std::make_shared<const notes::Registry>(std::move(registry)), founding.format);
  });
}

pool::Intake founding_intake(const Founding& founding) {
  using Nonce = decltype(pool::Intake::nonce);
  // A draft that chooses no bound must give the same genesis as it always has.
  const auto& [charter, capacity, interval_ms, members, old_disks, format] = founding;
  Nonce nonce = crypto::hash<Nonce>("founding intake", charter, capacity, interval_ms, members);
  if (old_disks) nonce = crypto::hash<Nonce>("founding bound", nonce, *old_disks);
  return {nonce, capacity, charter.test};
}

Result<ledger::Genesis> genesis_of(const Founding& founding, const pool::State& state,
                                   std::vector<ledger::Transaction> openings) {
  auto steps = intake_steps(founding_intake(founding), std::move(openings));
  PLEDGER_TRY(steps);
  steps->insert(steps->begin(), {system_script(founding), pool_script(founding, state)});
  return ledger::Genesis{
      founding.charter,
      {0, "Found " + founding.charter.name, std::move(*steps), {}, founding.format}};
}

}  // namespace pledger::consortium
