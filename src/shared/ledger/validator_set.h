// Who the validators are now. The set starts as the charter's, and each update is signed by a
// majority of the voters before it. So anyone who has the charter can check the whole list of
// updates, whoever brings it, also when every founder is gone.
//
// The governors' change takes up to three updates: one admits the joiners, one names the new voters
// once they are ready, and one drops the leavers once consensus no longer needs them.
//
// A recovery is an update that the banks sign in place of the voters: see recovery.h.
#pragma once

#include <memory>

#include "base/codec.h"
#include "ledger/recovery.h"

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
  std::optional<EndorsedRecovery> recovery;  // Only without signatures.
};

// A release that knows no recovery reads every other update, and stops at that one.
template <class Sink>
void encode_custom(Sink& sink, const SignedUpdate& link) {
  encode_to(sink, link.update);
  encode_to(sink, link.signatures);
  if (link.signatures.empty()) encode_to(sink, link.recovery);
}
bool read_custom(Decoder& decoder, SignedUpdate& link);

uint64_t version_after(const SignedUpdate& link);

using UpdateHash = Digest<struct UpdateHashTag>;
UpdateHash hash_of(const LedgerId& ledger, const SetUpdate& update);  // What voters sign.
// What banks sign.
UpdateHash hash_of(const LedgerId& ledger, const SetUpdate& update, const Recovery& recovery);

enum class Phase : uint8_t { joining, voting, leaving, removed };

class ValidatorSet;
using SharedSet = std::shared_ptr<const ValidatorSet>;

class ValidatorSet {
 public:
  static SharedSet of_founders(const Charter& charter);

  // Fails, changing nothing, unless it is the next update and a majority of the voters signed it,
  // or for a recovery, a majority of the banks that the voters vouch for.
  Result<> apply(const SignedUpdate& signed_update);
  // The same for a recovery that the banks have yet to sign.
  Result<> check_draft(const SetUpdate& update, const Recovery& recovery) const;
  // This set without the updates that came after that version.
  SharedSet as_of(uint64_t version) const;

  const LedgerId& ledger() const { return ledger_; }
  // Of two sets, the one with the higher version counts. It is not a count of updates.
  uint64_t version() const { return updates_.empty() ? 0 : version_after(updates_.back()); }
  Epoch epoch() const { return epoch_of(version()); }
  // What a reader at that version lacks. One in an earlier epoch gets them all, since it may hold
  // updates that a recovery has left out.
  std::span<const SignedUpdate> updates_from(uint64_t version) const;
  // The recovery that ended that epoch, and so says how much of it was kept. Null if none has.
  const Recovery* recovery_after(Epoch epoch) const;
  const SignedUpdate* last_recovery() const;  // Null in epoch 0.
  RosterHash roster() const;

  size_t founders() const { return founders_; }
  const std::vector<Joiner>& ever() const { return ever_; }  // By id. Founders have no addresses.
  const ValidatorIds& members() const { return members_; }
  const ValidatorIds& voters() const { return voters_; }
  Phase phase_of(size_t id) const { return id < phases_.size() ? phases_[id] : Phase::removed; }
  bool is_member(size_t id) const { return phase_of(id) != Phase::removed; }
  std::optional<ValidatorId> find(const crypto::SignerKey& signer) const;
  size_t most_voters() const { return most_voters_; }      // That it has ever had at once.
  size_t fewest_voters() const { return fewest_voters_; }  // In this epoch.

 private:
  void found(const LedgerId& ledger, std::vector<Joiner> founders);
  Result<> check_shape(const SetUpdate& update) const;
  Result<> check_signed(const SignedUpdate& signed_update) const;
  void take(const SignedUpdate& signed_update);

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
//
// A recovery wins over the updates that `set` has beyond it. If those have changed the voters, its
// certificate is from keys that may have leaked. It is then taken only if its banks are `known`,
// which are those of the reader's own newest certified seal.
SharedSet advanced(const SharedSet& set, std::span<const SignedUpdate> updates,
                   const std::optional<GovernorsHash>& known = {});
// The fields must be of a certified seal, or of the reader's own replay.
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

// Whether the validators that a recovery names could have been ordered by an ordinary act.
Result<> check_successors(const Charter& charter, const ValidatorSet& set, const SetUpdate& update);

// The update that would bring `set` a step nearer to `wanted`, if there is one to make now.
std::optional<SetUpdate> next_update(const ValidatorSet& set, const WantedValidators& wanted,
                                     const Voters& voters);

}  // namespace pledger::ledger
