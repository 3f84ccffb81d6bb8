// The summaries that a light wallet has read since the applier's waypoint. One is *settled*, and
// goes to the applier, once a certificate covers it and every hit up to there has its row.
//
// A restart must not show how far that has come. So waypoints follow the summaries as they are
// read, and each saves all that leads to it from the applier's.
#pragma once

#include <deque>

#include "wallet/sync/applier.h"
#include "wallet/sync/hint_search.h"

namespace pledger::wallet {

class Unsettled {
 public:
  // `epoch` is the validators'. What was saved in another one may have been left out by a recovery.
  Unsettled(Store& store, Applier& applier, ledger::Epoch epoch)
      : store_(store), applier_(applier), epoch_(epoch) {}

  // Rewinds the applier, and takes up what was saved. Returns the seal to read on from.
  Result<SharedSeal> load();

  // Fails if a certificate contradicts the applier's cursor.
  Result<> add(HintSearch::Searched searched, bool is_certified);
  void drop_uncertified();
  // The hit's row, once for each sender that it names. So there is none if it matched by chance.
  // Its siblings must have been checked, at least as far as the hit's cover.
  void fill(ledger::Position position, std::vector<FoundRow> rows);

  // Gives the applier what it can, and saves any new waypoint. Returns whether more waits only for
  // the disk.
  Result<bool> settle();

  const std::map<ledger::Position, Hit>& waiting() const { return waiting_; }
  // Null unless a hit waits there.
  const ledger::Cover* cover_of_hit(ledger::Position position) const;
  // Whether all that a proof must know of the seals up to the applier's tip is known without them.
  bool may_name_tip() const;
  std::optional<CutsByBank> unread_cuts() const { return unread_.unread_cuts(); }

 private:
  struct Saved {
    ledger::Epoch epoch = 0;
    ledger::SealNumber after = 0;
    Leap leap;
    std::vector<Hit> hits;
    bool is_certified = false;
    bool is_waypoint = false;
  };
  struct Step {
    Saved saved;
    SharedSeal view;  // Null in a long queue, since it is far larger than the rest.
    std::map<ledger::Position, Cue> cues{};  // Until it is certified.
  };

  Result<> push(Step step);
  Result<> vouch_for(Step& step);
  void look_ahead(Step& step);
  const Step& step_with(ledger::Position position) const;
  Result<> take(const Step& step);
  void forget_taken();
  void save_waypoint();

  Store& store_;
  Applier& applier_;
  const ledger::Epoch epoch_;
  std::deque<Step> steps_;
  // How many of the first steps are so.
  size_t taken_ = 0;
  size_t certified_ = 0;
  size_t saved_ = 0;
  SharedSeal last_;
  SharedSeal last_certified_;
  ledger::SealHeader waypoint_;  // The newest.
  bool is_waypoint_saved_ = true;
  std::map<ledger::Position, Hit> waiting_;
  std::multimap<ledger::Position, FoundRow> found_;
  UnreadRows unread_;
  // Of the steps that have not been taken: their own hits, and those with an act about the member
  // or a bank.
  std::set<ledger::Position> own_;
  std::set<ledger::SealNumber> with_acts_;
};

}  // namespace pledger::wallet
