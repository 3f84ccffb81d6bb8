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
  // While this validator is behind, no vote or client waits for its link.
  void set_link_is_free(bool is_free) { link_is_free_ = is_free; }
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
  bool link_is_free_ = false;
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
