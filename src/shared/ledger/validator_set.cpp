#include "ledger/validator_set.h"

#include <fmt/format.h>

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
constexpr uint8_t kVersionWithRecovery = 2;  // So that an earlier release says what it lacks.

ValidatorIds first_ids(size_t count) {
  ValidatorIds ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

FieldKey key_of_update(uint64_t number) { return {kSystem, kSetUpdatesField, encode(number)}; }

const Error kLaterUpdate{kNeedsUpgrade,
                         "the list of validators has a form that this release cannot read; "
                         "install the newest release"};

Result<> check_endorsed(const LedgerId& ledger, const SignedUpdate& link) {
  const auto& [recovery, endorsements] = *link.recovery;
  const UpdateHash hash = hash_of(ledger, link.update, recovery);
  std::set<crypto::SignerKey> unheard(recovery.governors.begin(), recovery.governors.end());
  for (const auto& [governor, signature] : endorsements) {
    if (unheard.erase(governor) == 0 || !crypto::is_signed_by(governor, hash, signature)) {
      return fail("bad_update", "a recovery has a signature that no bank made for it");
    }
  }
  if (is_majority(endorsements.size(), recovery.governors.size())) return {};
  return fail("under_signed",
              fmt::format("{} of the {} banks signed, and a recovery needs {}", endorsements.size(),
                          recovery.governors.size(), recovery.governors.size() / 2 + 1));
}

// An epoch that never got going has certified nothing, so the banks that began it may end it too.
bool vouches_for_banks(const ValidatorSet& set, const Recovery& recovery) {
  const SignedUpdate* last = set.last_recovery();
  if (last != nullptr && version_after(*last) == electorate_of(set).since &&
      last->recovery->terms.governors == recovery.governors) {
    return true;
  }
  return recovery.certificate.seal.governors == governors_hash(recovery.governors) &&
         check_certificate(set, recovery.certificate);
}

SharedSet followed(const SharedSet& set, std::span<const SignedUpdate> updates) {
  auto next = std::ranges::find(updates, set->version(),
                                [](const SignedUpdate& one) { return one.update.number; });
  if (next == updates.end()) return set;
  const auto after = std::make_shared<ValidatorSet>(*set);
  while (next != updates.end() && after->apply(*next)) ++next;
  return after->version() > set->version() ? after : set;
}

}  // namespace

bool read_custom(Decoder& decoder, SignedUpdate& link) {
  link.recovery.reset();
  return decoder.read(link.update) && decoder.read(link.signatures) &&
         (!link.signatures.empty() || decoder.read(link.recovery));
}

uint64_t version_after(const SignedUpdate& link) {
  return link.recovery ? first_version_of(link.recovery->terms.epoch) : link.update.number + 1;
}

UpdateHash hash_of(const LedgerId& ledger, const SetUpdate& update, const Recovery& recovery) {
  return crypto::hash<UpdateHash>("pledger.recovery", ledger, update, recovery);
}

UpdateHash hash_of(const LedgerId& ledger, const SetUpdate& update) {
  return crypto::hash<UpdateHash>("pledger.set-update", ledger, update);
}

SharedSet ValidatorSet::of_founders(const Charter& charter) {
  std::vector<Joiner> founders;
  founders.reserve(charter.validators.size());
  for (const ValidatorInfo& founder : charter.validators) founders.push_back({founder});
  auto set = std::make_shared<ValidatorSet>();
  set->found(id_of(charter), std::move(founders));
  return set;
}

SharedSet ValidatorSet::as_of(uint64_t version) const {
  auto set = std::make_shared<ValidatorSet>();
  set->found(ledger_, {ever_.begin(), ever_.begin() + static_cast<ptrdiff_t>(founders_)});
  for (const SignedUpdate& link : updates_) {
    if (version_after(link) <= version) set->take(link);
  }
  return set;
}

void ValidatorSet::found(const LedgerId& ledger, std::vector<Joiner> founders) {
  ledger_ = ledger;
  founders_ = most_voters_ = fewest_voters_ = founders.size();
  ever_ = std::move(founders);
  phases_.assign(founders_, Phase::voting);
  members_ = voters_ = first_ids(founders_);
}

Result<> ValidatorSet::apply(const SignedUpdate& signed_update) {
  if (signed_update.recovery) {
    PLEDGER_TRY(check_draft(signed_update.update, signed_update.recovery->terms));
    PLEDGER_TRY(check_endorsed(ledger_, signed_update));
  } else {
    PLEDGER_TRY(check_signed(signed_update));
  }
  take(signed_update);
  return {};
}

Result<> ValidatorSet::check_draft(const SetUpdate& update, const Recovery& recovery) const {
  PLEDGER_TRY(check_shape(update));
  if (recovery.epoch <= epoch() || recovery.roster != roster() ||
      recovery.kept.number < recovery.certificate.seal.number ||
      recovery.first_position != first_position_after(recovery.kept.end, epoch(), recovery.epoch) ||
      (recovery.first_position | recovery.kept.end) >> (kTreeDepth - 1) != 0) {
    return fail("bad_update", "a recovery does not follow the last update of the validators");
  }
  if (vouches_for_banks(*this, recovery)) return {};
  return fail("bad_update", "no certificate of the voters vouches for a recovery's banks");
}

