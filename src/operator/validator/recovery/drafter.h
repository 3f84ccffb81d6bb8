// The steps of draft_recovery.
#pragma once

#include "validator/recovery/draft.h"
#include "validator/recovery/longest_chain.h"
#include "validator/storage.h"

namespace pledger::validator {

class Drafter {
 public:
  Drafter(store::FileSystem& disk, Setup setup, const proof::Verifier& verifier,
          const Inquiry& inquiry)
      : disk_(disk), setup_(std::move(setup)), verifier_(verifier), inquiry_(inquiry) {}

  Result<RecoveryAct> draft();

 private:
  const ledger::ValidatorSet& known() const { return *setup_.validators; }
  ledger::Ledger& ledger() const { return storage_.ledger->ledger(); }
  store::Archive& archive() const { return storage_.ledger->archive(); }
  const std::string& name_of(ValidatorId id) const { return known().ever()[id].info.name; }
  bool is_named(const std::vector<std::string>& names, ValidatorId id) const {
    return std::ranges::count(names, name_of(id)) > 0;
  }
  const chain::Sources& archives() const { return setup_.policy.history.archives; }
  bool is_left_out(const chain::Source& source) const {
    return std::ranges::count(inquiry_.without, source.name()) > 0;
  }

  // In draft.cpp, it opens the disk, and hears the witnesses and their certificates.
  Result<> open();
  void learn_from_archives();
  Result<> open_in_own_epoch();
  Result<> pass_over_stale_act();
  Result<> check_names() const;
  Result<Testimonies> ask(ledger::ValidatorIds witnesses, order::Index sealed) const;
  Result<> hear_witnesses();
  Result<> consider_shown(const ledger::Certificate& one, const std::string& shower);
  // Says whether it counts.
  bool consider(const ledger::Certificate& one, std::optional<ValidatorId> witness);
  bool is_kept(const ledger::Certificate& certificate) const;
  Result<ledger::Certificate> newest_kept() const;

  // In drafter_chain.cpp, it takes the longest certified chain, and sets aside its own seals that
  // are no part of it.
  Result<std::vector<Offer>> hear_archives_and_relays();
  Result<> add_validators_offers(std::vector<Offer>& offers) const;
  Result<> take_longest_chain();
  Result<> note_what_archives_have_lost();
  Result<> take_chain_to(const ledger::SealVote& newest, const chain::Sources& sources);
  Result<> set_aside_after(ledger::SealNumber last);
  Result<std::vector<ledger::Record>> records_in(ledger::SealNumber number) const;
  Result<> drop_own_bad_seals();

  // In drafter_log.cpp, it replays the best log on top of those seals.
  void note_seen_requests(const Testimonies& logs);
  Result<bool> replay(ValidatorId holder, const Testimony& log);
  Result<> replay_best_log();
  bool has_met_fork() const;
  bool have_others_gone_on() const;
  Result<> keep_only_committed(ValidatorId holder, Testimony log, order::Index sealed);
  void count_logs(const Testimony* best, order::Point head);

  // In drafter_act.cpp, it writes the act, with the new validators and what is lost.
  Result<std::vector<crypto::SignerKey>> governors_before(
      std::span<const ledger::SealFiles> tail) const;
  bool stays(ValidatorId id) const;
  Result<> check_keeps_drafter(const ledger::SetUpdate& update,
                               const ledger::ValidatorSet& before) const;
  ledger::SetUpdate successors_of(const ledger::ValidatorSet& set) const;
  std::vector<std::string> lapsed_by(const ledger::SetUpdate& update,
                                     const ledger::ValidatorSet& before) const;
  ledger::SealNumber reached_by(ValidatorId id) const;
  ShardsRead read_shards(ShardsToRead wanted) const;
  HistoryCount count_history_under(const ledger::SetUpdate& update,
                                   ledger::SealNumber certified) const;
  uint16_t count_vouchers(ledger::SealNumber out_of_reach) const;
  Result<RecoveryAct> write_act();
  ledger::SharedSet last_that_vouches(const ledger::Certificate& certificate) const;

  store::FileSystem& disk_;
  Setup setup_;
  const proof::Verifier& verifier_;
  const Inquiry& inquiry_;
  Storage storage_;
  Testimonies testimonies_;
  std::vector<ledger::Certificate> certificates_;  // That hold. The newest is first.
  // Of seals that an act has left out, or from voters that this disk does not know.
  std::vector<ledger::Certificate> of_other_histories_;
  ledger::Epoch newest_epoch_ = 0;     // That it has heard of.
  std::set<EntryHash> kept_requests_;  // Of the log that was replayed.
  Findings findings_;
};

}  // namespace pledger::validator
