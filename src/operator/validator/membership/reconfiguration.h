#pragma once

#include "validator/commit/ordering.h"

namespace pledger::validator {

// Carries out the governors' changes of the validators. Every member signs the next update of the
// set, and says how ready it is. The leader has a seal record an update once a majority of the
// voters have signed it, and has consensus change to the voters that the last update names.
class Reconfiguration {
 public:
  struct Conditions {
    std::function<bool()> is_current;  // Trusted, in a quorum and not behind.
    std::function<bool()> holds_all_shards;
    std::function<bool()> has_replayed_all_seals;  // It leads, and no seal is still in its log.
    // The old voters are needed until the new ones have certified a seal.
    std::function<bool()> awaits_handover;
    std::function<bool()> has_disk_space;
    std::function<order::NodeIds(ValidatorId)> unlinked_at;  // See order::LinkWatch.
  };

  Reconfiguration(Context& context, Ordering& ordering, const Head& head, Conditions conditions,
                  Task update_due);

  void receive(ValidatorId from, const ChangeReport& report);
  void tick();

  // On the leader: what the next seal should record.
  std::optional<ledger::SignedUpdate> due_update() const;
  bool is_call_off_due() const;
  // What a change is waiting for, in words. Only the leader knows more than that there is one.
  std::optional<std::string> obstacle() const;

 private:
  struct Heard {
    ChangeReport report;
    Instant at;
  };

  void follow_head();
  const order::NodeIds& next_voters() const;
  bool is_unfit_joiner() const;
  void report();
  std::optional<std::string> objection_to_joiner(ValidatorId id,
                                                 const order::NodeIds& voters) const;
  void change_voters_if_due();
  const ChangeReport* current_report(ValidatorId id) const;
  std::optional<std::string> objection_to(const order::NodeIds& voters) const;

  Context& context_;
  Ordering& ordering_;
  const Head& head_;
  Conditions conditions_;
  Task update_due_;
  SharedSealedSet sealed_;
  std::optional<ledger::UpdateHash> next_hash_;
  std::optional<crypto::Signature> own_signature_;
  std::map<ValidatorId, crypto::Signature> signatures_;  // Of the next update, by voters.
  std::map<ValidatorId, Heard> heard_;
  Instant report_at_;
};

}  // namespace pledger::validator