Result<> ValidatorSet::check_signed(const SignedUpdate& signed_update) const {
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
  return {};
}

void ValidatorSet::take(const SignedUpdate& signed_update) {
  const SetUpdate& update = signed_update.update;
  ever_.insert(ever_.end(), update.admitted.begin(), update.admitted.end());
  phases_.resize(ever_.size(), Phase::joining);
  for (size_t id = 0; id < phases_.size(); ++id) {
    if (!std::ranges::binary_search(update.members, id)) {
      phases_[id] = Phase::removed;
    } else if (std::ranges::binary_search(update.voters, id)) {
      phases_[id] = Phase::voting;
    } else if (signed_update.recovery) {
      phases_[id] = Phase::joining;
    } else if (phases_[id] == Phase::voting) {
      phases_[id] = Phase::leaving;
    }
  }
  members_ = update.members;
  voters_ = update.voters;
  most_voters_ = std::max(most_voters_, voters_.size());
  fewest_voters_ =
      signed_update.recovery ? voters_.size() : std::min(fewest_voters_, voters_.size());
  updates_.push_back(signed_update);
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

std::span<const SignedUpdate> ValidatorSet::updates_from(uint64_t version) const {
  if (epoch_of(version) < epoch()) return updates_;
  return {std::ranges::upper_bound(updates_, version, {}, version_after), updates_.end()};
}

const Recovery* ValidatorSet::recovery_after(Epoch epoch) const {
  const auto link = std::ranges::find_if(updates_, [&](const SignedUpdate& one) {
    return one.recovery && one.recovery->terms.epoch > epoch;
  });
  return link == updates_.end() ? nullptr : &link->recovery->terms;
}

const SignedUpdate* ValidatorSet::last_recovery() const {
  if (epoch() == 0) return nullptr;
  return &*std::ranges::lower_bound(updates_, first_version_of(epoch()), {}, version_after);
}

RosterHash ValidatorSet::roster() const {
  return crypto::hash<RosterHash>("pledger.roster", ever_);
}

std::optional<ValidatorId> ValidatorSet::find(const crypto::SignerKey& signer) const {
  const auto found =
      std::ranges::find(ever_, signer, [](const Joiner& one) { return one.info.signer; });
  return found == ever_.end() ? std::nullopt : std::optional<ValidatorId>(found - ever_.begin());
}

SharedSet advanced(const SharedSet& set, std::span<const SignedUpdate> updates,
                   const std::optional<GovernorsHash>& known) {
  const auto link = std::ranges::find_if(updates, [&](const SignedUpdate& one) {
    return one.recovery && one.recovery->terms.epoch > set->epoch();
  });
  SharedSet after = followed(set, updates);
  if (link == updates.end() || after->epoch() > set->epoch()) return after;
  const Recovery& recovery = link->recovery->terms;
  if (known != governors_hash(recovery.governors) && !vouches_for_banks(*set, recovery))
    return after;
  if (!check_endorsed(set->ledger(), *link)) return after;
  const SharedSet other = followed(set->as_of(0), updates);
  const Recovery* taken = other->recovery_after(set->epoch());
  return taken != nullptr && *taken == recovery ? other : after;
}

std::vector<SignedUpdate> updates_in(const Fields& fields, uint64_t first) {
  std::vector<SignedUpdate> updates;
  for (uint64_t number = first; const Bytes* bytes = fields.find(key_of_update(number));) {
    auto update = decode<SignedUpdate>(*bytes);
    if (!update || version_after(*update) <= number) break;
    number = version_after(*update);
    updates.push_back(std::move(*update));
  }
  return updates;
}

SharedSet advanced(const SharedSet& set, const Fields& fields) {
  if (epoch_start_of(fields).epoch > set->epoch()) {
    return advanced(set, updates_in(fields, 0), governors_hash(fields));
  }
  return followed(set, updates_in(fields, set->version()));
}

Result<> check_next_update(const ValidatorSet& set, const Fields& fields) {
  const Bytes* next = fields.find(key_of_update(set.version()));
  if (next == nullptr || decode<SignedUpdate>(*next)) return {};
  return fail(kLaterUpdate);
}

Bytes encode_updates(std::span<const SignedUpdate> updates) {
  const bool has_recovery =
      std::ranges::any_of(updates, [](const auto& one) { return one.recovery.has_value(); });
  return encode_versioned(has_recovery ? kVersionWithRecovery : kUpdatesVersion,
                          std::vector(updates.begin(), updates.end()));
}

Result<std::vector<SignedUpdate>> decode_updates(ByteView bytes) {
  const bool has_recovery = !bytes.empty() && bytes[0] == kVersionWithRecovery;
  auto updates = decode_versioned<std::vector<SignedUpdate>>(
      has_recovery ? kVersionWithRecovery : kUpdatesVersion, bytes);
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

Result<> check_successors(const Charter& charter, const ValidatorSet& set,
                          const SetUpdate& update) {
  for (const ValidatorIds& ids : {update.voters, update.members}) {
    const ValidatorIds staying(ids.begin(), std::ranges::lower_bound(ids, set.ever().size()));
    PLEDGER_TRY(WantedValidators(charter, set.ever(), staying, set.most_voters())
                    .check_with(update.admitted));
  }
  return {};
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
