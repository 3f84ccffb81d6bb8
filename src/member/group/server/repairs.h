// Takes an operator's repair from this member's folder to the leader.
#pragma once

#include "group/folder/repair_file.h"
#include "group/server/forwarder.h"
#include "group/server/links.h"
#include "group/server/office.h"

namespace pledger::group {

// A repair travels as a forwarded call. It first has the group save an empty repair, since a real
// one that a leader could not commit would stay in its log, to be made after its command had
// failed. It tries again until the leader has saved the repair, or it has lapsed. Used from one
// loop.
class Repairs {
 public:
  Repairs(Loop& loop, RepairFile file, Forwarder& forwarder, Links& links);

 private:
  class Channel;

  void look();
  void send_waiting();
  // It runs `on_made`, or else looks again later.
  void send(const service::Repair& repair, Task on_made);
  void look_later();
  void complain(const Error& error);

  Loop& loop_;
  const RepairFile file_;
  Forwarder& forwarder_;
  Links& links_;
  std::string complaint_;
};

}  // namespace pledger::group
