#pragma once

#include <deque>

#include "net/http.h"
#include "validator/timing.h"

namespace pledger::validator {

using HttpRespond = Callback<net::HttpReply>;

// Every subscriber wants a seal at the same moment, and in one burst their replies would fill the
// machine's link and hold up votes. This spreads them over most of the time until the next seal,
// and has the kernel space the packets of each. For one loop.
class ReplyPacer {
 public:
  static constexpr Duration kLongestWait = std::chrono::milliseconds(230);

  explicit ReplyPacer(Loop& loop) : loop_(loop), alarm_(loop, [this] { send_due(); }) {}

  void send(net::HttpReply reply, HttpRespond respond);
  size_t waiting() const { return queue_.size(); }

 private:
  struct Queued {
    net::HttpReply reply;
    HttpRespond respond;
    size_t bytes = 0;
  };

  void send_due();
  uint32_t rate_of_one_reply() const;

  Loop& loop_;
  std::deque<Queued> queue_;
  size_t queued_bytes_ = 0;
  size_t bytes_in_longest_wait_ = 0;  // The rate: the most that has waited since nothing did.
  size_t crowd_ = 0;                  // The same, in replies.
  Instant next_;
  Alarm alarm_;
};

}  // namespace pledger::validator
