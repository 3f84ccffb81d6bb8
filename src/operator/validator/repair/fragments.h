// Long messages travel in paced fragments. Sent whole, one would fill the machine's link for long
// enough to hold up its votes and its clients.
#pragma once

#include <list>

#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

class FragmentSender {
 public:
  explicit FragmentSender(Context& context)
      : context_(context), alarm_(context.threads.loop, [this] { send_next(); }) {}

  void send(ValidatorId to, SharedBytes message);
  enum class Link : uint8_t {
    shared,  // With votes and clients.
    free,    // This validator is behind, so none waits for it. The receiver's link may be in use.
    // Nothing commits until a majority has what it sends, as after a recovery. Only the links'
    // queues set the pace.
    awaited,
  };
  void set_link(Link link) { link_ = link; }
  size_t waiting() const { return streams_.size(); }
  size_t waiting_for(ValidatorId peer) const;

 private:
  struct Stream {
    ValidatorId to = 0;
    SharedBytes message;
    uint64_t id = 0;
    size_t sent = 0;
  };

  void send_next();
  size_t send_fragment(Stream& stream) const;

  Context& context_;
  std::list<Stream> streams_;
  Link link_ = Link::shared;
  Instant next_;
  Alarm alarm_;
};

// Joins one message at a time from each peer. After a lost fragment, the message is lost.
class FragmentJoiner {
 public:
  explicit FragmentJoiner(Context& context) : context_(context), partial_(context.id_limit()) {}

  // Gives the message that this fragment completes. It is never another Fragment.
  std::optional<Message> add(ValidatorId from, const Fragment& fragment);

 private:
  struct Partial {
    uint64_t id = 0;
    Bytes bytes;
  };

  Context& context_;
  std::vector<Partial> partial_;
};

}  // namespace pledger::validator
