#include "validator/recovery/recovery_act.h"

#include <fmt/format.h>

#include <atomic>

#include "base/parallel.h"
#include "crypto/hash.h"
#include "ledger/old_disks.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kRecoveryActVersion = 2;

struct ActOfVersion1 {
  std::vector<ledger::SignedUpdate> updates;
  std::vector<ledger::SealFiles> tail;
  uint16_t voters = 0;
  uint16_t logs = 0;
  uint16_t other_logs = 0;
  ledger::SealNumber unkept = 0;
  bool met_bad_proof = false;
};

Result<RecoveryAct> decode_any_version(ByteView bytes) {
  if (bytes.empty() || bytes[0] != 1)
    return decode_versioned<RecoveryAct>(kRecoveryActVersion, bytes);
  return decode_versioned<ActOfVersion1>(1, bytes).map([](ActOfVersion1 old) {
    return RecoveryAct{std::move(old.updates),
                       std::move(old.tail),
                       {old.voters, old.logs, old.other_logs, old.unkept, old.met_bad_proof}};
  });
}

Result<> check_tail(const ledger::LedgerId& ledger, const RecoveryAct& act,
                    const proof::Verifier& verifier) {
  const ledger::SealVote& certified = act.terms().certificate.seal;
  ledger::SealHash last = certified.hash;
  for (const ledger::SealFiles& files : act.tail) {
    const auto seal = ledger::read_seal(files);
    const auto records = seal.and_then(ledger::records_of);
    PLEDGER_TRY(records);
    if (std::exchange(last, hash_of(seal->header)) != seal->header.previous ||
        !are_proofs_sound(ledger, *records, verifier)) {
      return fail("bad_act", fmt::format("seal {} of the act is out of place, or has a false proof",
                                         seal->header.number));
    }
  }
  const ledger::KeptSeal& kept = act.terms().kept;
  if (last == kept.hash && certified.number + act.tail.size() == kept.number) return {};
  return fail("bad_act", "the act lacks seals that it says it keeps");
}

