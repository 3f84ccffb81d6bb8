// Clerks' calls and their answers, as they pass between a member and its leader.
#pragma once

#include <deque>
#include <functional>

#include "base/alarm.h"
#include "group/types.h"
#include "net/http.h"

namespace pledger::group {

using CallId = uint64_t;  // Each start of a member counts up from a random one.

inline constexpr size_t kSmallParcelBytes = 16 << 10;  // Such a one goes ahead of larger ones.

struct Header {
  std::string name;
  std::string value;
};
std::vector<Header> to_wire(const net::Headers& headers);
net::Headers from_wire(std::vector<Header> headers);

// To the leader.
struct Request {
  order::Term term = 0;  // In which the sender took the receiver for the leader.
  std::string method;
  std::string target;
  std::vector<Header> headers;
  std::string client_host;
};
struct ClientGone {};
struct Taken {};  // The client's socket has taken one more StreamData.

// From the leader.
struct Reply {  // After StreamBegins it is empty, and says that the stream is whole.
  uint32_t status = 0;
  std::vector<Header> headers;
};
struct StreamBegins {
  std::vector<Header> headers;
};
struct StreamData {};
struct Ended {};     // The call will get no answer, or no more. It may have taken effect.
struct NotTaken {};  // The call has had no effect.

using Head =
    std::variant<Request, ClientGone, Reply, StreamBegins, StreamData, Ended, NotTaken, Taken>;

struct Parcel {
  CallId call = 0;
  Head head;
  std::vector<net::SharedBytes> body;
};

// Part of a parcel's body. The last part brings the head.
struct Slice {
  CallId call = 0;
  std::optional<Head> head;
  Bytes bytes;
};

// Carries parcels over the link to one member. A large one goes a slice at a time, in turn with
// other calls' and only while the link is nearly idle, so that it delays neither them nor
// consensus. Each call's parcels keep their order. Used from one loop.
class ParcelLink {
 public:
  // `send` returns false, and takes nothing, if the link has no room.
  ParcelLink(Loop& loop, std::function<bool(const Slice&)> send);

  void send(Parcel parcel);
  std::optional<Parcel> receive(Slice slice);
  // The connection has closed, so all that was under way is lost.
  void reset();

 private:
  struct Lane {
    std::deque<Parcel> parcels;
    size_t part = 0;  // How far the first one's body has been sent.
    size_t offset = 0;
  };

  void pump();
  bool send_slice(Lane& lane);

  Loop& loop_;
  std::function<bool(const Slice&)> send_;
  std::map<CallId, Lane> lanes_;
  std::deque<CallId> turns_;
  long small_ones_ = 0;  // So many at its front have passed the others, as they take no time.
  std::map<CallId, std::vector<net::SharedBytes>> arriving_;
  Alarm alarm_;
};

}  // namespace pledger::group
