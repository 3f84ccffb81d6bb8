#include "ledger/validator_set.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/codec.h"
#include "base/sorted_set.h"
#include "crypto/hash.h"
#include "ledger/system_fields.h"

namespace pledger::ledger {
namespace {

constexpr uint8_t kUpdatesVersion = 1;

ValidatorIds first_ids(size_t count) {
  ValidatorIds ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

FieldKey key_of_update(uint64_t number) { return {kSystem, kSetUpdatesField, encode(number)}; }

const Error kLaterUpdate{kNeedsUpgrade,
                         "the list of validators has a form that this release cannot read; "
                         "install the newest release"};

}  // namespace

UpdateHash hash_of(const LedgerId& ledger, const SetUpdate& update) {
  return crypto::hash<UpdateHash>("pledger.set-update", ledger, update);
}

SharedSet ValidatorSet::of_founders(const Charter& charter) {
  auto set = std::make_shared<ValidatorSet>();
  set->ledger_ = id_of(charter);
  set->founders_ = set->most_voters_ = set->fewest_voters_ = charter.validators.size();
  for (const ValidatorInfo& founder : charter.validators) set->ever_.push_back({founder});
  set->phases_.assign(set->founders_, Phase::voting);
  set->members_ = set->voters_ = first_ids(set->founders_);
  return set;
}

Result<> ValidatorSet::apply(const SignedUpdate& signed_update) {
  const SetUpdate& update = signed_update.update;
  PLEDGER_TRY(check_shape(update));
  const UpdateHash hash = hash_of(ledger_, update);
  ValidatorIds unheard = voters_;
  for (const auto& [signer, signature] : signed_update.signatures) {
    if (std::erase(unheard, signer) == 0 ||
        !crypto::is_signed_by(ever_[signer].info.signer, hash, signature)) {
      return fail("bad_update", "an update of the validators has a signature that is no voter's");
    }
  }
  if (!is_majority(signed_update.signatures.size(), voters_.size())) {
    return fail("bad_update", "too few voters have signed an update of the validators");
  }

  ever_.insert(ever_.end(), update.admitted.begin(), update.admitted.end());
  phases_.resize(ever_.size(), Phase::joining);
  for (size_t id = 0; id < phases_.size(); ++id) {
    if (!std::ranges::binary_search(update.members, id)) {
      phases_[id] = Phase::removed;
    } else if (std::ranges::binary_search(update.voters, id)) {
      phases_[id] = Phase::voting;
    } else if (phases_[id] == Phase::voting) {
      phases_[id] = Phase::leaving;
    }
  }
  members_ = update.members;
  voters_ = update.voters;
  most_voters_ = std::max(most_voters_, voters_.size());
  fewest_voters_ = std::min(fewest_voters_, voters_.size());
  updates_.push_back(signed_update);
  return {};
}

Result<> ValidatorSet::check_shape(const SetUpdate& update) const {
  const size_t ever = ever_.size() + update.admitted.size();
  const auto may_stay = [&](ValidatorId id) {
    return id < ever_.size() ? is_member(id) : id < ever;
  };
  if (update.number == version() && (update.admitted.empty() || ever <= kMostValidatorsEver) &&
      is_sorted_set(update.members) && is_sorted_set(update.voters) && !update.voters.empty() &&
      std::ranges::includes(update.members, update.voters) &&
      std::ranges::all_of(update.members, may_stay)) {
    return {};
  }
  return fail("bad_update", "an update of the validators does not follow the last");
}

std::span<const SignedUpdate> ValidatorSet::updates_from(uint64_t number) const {
  return std::span(updates_).subspan(std::min(number, version()));
}

std::optional<ValidatorId> ValidatorSet::find(const crypto::SignerKey& signer) const {
  const auto found =
      std::ranges::find(ever_, signer, [](const Joiner& one) { return one.info.signer; });
  return found == ever_.end() ? std::nullopt : std::optional<ValidatorId>(found - ever_.begin());
}

SharedSet advanced(const SharedSet& set, std::span<const SignedUpdate> updates) {
  auto next = std::ranges::find(updates, set->version(),
                                [](const SignedUpdate& one) { return one.update.number; });
  if (next == updates.end()) return set;
  const auto after = std::make_shared<ValidatorSet>(*set);
  while (next != updates.end() && after->apply(*next)) ++next;
  return after->version() > set->version() ? after : set;
}

std::vector<SignedUpdate> updates_in(const Fields& fields, uint64_t first) {
  std::vector<SignedUpdate> updates;
  while (const Bytes* bytes = fields.find(key_of_update(first + updates.size()))) {
    auto update = decode<SignedUpdate>(*bytes);
    if (!update) break;
    updates.push_back(std::move(*update));
  }
  return updates;
}

SharedSet advanced(const SharedSet& set, const Fields& fields) {
  return advanced(set, updates_in(fields, set->version()));
}

Result<> check_next_update(const ValidatorSet& set, const Fields& fields) {
  const Bytes* next = fields.find(key_of_update(set.version()));
  if (next == nullptr || decode<SignedUpdate>(*next)) return {};
  return fail(kLaterUpdate);
}

Bytes encode_updates(std::span<const SignedUpdate> updates) {
  return encode_versioned(kUpdatesVersion, std::vector(updates.begin(), updates.end()));
}

Result<std::vector<SignedUpdate>> decode_updates(ByteView bytes) {
  auto updates = decode_versioned<std::vector<SignedUpdate>>(kUpdatesVersion, bytes);
  if (!updates && updates.error().code == "unknown_version") return fail(kLaterUpdate);
  return updates;
}

Voters voters_of(const Fields& fields, size_t founders) {
  const auto voters = decode<Voters>(fields.value(kSystem, kVotersField));
  const bool is_sound = voters && !voters->present.empty() && is_sorted_set(voters->present) &&
                        is_sorted_set(voters->next);
  return is_sound ? *voters : Voters{first_ids(founders)};
}

FieldChange change_of(const Voters& voters) {
  return {{kSystem, kVotersField, std::nullopt}, encode(voters)};
}

FieldChange change_of(const SignedUpdate& update) {
  return {key_of_update(update.update.number), encode(update)};
}

std::optional<SetUpdate> next_update(const ValidatorSet& set, const WantedValidators& wanted,
                                     const Voters& voters) {
  if (!voters.next.empty() || wanted.ever().size() < set.ever().size()) return std::nullopt;
  std::set<ValidatorId> needed(wanted.ids().begin(), wanted.ids().end());
  needed.insert(set.voters().begin(), set.voters().end());
  needed.insert(voters.present.begin(), voters.present.end());
  SetUpdate update{set.version(),
                   {wanted.ever().begin() + std::ssize(set.ever()), wanted.ever().end()},
                   {needed.begin(), needed.end()},
                   set.voters()};
  if (!update.admitted.empty() || update.members != set.members()) return update;
  if (wanted.ids() == set.voters()) return std::nullopt;
  update.voters = wanted.ids();
  return update;
}

}  // namespace pledger::ledger