std::string names_of(const std::vector<ledger::Joiner>& ever, const ledger::ValidatorIds& ids,
                     const ledger::ValidatorIds& except = {}) {
  std::vector<std::string_view> names;
  for (const ledger::ValidatorId id : ids) {
    if (!std::ranges::binary_search(except, id)) names.push_back(ever[id].info.name);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string words_for_losses(const Findings& found) {
  std::string text;
  if (found.unkept != 0) {
    text += fmt::format(
        "CONFIRMED REQUESTS ARE LOST: seal {} has a certificate, and is not kept, nor is any that "
        "follows it.\n",
        found.unkept);
  }
  if (found.met_bad_proof) {
    text += "REQUESTS ARE LOST: a false proof was ordered, and nothing from there on is kept.\n";
  }
  if (found.undecodable != 0) {
    text += fmt::format(
        "HISTORY IS LOST: too few of these validators hold shards of the seals up to {}. No wallet "
        "can be restored from its seed, and one that has read a seal which is not kept cannot go "
        "on.\n",
        found.undecodable);
  }
  if (found.out_of_reach > found.undecodable) {
    text += fmt::format(
        "HISTORY MAY BE LOST: the seals up to {} can be had only with the disks of validators that "
        "are away or run an earlier release, and those could not be checked.\n",
        found.out_of_reach);
  }
  if (found.only_whole.first != 0) {
    text += fmt::format(
        "The seals from {} to {} have too few shards, and are whole at the drafter. Its disk must "
        "last until the others have made their shards again.\n",
        found.only_whole.first, found.only_whole.last);
  }
  if (!found.lapsed.empty()) {
    text += fmt::format(
        "AN ENACTED CHANGE OF VALIDATORS LAPSES: the banks must order the change again for {}.\n",
        fmt::join(found.lapsed, ", "));
  }
  if (found.disputed) {
    text += fmt::format(
        "REQUESTS MAY BE LOST: the log of {0} is kept, and drops requests that as many other "
        "operators hold. None of those was confirmed, unless it lies. If you distrust it, draft "
        "again with --without {0}.\n",
        *found.disputed);
  } else if (found.other_logs > 0) {
    text += fmt::format(
        "{} of the logs had entries that are not kept. Unless a leader lied, none of "
        "those was confirmed.\n",
        found.other_logs);
  }
  if (found.vouchers != 0 && found.vouchers < found.logs) {
    text += fmt::format(
        "Only {} of the disks can vouch for the nullifiers, since the others are too far behind.\n",
        found.vouchers);
  }
  if (found.has_no_log()) {
    return text +
           "CONFIRMED REQUESTS MAY BE LOST: no voter's log is left, so whatever was committed "
           "after "
           "the kept seal is lost.\n";
  }
  // So many could all have missed a commit.
  const int minority = (found.voters - 1) / 2;
  text += fmt::format("It was drafted from the logs of {} of the {} validators.", found.logs,
                      found.voters);
  if (found.could_all_miss_a_commit()) {
    return text + " Whatever only the others held is lost, even if it was confirmed.\n";
  }
  if (found.loses_anything() || !found.lapsed.empty()) return text + "\n";
  return text +
         fmt::format(
             " Nothing confirmed is lost, unless {} or more of those disks are old, or their "
             "operators lie.\n",
             found.logs - minority);
}

}  // namespace

EntryHash hash_of_entry(order::Index index, const order::Entry& entry) {
  return crypto::hash<EntryHash>("pledger.seen-entry", index, entry);
}

EntryHash dropped_at(ledger::ValidatorId witness, const EntryHash& entry) {
  return crypto::hash<EntryHash>("pledger.dropped-entry", witness, entry);
}

ledger::UpdateHash RecoveryAct::hash(const ledger::LedgerId& ledger) const {
  return crypto::hash<ledger::UpdateHash>("pledger.recovery-act",
                                          hash_of(ledger, link().update, terms()), findings);
}

Findings RecoveryAct::declared() const { return signatures.empty() ? Findings{} : findings; }

size_t RecoveryAct::growth_limit() const {
  return 2 * ledger::needed_for_cold_start(link().update.voters.size(), terms().old_disks);
}

Bytes encode_recovery_act(const RecoveryAct& act) {
  return encode_versioned(kRecoveryActVersion, act);
}

Result<RecoveryAct> decode_recovery_act(ByteView bytes) {
  auto act = decode_any_version(bytes);
  if (act && !act->updates.empty() && act->link().recovery) return act;
  return fail("bad_act", "this is not a whole recovery act of this release");
}

bool are_proofs_sound(const ledger::LedgerId& ledger, const std::vector<ledger::Record>& records,
                      const proof::Verifier& verifier) {
  std::atomic<bool> are_sound = true;
  for_each_index(records.size(), 0, [&](size_t at) {
    if (!verifier.verify_all(ledger, records[at])) are_sound = false;
  });
  return are_sound;
}

Result<ledger::SharedSet> check_draft(const ledger::Charter& charter, const RecoveryAct& act,
                                      const proof::Verifier& verifier) {
  const auto earlier = std::span(act.updates).first(act.updates.size() - 1);
  ledger::SharedSet before = advanced(ledger::ValidatorSet::of_founders(charter), earlier);
  if (before->roster() != act.terms().roster) {
    return fail("wrong_ledger", "this recovery act is for another ledger");
  }
  PLEDGER_TRY(before->check_draft(act.link().update, act.terms()));
  PLEDGER_TRY(ledger::check_successors(charter, *before, act.link().update));
  PLEDGER_TRY(check_tail(before->ledger(), act, verifier));
  return before;
}

Result<ledger::SharedSet> check_enacted(const ledger::Charter& charter, const RecoveryAct& act,
                                        const proof::Verifier& verifier) {
  const auto before = check_draft(charter, act, verifier);
  PLEDGER_TRY(before);
  auto after = std::make_shared<ledger::ValidatorSet>(**before);
  PLEDGER_TRY(after->apply(act.link()));
  const auto is_by = [hash = act.hash(after->ledger())](const ledger::Endorsement& bank,
                                                        const crypto::Signature& signature) {
    return crypto::is_signed_by(bank.governor, hash, signature);
  };
  if (act.signatures.empty() ||
      std::ranges::equal(act.link().recovery->endorsements, act.signatures, is_by)) {
    return after;
  }
  return fail("bad_act",
              "the act's account of what is lost is not the one that the banks signed; get the "
              "file from the drafter again");
}

std::string describe(const RecoveryAct& act, const ledger::ValidatorSet& before) {
  const ledger::Recovery& terms = act.terms();
  const ledger::SetUpdate& update = act.link().update;
  std::vector<ledger::Joiner> ever = before.ever();
  ever.insert(ever.end(), update.admitted.begin(), update.admitted.end());
  std::string text = fmt::format(
      "Epoch {} keeps the ledger up to seal {}, and gives out positions from {}.\n"
      "Seal {} has a certificate, and every proof after it holds.\n{}"
      "Its {} validators are {}.\nIts bound on old disks is {}.\n",
      terms.epoch, terms.kept.number, terms.first_position, terms.certificate.seal.number,
      words_for_losses(act.findings), update.voters.size(), names_of(ever, update.voters),
      terms.old_disks);
  if (const size_t limit = act.growth_limit(); update.members.size() > limit) {
    text += fmt::format(
        "THESE CANNOT ALL VOTE AGAIN: {}. A ledger that goes on with {} validators may grow only "
        "to "
        "{}, so none of them votes until the banks have removed {} of them.\n",
        names_of(ever, update.members, update.voters), update.voters.size(), limit,
        update.members.size() - limit);
  } else if (update.members != update.voters) {
    text += fmt::format("These vote again once they are all back: {}.\n",
                        names_of(ever, update.members, update.voters));
  }
  if (const std::string gone = names_of(ever, before.members(), update.members); !gone.empty()) {
    text += fmt::format("These are removed for good: {}.\n", gone);
  }
  return text;
}

}  // namespace pledger::validator
