// Judges a run with a liar from the signatures on the network, the seals on the disks, and what
// callers were told. It counts majorities and follows hashes itself, and asks no validator.
#pragma once

#include "sim/lying/callers.h"
#include "validator/messages.h"

namespace pledger::sim {

class Oracle {
 public:
  Oracle(World& world, Validators& validators, const Callers& callers);

  void set_liar(ValidatorId id) { liar_ = id; }
  void allow_voters(const ValidatorIds& voters) { allowed_voters_.insert(voters); }
  void overhear(ValidatorId from, const validator::Message& message);
  // Often enough that no seal is coded and dropped unseen.
  void read_disks();
  // Often enough that no committed entry is sealed and dropped unseen.
  void read_logs();
  void learn(std::span<const ledger::SealFiles> seals);
  // Before an operator or a fault takes that disk's seals away.
  void excuse(ValidatorId id);
  bool is_excused(ValidatorId id) const { return excused_.contains(id); }

  void check();
  // Whether two sound validators have made different seals, or logged different entries as one.
  bool has_split() const;
  bool has_rivals() const;
  bool are_on_one_chain(const std::vector<ledger::SealHash>& hashes) const;
  // Whether any two majorities have shared a sound disk: none was wiped, and no set was odd.
  bool has_only_even_sound_sets() const;
  // Of the history that ends with this seal.
  void require_served_seals_in(const ledger::SealHash& head) const;
  void require_commits_in(const ledger::SealHash& head) const;

 private:
  struct Signed {
    ledger::SealVote vote;
    std::map<ValidatorId, Duration> since;
  };

  using Entries = std::map<std::pair<order::Index, order::Term>, order::Payload>;

  // Adds that validator's entries, and says whether `entries` had another in the place of one.
  bool add_log(ValidatorId id, order::Index through, Entries& entries) const;
  bool is_genuine(const ledger::SealVote& vote, const ledger::VoterSignature& one) const;
  void note(const ledger::SealVote& vote, const ledger::VoterSignature& signature);
  void note(ValidatorId from, const ledger::Certificate& certificate);
  void read_disk(ValidatorId id);
  bool do_logs_differ() const;
  // With those who had signed by then, and one more.
  bool has_majority(const Signed& one, std::optional<ValidatorId> with, Duration by) const;
  const ledger::Seal* find(const ledger::SealHash& hash) const;
  bool leads_to(const ledger::SealHash& earlier, ledger::SealHash later) const;
  bool is_one_chain(const std::function<bool(const Signed&)>& counts) const;
  std::optional<std::string> flaw_in(const ledger::Seal& seal) const;
  bool is_allowed(const ledger::FieldChange& change, const ledger::Seal& seal) const;
  void check_history_of(ledger::SealHash hash);

  World& world_;
  Validators& validators_;
  const Callers& callers_;
  std::optional<ValidatorId> liar_;
  std::set<ValidatorIds> allowed_voters_;
  std::map<ledger::Electorate, ValidatorIds> voters_;
  std::map<std::pair<ledger::SealNumber, Bytes>, Signed> votes_;
  std::map<Bytes, ledger::Certificate> passed_on_;
  std::map<ledger::SealHash, ledger::Seal> seals_;
  std::map<ValidatorId, std::map<ledger::SealNumber, ledger::SealHash>> held_;
  std::set<ledger::SealHash> checked_;
  std::set<ValidatorId> excused_;
  Entries committed_;
  std::map<ValidatorId, order::Index> read_through_;
  bool do_commits_differ_ = false;
  ledger::SealNumber coded_through_ = 0;
};

}  // namespace pledger::sim
