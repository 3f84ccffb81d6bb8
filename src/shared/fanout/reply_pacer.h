#pragma once

#include <array>
#include <deque>

#include "base/alarm.h"
#include "fanout/reader.h"
#include "fanout/readers_behind.h"

namespace pledger::fanout {

// Every reader wants a seal at the same moment, and in bursts their replies would fill the
// machine's link and hold up calls or votes. This spaces them out. The newest seals' scan files go
// first, since every wallet waits for those. Then come their detail files, and older seals get the
// time that is left. For one loop.
class ReplyPacer {
 public:
  struct Options {
    // If the link's rate is not known, it sends `headroom` times as fast as the newest seals have
    // lately been wanted. A large seal then takes longer, and not more of the link. Older seals
    // count too, or readers that fell behind would get less than they need to keep up. But they
    // never raise the rate above the most that the newest have needed, or would need now if every
    // reader were level.
    std::optional<double> link_bytes_per_s;
    double least_bytes_per_s = 20e6;
    double headroom = 1.1;
    unsigned busy_status = 503;  // For replies that would wait too long.
  };
  enum class Age : uint8_t { newest, newest_details, older };

  // How long a crowd takes at most, unless the link's rate is known to be too low for that.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(330);

  ReplyPacer(Loop& loop, const Options& options)
      : loop_(loop), options_(options), alarm_(loop, [this] { send_due(); }) {}

  bool has_room_for(Age age) const;
  void send(Age age, net::HttpReply reply, Reader reader);
  // Sends it if there is room, and otherwise the busy reply.
  void offer(Age age, net::HttpReply reply, Reader reader);
  net::HttpReply busy_reply() const;

  ReadersBehind& readers_behind() { return behind_; }

  size_t waiting() const { return waiting_through(Age::older).replies; }
  // Of all replies that were offered, whether or not there was room.
  uint64_t bytes_wanted(Age age) const { return queue(age).bytes_wanted; }
  uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Queued {
    net::HttpReply reply;
    Reader reader;
    size_t bytes = 0;
    Instant since;
  };
  struct Queue {
    std::deque<Queued> replies;
    size_t bytes = 0;
    uint64_t bytes_wanted = 0;

    Queued pop();
  };
  struct Waiting {
    size_t replies = 0;
    size_t bytes = 0;
  };

  Queue& queue(Age age) { return queues_[static_cast<size_t>(age)]; }
  const Queue& queue(Age age) const { return queues_[static_cast<size_t>(age)]; }
  // Those of this age, and all that go before them.
  Waiting waiting_through(Age age) const;
  void note_demand(size_t bytes);
  double older_bytes_per_s() const;
  void send_due();
  double bytes_per_s() const;

  Loop& loop_;
  const Options options_;
  std::array<Queue, 3> queues_;  // By age.
  // The most of the newest that have waited since none did.
  size_t crowd_ = 0;
  size_t crowd_bytes_ = 0;
  double wanted_bytes_per_s_ = 0;
  double largest_bytes_ = 0;  // Of one reply, lately.
  Instant wanted_at_;
  double most_wanted_bytes_per_s_ = 0;
  double older_bytes_per_s_ = 0;  // As of `older_wanted_at_`.
  Instant older_wanted_at_;
  ReadersBehind behind_;
  Instant next_;
  uint64_t bytes_sent_ = 0;
  Alarm alarm_;
};

}  // namespace pledger::fanout
