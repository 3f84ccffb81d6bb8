#pragma once

#include <set>

#include "store/certificate_store.h"
#include "validator/commit/all_clear.h"
#include "validator/commit/replay.h"
#include "validator/commit/tally.h"

namespace pledger::validator {

// Signs this validator's seals once they are synced, and gets their certificates.
//
// Signatures go to the leader, which sends the certificate back. Checking one costs a signature
// check for half of the voters, so among many, a validator whose feed nobody reads gets only some.
// One that waits too long asks everyone and counts for itself, so no leader is needed or trusted.
class Certifier {
 public:
  struct Events {
    // With the seals that end at the certified one, as far back as they are new and in memory.
    std::function<void(const ledger::Certificate&, std::vector<SharedSealed>)> certified;
    Callback<Error> fault;
  };

  Certifier(Context& context, std::shared_ptr<store::CertificateStore> certificates, OwnChain own,
            const AllClear& all_clear, KnownLeader leader, Events events);

  ledger::SealNumber certified() const { return held_.number; }
  // Whether it has no certificate, or none for so long that the log should grow no further.
  bool is_stuck() const;
  // Whether the voters that its ledger names have yet to certify a seal.
  bool awaits_handover() const { return held_.electorate != own_.present_voters(); }

  void progressed(const Progress& progress);
  void synced(ledger::SealNumber through);
  void leader_changed();
  void set_has_readers(bool has_readers);
  void refuse_from(
      ledger::SealNumber first);  // To sign those seals, or to take their certificates.
  void receive(ValidatorId from, const SealSigned& signature);
  void receive(ValidatorId from, ledger::Certificate certificate);
  void receive(ValidatorId from, const CertificateWanted& wanted);
  void tick();

 private:
  size_t stride() const;
  bool wants_each() const { return has_readers_ || held_.number == 0 || awaits_handover(); }
  bool is_waiting() const { return held_.number < own_.head() || awaits_handover(); }
  std::optional<SealSigned> sign(ledger::SealNumber number) const;
  void sign_due();
  void ask(std::optional<ValidatorId> peer);
  void check_next();
  void checked(const Tally::Candidate& candidate, const std::vector<ValidatorId>& liars);
  void take_stored();
  void take(const ledger::Certificate& certificate);
  void announce(const ledger::Certificate& certificate);
  void wait_afresh();

  Context& context_;
  std::shared_ptr<store::CertificateStore> certificates_;
  OwnChain own_;
  const AllClear& all_clear_;
  KnownLeader leader_;
  Events events_;
  Tally tally_;
  // The disk's newest, until the ledger reaches it. A damaged seal can leave the ledger short of
  // it.
  std::optional<ledger::Certificate> stored_;
  ledger::SealVote held_;  // Of the newest certificate.
  ledger::SealNumber synced_;
  ledger::SealNumber refused_from_ = UINT64_MAX;
  ledger::SealVote signed_;  // The newest.
  std::deque<SharedSealed> unreleased_;
  size_t unreleased_bytes_ = 0;
  std::map<ValidatorId, bool> want_each_;
  // Their signatures are checked as they come, and their certificates are not looked at.
  std::set<ValidatorId> liars_;
  bool is_checking_ = false;
  bool has_readers_ = false;
  Instant waiting_since_;
  Instant ask_at_;
  size_t asks_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
