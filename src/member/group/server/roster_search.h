// A member that was put back from an old image may know neither of the others' keys, and so cannot
// hear of them over a link. It asks at the addresses that it knows, and takes a roster that is
// encrypted under the group's key.
#pragma once

#include "group/server/links.h"
#include "net/http_client.h"

namespace pledger::group {

net::HttpReply roster_reply(const Roster& roster, const crypto::Key& key);

// It asks only while the member has no link at all. Used from `loop`, which must be stopped before
// it is destroyed.
class RosterSearch {
 public:
  RosterSearch(net::EventLoop& loop, Links& links, NodeId self, const crypto::Key& key);

 private:
  void ask_later();
  void ask();
  void on_response(const Result<net::HttpResponse>& response);

  net::EventLoop& loop_;
  Links& links_;
  const NodeId self_;
  const crypto::Key key_;
  const net::Tls tls_;
  std::vector<std::unique_ptr<net::HttpClient>> clients_;
};

}  // namespace pledger::group
