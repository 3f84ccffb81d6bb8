// When to campaign, whom to vote for, and whether this node has won.
//
// Candidates take turns, counted from the last leader, and a voter that grants a pre-vote puts off
// its own. Only a node that has just lost its leader, or whose probe a quorum answered, may ask
// that of others: else one that can send but not receive would keep them waiting for ever.
#pragma once

#include <map>

#include "order/local.h"

namespace pledger::order {

struct Supporter {
  Sender voter;
  Point last;
  Signature signature;
};
using Supporters = std::map<NodeId, Supporter>;

struct Victory {
  Supporters supporters;
  bool was_appointed = false;
};

class Election {
 public:
  Election(Local& local, Instant now);

  bool is_campaigning() const { return stage_.has_value(); }
  Instant wake_at() const { return campaign_at_; }

  void leader_heard(NodeId leader, Instant now);
  void leader_disconnected(Instant now);
  void other_disconnected(NodeId peer, Instant now);
  void appoint(const Signature& appointment, Instant now);
  void term_raised(Instant now);
  void withdraw(Instant now);

  void on_request_vote(const Sender& from, const RequestVote& request, Instant now);
  void on_vote_reply(const Sender& from, const VoteReply& reply);
  std::optional<RequestVote> request() const;  // That it is waiting to have answered.

  std::optional<Victory> advance(Instant now);

 private:
  struct Candidacy {
    Sender from;
    RequestVote request;
    Instant at;
  };

  bool may_campaign(Instant now) const;
  NodeId turn() const;
  NodeId rank() const;  // The turn that it claims among candidates.
  Duration patience() const;
  void wait(Duration span, Instant now);
  void accept(NodeId leader, Instant now);
  void begin(Stage stage, Instant now);
  Mandate mandate() const;
  void reply(const Sender& to, Stage stage, bool granted);
  bool is_appointed(const Sender& from, const RequestVote& request) const;
  bool has_quorum();
  bool waits_for_disk(Instant now) const;
  bool would_support(const Sender& from, const RequestVote& request, Instant now) const;
  void give_way(const Candidacy& candidacy);
  bool cast_vote(const Sender& from, const RequestVote& request, Instant now);

  Local& local_;
  NodeId last_leader_;
  Instant campaign_at_;
  Instant loyal_until_;  // To the last leader, or to the candidate that has this node's vote.
  Instant needed_until_ = Instant::min();  // A candidate with a shorter log has asked for its vote.
  Instant doubts_leader_until_ = Instant::min();
  Instant overdue_at_ = Instant::min();  // The last leader's next message is late from then on.
  Instant punctual_since_;               // None of its messages has been late since then.
  Stage first_stage_ = Stage::probe;
  unsigned leaderless_terms_ = 0;
  std::optional<Signature> appointment_;
  // The best candidate that this node is waiting for. A node waits only for a better candidate than
  // itself, so the waits cannot form a cycle.
  std::optional<Candidacy> favourite_;
  std::map<NodeId, Candidacy> refused_;  // Pre-votes of this term, for loyalty's sake.

  std::optional<Stage> stage_;
  Supporters supporters_;
  Supporters pre_voters_;
  std::optional<Sender> owed_reply_;  // Granted, and waiting for the vote to be synced.
};

}  // namespace pledger::order
