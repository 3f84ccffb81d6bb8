// Takes the calls of this member's clerks to the leader, which may be this member, and brings the
// answers back.
#pragma once

#include "group/server/parcels.h"
#include "service/api/call.h"

namespace pledger::group {

struct Leader {
  NodeId member = 0;
  order::Term term = 0;
  bool operator==(const Leader&) const = default;
};

// A call waits out an election. One that was with a leader when it fell is made again if that is
// safe, and again while the next leader is not ready for it. If it is not safe, or the next leader
// refuses it, it gets `no_answer`, since it may have taken effect. A stream breaks off. The leader
// is told what the client has taken, and writes no faster. Used from one loop.
class Forwarder {
 public:
  // None of these may call back.
  using FindLeader = std::function<std::optional<Leader>()>;  // One that can be reached.
  using ExpectsLeader = std::function<bool()>;                // See Replica::expects_leader.
  using Send = std::function<void(NodeId, Parcel)>;

  Forwarder(Loop& loop, FindLeader find_leader, ExpectsLeader expects_leader, Send send);

  // Calls with the same `share`, unless it is empty, may take only a part of what it can hold.
  void take(net::HttpRequest request, bool may_repeat, std::unique_ptr<service::Channel> channel,
            const std::string& share = "");
  void receive(NodeId from, Parcel parcel);
  void on_new_leader();
  void connection_closed(NodeId peer);

 private:
  struct Call {
    Request request;
    net::SharedBytes body;
    std::unique_ptr<service::Channel> channel;
    bool may_repeat = false;
    std::shared_ptr<void> room;  // In its share.
    bool may_have_acted = false;
    std::optional<Leader> sent_to;
    std::optional<Instant> declined_at;  // By that one, which no longer leads.
    std::optional<Instant> put_off_since;
    Instant not_before = Instant::min();
    unsigned tries = 0;
    bool is_streaming = false;
    std::deque<std::weak_ptr<const Bytes>> untaken{};  // The last chunk of each StreamData.
  };
  struct Share {
    size_t calls = 0;
    size_t bytes = 0;
  };
  using Calls = std::map<CallId, Call>;

  Result<std::shared_ptr<void>> take_room(const std::string& share, size_t bytes);
  static void give_up(const Call& call);
  void wait(Call call);
  void put_off(Call call);
  void send_waiting();
  void drop_abandoned();
  Call remove(CallId id);
  void lose(CallId id);
  void lose_if(const std::function<bool(const Leader&)>& is_lost);
  void on_stream_data(Call& call, std::vector<net::SharedBytes> chunks);
  void report_taken();

  Loop& loop_;
  FindLeader find_leader_;
  ExpectsLeader expects_leader_;
  Send send_;
  CallId next_id_;
  size_t held_bytes_ = 0;
  std::map<std::string, Share> shares_;
  std::deque<Call> waiting_;  // After those, which each call changes as it goes.
  Calls sent_;
  Alarm alarm_;
  Alarm sweep_;
  Alarm pacing_;
};

}  // namespace pledger::group
