// The file that goes from the drafter to the banks, and with their signatures to the validators.
#pragma once

#include "ledger/validator_set.h"
#include "order/types.h"
#include "proof/proof.h"
#include "validator/history/history_messages.h"

namespace pledger::validator {

using EntryHash = Digest<struct EntryHashTag>;
EntryHash hash_of_entry(order::Index index, const order::Entry& entry);
// Stands for an entry that one witness showed, and that the act does not keep.
EntryHash dropped_at(ledger::ValidatorId witness, const EntryHash& entry);

// What the drafter found, from which follows what may be lost. Only the drafter vouches for it,
// and by signing it the banks accept those losses and no others.
struct Findings {
  uint16_t voters = 0;
  uint16_t logs = 0;              // Of those voters that answered and are not blank.
  uint16_t other_logs = 0;        // That have entries or seals which are not kept.
  ledger::SealNumber unkept = 0;  // The newest certified seal that was shown and is not kept, or 0.
  bool met_bad_proof = false;     // Nothing is kept from there on.
  order::Point newest_entry;      // That closed the drafter's last seal before any replay.
  ledger::ValidatorIds distrusted;     // Nothing that they say counts.
  std::vector<std::string> addresses;  // At which it asked the founders, by id.
  ledger::SealNumber undecodable = 0;  // The newest seal with too few shards left, or 0.
  std::vector<std::string> lapsed;     // The validators whose ordered removal or addition it ends.
  // The validator whose log is kept, though as many other operators hold requests that it drops.
  std::optional<std::string> disputed;
  // The entries with requests after `newest_entry`, in any log that it was given. Those that the
  // act does not keep are listed by `dropped_at`. In rising order.
  std::vector<EntryHash> later_requests;
  // The voters that have the ledger's state or can get it from the history that is left.
  uint16_t vouchers = 0;
  // The newest seal that cannot be had from the shards and seals which were read, or 0.
  ledger::SealNumber out_of_reach = 0;
  OnlyWhole only_whole;  // At the drafter.

  bool could_all_miss_a_commit() const { return logs <= (voters - 1) / 2; }
  // Whether it takes only one witness that lies, or whose disk is old, to hide a commit.
  bool could_one_hide_a_commit() const { return logs <= (voters - 1) / 2 + 1; }
  bool has_no_log() const { return voters > 0 && logs == 0; }
  bool is_loss_certain() const { return unkept != 0 || met_bad_proof; }
  bool loses_anything() const {
    return is_loss_certain() || has_no_log() || undecodable != 0 || disputed;
  }
};

struct RecoveryAct {
  std::vector<ledger::SignedUpdate> updates;  // From the founding. The last is the recovery.
  // The seals after its certificate, up to the one that it keeps. Nobody's word counts for these.
  std::vector<ledger::SealFiles> tail;
  Findings findings;
  // The link is all that the ledger records, so each bank that endorses it also signs `hash`.
  std::vector<crypto::Signature> signatures;

  // Of the link and the findings. It is what the banks compare.
  ledger::UpdateHash hash(const ledger::LedgerId& ledger) const;
  // The findings that the banks have signed. An act of release 0.5 or earlier accepts no loss.
  Findings declared() const;
  const ledger::SignedUpdate& link() const { return updates.back(); }
  const ledger::Recovery& terms() const { return link().recovery.value().terms; }
  // Its voters are the smallest set of their epoch, and so limit its growth as founders do.
  size_t growth_limit() const;
};

Bytes encode_recovery_act(const RecoveryAct& act);
Result<RecoveryAct> decode_recovery_act(ByteView bytes);

// All that can be checked without the ledger or the banks' signatures: the chain of validators,
// the certificate, and every hash and proof of the tail. It gives the validators before the act.
Result<ledger::SharedSet> check_draft(const ledger::Charter& charter, const RecoveryAct& act,
                                      const proof::Verifier& verifier);
// The same with the signatures. It gives the validators after the act.
Result<ledger::SharedSet> check_enacted(const ledger::Charter& charter, const RecoveryAct& act,
                                        const proof::Verifier& verifier);

bool are_proofs_sound(const ledger::LedgerId& ledger, const std::vector<ledger::Record>& records,
                      const proof::Verifier& verifier);

// For those who sign it: what it keeps, what may be lost, and who the validators will be.
std::string describe(const RecoveryAct& act, const ledger::ValidatorSet& before);

}  // namespace pledger::validator
