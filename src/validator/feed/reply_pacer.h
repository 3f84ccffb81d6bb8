#pragma once

#include <deque>

#include "net/http.h"
#include "validator/timing.h"

namespace pledger::validator {

using HttpRespond = Callback<net::HttpReply>;

// Every subscriber wants a seal at the same moment, and in bursts their replies would fill the
// machine's link and hold up votes. This sends them a little faster than they have lately been
// wanted, so that a large seal takes longer instead of more of the link. For one loop.
class ReplyPacer {
 public:
  // A subscriber may have to wait out two of these for one seal.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(330);

  explicit ReplyPacer(Loop& loop) : loop_(loop), alarm_(loop, [this] { send_due(); }) {}

  void send(net::HttpReply reply, HttpRespond respond);
  size_t waiting() const { return queue_.size(); }

 private:
  struct Queued {
    net::HttpReply reply;
    HttpRespond respond;
    size_t bytes = 0;
  };

  void note_demand(size_t bytes);
  void send_due();
  double bytes_per_s() const;

  Loop& loop_;
  std::deque<Queued> queue_;
  size_t queued_bytes_ = 0;
  // The most that have waited since none did.
  size_t crowd_ = 0;
  size_t crowd_bytes_ = 0;
  double wanted_bytes_per_s_ = 0;
  Instant wanted_at_;
  Instant next_;
  Alarm alarm_;
};

}  // namespace pledger::validator
