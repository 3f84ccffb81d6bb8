#pragma once

#include <map>

#include "validator/commit/replay.h"
#include "validator/repair/certified_hashes.h"
#include "validator/repair/seal_sources.h"

namespace pledger::validator {

// Fetches the seals that this validator lacks, several runs at a time from near peers, and has
// replay absorb those that are certified. All of its progress is in the archive, so it resumes
// after a restart.
class CatchUp {
 public:
  // What must be held before the log can be followed at all.
  struct History {
    order::Index log_base = 0;
    ledger::SealNumber archived = 0;  // Above the ledger's head if a seal is damaged.
    bool blank = false;
    StoredChain own;
  };

  // Where the seals go, in order.
  struct Sink {
    const Head& head;
    std::function<bool()> overloaded;
    Callback<FetchedSeal> absorb;
    Task learned_hashes = [] {};
  };

  CatchUp(Context& context, Sink sink, const History& history, KnownLeader leader);

  bool has_whole_history() const;
  bool is_behind() const;
  // Whether it may lack seals from before the log began. Only the disk's blank mark would show that
  // after a restart, so the validator must not be trusted yet.
  bool may_lack_filler() const { return history_.log_base == 0 && !has_whole_history(); }

  // A peer whose snapshot would be much less to fetch than the seals up to it. The replica ends for
  // that, so it is given only once a certificate shows that there is more to fetch.
  std::optional<ValidatorId> take_snapshot_offer();
  bool prefers_snapshot(const SealCopies& copies) const;
  bool is_empty_after_recovery() const;
  bool note_offer(ValidatorId from, const SealCopies& copies);  // Says whether it is one.

  // The leader's log now starts after this entry. That lapses unless it is repeated, or a
  // certificate bears it out.
  void want(order::Index index);
  void receive(ValidatorId from, SealCopies copies);
  void pass_over(ValidatorId peer);  // Its reply is of no use for now, so its requests end.
  void receive(ValidatorId from, const ChainCopy& copy) { hashes_.receive(from, copy.chain); }
  void receive(ValidatorId from, const CatchingUp& news);
  // Part of a reply has come, so the others may be queued behind it on this validator's link.
  void hearing();
  void progressed();
  void tick();

 private:
  struct Request {
    uint32_t count = 0;
    ValidatorId peer = 0;
    Instant give_up_at = Instant::max();  // Never, once the reply is being read.
    std::optional<Instant> sent_at;
  };

  void learn_from_reply(const SealCopies& copies);
  void advance();
  void absorb_arrived();
  void give_up_uncertified();
  void discard_arrived(std::optional<ValidatorId> source);
  std::optional<SealsWanted> next_gap() const;
  bool ask(SealsWanted wanted);
  void accept(ValidatorId from, ledger::SealNumber first, Result<std::vector<FetchedSeal>> seals);

  Context& context_;
  Sink sink_;
  History history_;
  KnownLeader leader_;
  CertifiedHashes hashes_;
  SealSources sources_{context_, sink_.head.seal};
  order::Index wanted_index_ = 0;
  Instant wanted_until_;
  std::optional<ledger::SealNumber> vouched_;  // A peer with the whole history had this many.
  ledger::SealNumber newest_known_ = 0;
  // By one peer's word, which counts only while certified seals keep coming. The next certificate
  // may need this validator to follow the log.
  ledger::SealNumber aim_ = 0;
  Instant gaining_until_;
  uint64_t lag_at_last_aim_ = UINT64_MAX;
  ledger::SealNumber next_ = 0;  // To pass to replay.
  std::map<ledger::SealNumber, Request> requests_;
  std::map<ledger::SealNumber, FetchedSeal> arrived_;
  size_t arrived_bytes_ = 0;
  Instant arrived_at_;
  uint32_t run_length_ = 1;
  // So that what it has asked for is soon through its link, where votes and certificates wait too.
  uint32_t longest_far_run_ = 1;
  Duration patience_;
  std::optional<Instant> awaited_until_;  // For the certificate of a snapshot that is offered.
  std::vector<Instant> shunned_until_;
  std::set<ValidatorId> asked_;  // Since they last answered.
  std::optional<ValidatorId> snapshot_offer_;
  std::optional<ValidatorId> supplier_;   // The peer that last gave some seals.
  std::optional<ValidatorId> next_peer_;  // For the next request, in place of a random one.
  // It would rebuild all of history where another would offer a snapshot. It is most likely the
  // leader, which a validator that has just started does not know.
  std::optional<ValidatorId> without_snapshot_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
