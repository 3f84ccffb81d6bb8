#include "consortium/member_keys.h"

#include <fmt/format.h>

#include "consortium/json.h"
#include "consortium/scripts.h"
#include "consortium/sums.h"
#include "contracts/pool/rules/key_control.h"
#include "crypto/hash.h"
#include "ledger/act_times.h"
#include "notes/earlier_keys.h"

namespace pledger::consortium {
namespace {

using Steps = Result<std::vector<ledger::Step>>;

// In the pool. Item: the encoded Owner that the banks locked. Value: that act's encoded sequence.
constexpr const char* kLocksField = "locks";

const Bytes* find_lock(const PublicView& view, const notes::Member& member) {
  return view.fields.find({pool::contract(), kLocksField, encode(owner_of(member))});
}

Result<uint64_t> end_of_notice(const PublicView& view, const notes::Member& member) {
  const Bytes* act = find_lock(view, member);
  const std::optional<uint64_t> locked_at =
      act != nullptr ? time_of_act(view.fields, decode<uint64_t>(*act).value()) : std::nullopt;
  if (locked_at) return *locked_at + kLockNoticeMs;
  return fail("needs_consent",
              "a new key needs the old key's consent, or seven days after the "
              "banks have locked " +
                  member.name);
}

pool::Succession succession_of(const notes::Member& member, const NewKey& change) {
  return {
      member.id, member.keys,
      crypto::hash<decltype(pool::Succession::to)>("successor", change.member, change.wrapped_key)};
}

notes::Member with_new_key(notes::Member member, const NewKey& change) {
  member.earlier_keys.push_back(std::exchange(member.keys, change.member.keys));
  member.locked = false;
  return member;
}

}  // namespace

NewKey new_key_of(const std::string& name, notes::Role role, const notes::SpendingKey& key,
                  const notes::ViewingKey& replaced) {
  return {enrolment_of(name, role, key), address_of(replaced),
          wrap_key(replaced, notes::viewing_key(key))};
}

std::string fingerprint_of(const NewKey& change) {
  return fingerprint_of(encode(fingerprint_of(change.member), change.wrapped_key));
}

Result<> check_change(const PublicView& view, const NewKey& change) {
  const Enrolment& enrolment = change.member;
  const auto member = member_named(view, enrolment.name);
  PLEDGER_TRY(member);
  PLEDGER_TRY(check(enrolment));
  if (member->keys.address != change.replaces ||
      change.wrapped_key.size() > notes::kMaxWrappedKeyBytes) {
    return fail("bad_key", "this was not made from the present viewing key of " + member->name);
  }
  if (member_of(enrolment, member->id).role != member->role) {
    return fail("bad_key", "a new key cannot change the role of " + member->name);
  }
  if (enrolment.bank &&
      view.fields.contains(ledger::kSystem, ledger::kGovernorsField, enrolment.bank->governor)) {
    return fail("bad_key", enrolment.name + " names a voting key that is in use");
  }
  PLEDGER_TRY(replace_member(view, with_new_key(*member, change)));
  return {};
}

Result<> check_notice(const PublicView& view, const NewKey& change, uint64_t unix_time_ms) {
  if (change.consent) return {};
  const auto due = member_named(view, change.member.name).and_then([&](const auto& member) {
    return end_of_notice(view, member);
  });
  PLEDGER_TRY(due);
  if (unix_time_ms >= *due) return {};
  return fail("needs_consent", fmt::format("without its old key's consent, {} can get no new key "
                                           "until {}",
                                           change.member.name, format_time(*due)));
}

Result<pool::Unproved> consent_to(const PublicView& view, const NewKey& change,
                                  const notes::SpendingKey& key) {
  PLEDGER_TRY(check_change(view, change));
  if (address_of(notes::viewing_key(key)) != change.replaces) {
    return fail("not_allowed", "only a wallet with the key that is to be replaced can consent");
  }
  return build_consent(view.pool, key,
                       succession_of(member_named(view, change.member.name).value(), change));
}

Steps carry_out(const PublicView& view, const Lock& lock, uint64_t act) {
  Result<notes::Member> member = member_named(view, lock.member);
  PLEDGER_TRY(member);
  const std::vector<Governor> governors = governors_of(view.fields);
  if (find_lock(view, *member) != nullptr) {
    // An act of an earlier release may have left it a vote beside another bank's.
    if (governors.size() > 1 && std::ranges::count(governors, lock.member, &Governor::name) > 0)
      return std::vector<ledger::Step>{governors_without(view, lock.member)};
    return fail("no_change", "the banks have locked " + lock.member + " already");
  }
  member->locked = true;
  Result<ledger::Script> record = replace_member(view, *member);
  PLEDGER_TRY(record);
  record->transcript.emplace_back(
      ledger::Insert{kLocksField, encode(owner_of(*member)), encode(act)});
  // With no governor left, no act could ever end the lock.
  if (member->role != notes::Role::bank || governors.size() == 1) {
    return std::vector<ledger::Step>{*record};
  }
  return std::vector<ledger::Step>{*record, governors_without(view, lock.member)};
}

std::optional<ledger::Script> end_of_a_locked_vote(const PublicView& view,
                                                   std::span<const ledger::Step> steps) {
  const std::vector<Governor> governors = governors_of(view.fields);
  if (governors.size() != 1) return std::nullopt;
  const notes::Member* last = view.pool->registry().find(governors[0].name);
  if (last == nullptr || find_lock(view, *last) == nullptr) return std::nullopt;
  ledger::Script votes = governors_without(view, last->name);
  for (const ledger::Step& step : steps) {
    const auto* script = std::get_if<ledger::Script>(&step);
    if (script == nullptr || script->contract != ledger::kSystem) continue;
    for (const ledger::Query& query : script->transcript) {
      const auto* vote = std::get_if<ledger::Insert>(&query);
      if (vote != nullptr && vote->field == ledger::kGovernorsField &&
          as_text(vote->value) != last->name)
        votes.transcript.push_back(query);
    }
  }
  return votes.transcript.size() > 1 ? std::optional(votes) : std::nullopt;
}

Steps carry_out(const PublicView& view, const NewKey& change, uint64_t act) {
  PLEDGER_TRY(check_change(view, change));
  const notes::Member member = member_named(view, change.member.name).value();
  Steps steps = std::vector<ledger::Step>{};
  if (change.consent) {
    steps = consent_steps(succession_of(member, change), *change.consent);
    PLEDGER_TRY(steps);
  } else {
    PLEDGER_TRY(end_of_notice(view, member));
  }
  ledger::Script record = replace_member(view, with_new_key(member, change)).value();
  record.transcript.emplace_back(
      ledger::Insert{notes::kEarlierKeysField, encode(owner_of(member)), change.wrapped_key});
  if (change.member.bank) {
    record.transcript.push_back(record_next_opener(member.id, change.member.bank->opener));
    note_departure(record.transcript, view, member.id, {act, change.consent.has_value()});
  }
  steps->emplace_back(std::move(record));
  if (change.member.bank && !member.retired) {
    ledger::Script votes = governors_without(view, member.name);
    votes.transcript.push_back(appoint_governor(member.name, change.member.bank->governor));
    steps->emplace_back(std::move(votes));
  }
  return steps;
}

}  // namespace pledger::consortium
