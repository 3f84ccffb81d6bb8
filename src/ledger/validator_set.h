// Who the validators are now. The set starts as the charter's, and each update is signed by a
// majority of the voters before it. So anyone who has the charter can check the whole list of
// updates, whoever brings it, also when every founder is gone.
//
// The governors' change takes up to three updates: one admits the joiners, one names the new voters
// once they are ready, and one drops the leavers once consensus no longer needs them.
#pragma once

#include <memory>

#include "ledger/validator_change.h"

namespace pledger::ledger {

// The validators write these two themselves, with no act.
inline constexpr const char* kSetUpdatesField = "set_updates";  // Items: numbers. SignedUpdate.
inline constexpr const char* kVotersField = "voters";           // Voters. Founders have none.

// The voters of the consensus log at one entry.
struct Voters {
  ValidatorIds present;
  ValidatorIds next;  // Empty unless a change is under way.
  bool operator==(const Voters&) const = default;
};

struct SetUpdate {
  uint64_t number = 0;           // From 0.
  std::vector<Joiner> admitted;  // They get the next ids.
  ValidatorIds members;          // Those who may connect and sign. It includes the voters.
  ValidatorIds voters;           // Those who take calls, and whom consensus has or will have.
};

struct UpdateSignature {
  ValidatorId signer = 0;
  crypto::Signature signature;
};

struct SignedUpdate {
  SetUpdate update;
  std::vector<UpdateSignature> signatures;
};

using UpdateHash = Digest<struct UpdateHashTag>;
UpdateHash hash_of(const LedgerId& ledger, const SetUpdate& update);  // What voters sign.

enum class Phase : uint8_t { joining, voting, leaving, removed };

class ValidatorSet;
using SharedSet = std::shared_ptr<const ValidatorSet>;

class ValidatorSet {
 public:
  static SharedSet of_founders(const Charter& charter);

  // Fails, changing nothing, unless it is the next update and a majority of the voters signed it.
  Result<> apply(const SignedUpdate& signed_update);

  const LedgerId& ledger() const { return ledger_; }
  uint64_t version() const { return updates_.size(); }
  std::span<const SignedUpdate> updates_from(uint64_t number) const;

  size_t founders() const { return founders_; }
  const std::vector<Joiner>& ever() const { return ever_; }  // By id. Founders have no addresses.
  const ValidatorIds& members() const { return members_; }
  const ValidatorIds& voters() const { return voters_; }
  Phase phase_of(size_t id) const { return id < phases_.size() ? phases_[id] : Phase::removed; }
  bool is_member(size_t id) const { return phase_of(id) != Phase::removed; }
  std::optional<ValidatorId> find(const crypto::SignerKey& signer) const;
  size_t most_voters() const { return most_voters_; }  // That it has ever had at once.
  size_t fewest_voters() const { return fewest_voters_; }  // In this epoch.

 private:
  Result<> check_shape(const SetUpdate& update) const;

  LedgerId ledger_;
  size_t founders_ = 0;
  std::vector<Joiner> ever_;
  std::vector<Phase> phases_;
  ValidatorIds members_;
  ValidatorIds voters_;
  size_t most_voters_ = 0;
  size_t fewest_voters_ = 0;
  std::vector<SignedUpdate> updates_;
};

// Those that the fields hold from this number on, unchecked.
std::vector<SignedUpdate> updates_in(const Fields& fields, uint64_t first);

// `set` with as many of the updates as follow it and hold. The same pointer if none does.
SharedSet advanced(const SharedSet& set, std::span<const SignedUpdate> updates);
SharedSet advanced(const SharedSet& set, const Fields& fields);

// Fails with kNeedsUpgrade if the fields hold the update that follows `set`, in a form that only a
// later release can read.
Result<> check_next_update(const ValidatorSet& set, const Fields& fields);

// As updates are served over HTTPS and kept in a file. A later release's fail with kNeedsUpgrade.
Bytes encode_updates(std::span<const SignedUpdate> updates);
Result<std::vector<SignedUpdate>> decode_updates(ByteView bytes);

Voters voters_of(const Fields& fields, size_t founders);
FieldChange change_of(const Voters& voters);
FieldChange change_of(const SignedUpdate& update);

// The update that would bring `set` a step nearer to `wanted`, if there is one to make now.
std::optional<SetUpdate> next_update(const ValidatorSet& set, const WantedValidators& wanted,
                                     const Voters& voters);

}  // namespace pledger::ledger
