// A member's mutual-TLS links to the other two, and the roster that says who they are.
#pragma once

#include "group/folder/member_file.h"
#include "group/server/office.h"
#include "group/server/padded_link.h"
#include "group/server/parcels.h"
#include "group/server/reach.h"
#include "net/mesh.h"
#include "order/link_watch.h"
#include "service/clerks/repair.h"

namespace pledger::group {

// A newer roster, from the member file or from another member, is saved and takes effect at once.
// So a member is replaced with no restart of the others, which would stop the group.
// Used from `loop`, which must be stopped before it is destroyed.
class Links {
 public:
  struct Handlers {
    std::function<void(NodeId, Message)> on_message;
    std::function<void(NodeId, Parcel)> on_parcel;
    std::function<void(NodeId, ReachMessage)> on_reach;
    std::function<void(NodeId)> on_closed;
    std::function<void(NodeId)> on_receiving = [](NodeId) {};  // As in net::MeshHandlers.
    std::function<void(NodeId, const order::LinkReport&)> on_report = [](NodeId, const auto&) {};
  };

  Links(net::EventLoop& loop, MemberFile file, Member member, std::string listen_host,
        Handlers handlers, LinkOptions options = {});
  Result<> open();

  void send(NodeId to, Message message);
  void send(NodeId to, ReachMessage message) { send_frame(to, message); }
  void send(NodeId to, const order::LinkReport& report) { send_frame(to, report); }
  // A parcel to this member itself arrives in a later task.
  void send(NodeId to, Parcel parcel);
  bool can_reach(NodeId member) const;
  // To the farther member that answers, since any majority may need that one.
  Duration round_trip() const;
  // A leader sends far more than a follower, and so pads to more.
  void set_leads(bool leads);
  const Roster& roster() const { return member_.roster; }
  void adopt(const Roster& roster);  // Whatever is newer in it.

  // Word of a restore goes ahead of all else on each link. A group that was put back elects nobody
  // until all three have met, so its first leader has heard it.
  void spread(const service::Repair& restore);
  const std::vector<service::Repair>& restores() const { return restores_; }

  // A leader has made sure that the three disks are no old images. Members tell each other, and
  // keep it only in memory, so it holds for as long as any of them runs.
  void vouch();
  bool is_vouched_for() const { return is_vouched_for_; }

 private:
  struct Vouch {};
  struct Echo {
    int64_t sent_us = 0;  // By the clock of the member that asks.
    bool is_answer = false;
  };
  struct Cell {
    Bytes bytes;
  };
  using Frame = std::variant<Message, Slice, Roster, ReachMessage, service::Repair,
                             order::LinkReport, Vouch, Echo, Cell>;

  bool send_frame(NodeId to, const Frame& frame);
  bool has_room_for(NodeId to, const Slice& slice) const;
  void measure();
  void on_echo(NodeId from, const Echo& echo);
  void on_frame(NodeId from, ByteView bytes);
  void on_connected(NodeId peer);
  void greet(NodeId peer);
  void on_closed(NodeId peer);
  void watch_file();
  void reopen();

  net::EventLoop& loop_;
  const MemberFile file_;
  Member member_;
  const std::string listen_host_;
  Handlers handlers_;
  const LinkOptions options_;
  // These three are by member. The second is empty unless the links are padded.
  std::deque<ParcelLink> parcels_;
  std::deque<PaddedLink> padded_;
  std::array<std::deque<Duration>, kMembers> round_trips_;  // The last few.
  std::vector<service::Repair> restores_;
  std::unique_ptr<net::Mesh> mesh_;
  bool leads_ = false;
  bool is_vouched_for_ = false;
  bool is_outdated_ = false;  // The mesh still trusts a member that has been replaced.
};

}  // namespace pledger::group
