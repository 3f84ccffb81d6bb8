// One real core, node 0, whose peers are played by the test, message by message.
#pragma once

#include "order/testing/cluster.h"

namespace pledger::order::testing {

struct Peer {
  NodeId id;
  Standing standing = Standing::trusted;
  Nonce nonce = 1;
};

inline Entry command_in(Term term, uint8_t body = 0) { return {term, Command{{body}}}; }

class Solo {
 public:
  static constexpr Nonce kNonce = 77;

  // Unless the disk names starts, each peer has rejoined under the nonce that a Peer has at first.
  explicit Solo(NodeId voters, Saved saved = {})
      : voter_sets{range(0, voters)},
        disk(with_starts(std::move(saved))),
        core(
            {.voters = voters}, disk, kNonce, keys,
            [this](ByteView command) { return !lacking.contains(command[0]); }, now) {}

  Roll roll() const { return with_starts({}).roll; }

  void hear_as_it_is(NodeId from, Message message) {
    core.receive(from, std::move(message), now);
    settle();
  }

  // With every signature that the message needs.
  void hear(const Peer& from, Term term, Body body, Nonce to_nonce = kNonce) {
    if (auto* reply = std::get_if<VoteReply>(&body)) {
      const Claim vote = VoteClaim{term, {0, core.nonce()}};
      reply->signature =
          signature_of(from.id, reply->stage == Stage::vote ? vote : PreVoteClaim{term + 1});
    }
    std::optional<Start> leader;
    if (std::holds_alternative<Append>(body)) leader = {from.id, from.nonce};
    hear_as_it_is(from.id, {term, from.nonce, from.standing, to_nonce, std::move(body),
                            mandate_of(voter_sets.back(), term, leader)});
  }

  // Acknowledges the newest Append that `from` was sent.
  void hear_ack(const Peer& from, Index matched) {
    hear(from, core.term(), Ack{.serial = last<Append>(from.id)->serial, .matched = matched});
  }

  void wait(Duration span) {
    now += span;
    settle();
  }

  // Takes a campaign as far as asking for votes.
  void win_pre_vote(const std::vector<Peer>& peers) {
    wait(1s);
    const Term term = core.term();
    for (const Stage stage : {Stage::probe, Stage::pre_vote}) {
      for (const Peer& peer : peers) hear(peer, term, VoteReply{stage, true});
    }
  }

  void win(const std::vector<Peer>& peers) {
    win_pre_vote(peers);
    for (const Peer& peer : peers)
      hear(peer, core.term(), VoteReply{Stage::vote, true, last_point()});
  }

  void sync(size_t count = SIZE_MAX) {
    for (; count > 0 && !unsynced.empty(); --count, unsynced.pop_front()) {
      apply(unsynced.front(), disk);
      core.synced(unsynced.front().sequence, now);
    }
    drain();
  }

  template <class Kind>
  std::optional<Kind> last(NodeId to) const {
    for (auto at = sent.rbegin(); at != sent.rend(); ++at) {
      const auto* body = std::get_if<Kind>(&at->message.body);
      if (at->to == to && body != nullptr) return *body;
    }
    return std::nullopt;
  }

  Status status() const { return core.status(now); }

  Instant now;
  std::vector<NodeIds> voter_sets;
  Keys keys{0, voter_sets};
  Saved disk;
  std::set<uint8_t> lacking;
  Core core;
  bool syncs_at_once = true;
  std::deque<Write> unsynced;
  std::vector<Outgoing> sent;
  std::optional<ConfirmedRead> confirmed;

 private:
  Saved with_starts(Saved saved) const {
    if (!saved.roll.starts.empty()) return saved;
    for (const NodeId id : voter_sets.front()) {
      if (id != 0) saved.roll.starts.push_back({id, Peer{}.nonce});
    }
    return saved;
  }

  Point last_point() const {
    if (disk.entries.empty()) return disk.base;
    return {disk.base.index + disk.entries.size(), disk.entries.back().term};
  }

  void drain() {
    Output output = core.drain(now);
    if (output.write) unsynced.push_back(*output.write);
    if (output.read) confirmed = output.read;
    sent.insert(sent.end(), output.messages.begin(), output.messages.end());
  }

  void settle() {
    drain();
    while (syncs_at_once && !unsynced.empty()) sync();
  }
};

}  // namespace pledger::order::testing
