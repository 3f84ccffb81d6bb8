#pragma once

#include "service/api/authenticator.h"
#include "service/api/plugin.h"

namespace pledger::service {

// Server-sent events: each line of the history once, in order, with its sequence as the event's
// id. The history is the only buffer, so a client resumes from any id, even after a restart.
class Events {
 public:
  static constexpr size_t kMaxStreams = 256;

  Events(Loop& loop, wallet::Wallet& wallet, const Plugins& plugins, Authenticator& authenticator)
      : loop_(loop), wallet_(wallet), plugins_(plugins), authenticator_(authenticator) {}

  Result<> subscribe(Call::Ptr call, uint64_t from_sequence);
  void on_history();

 private:
  struct Stream {
    Call::Ptr call;
    uint64_t next_sequence = 0;
    bool reading = false;
    bool outdated = false;  // The history grew while it was being read.
  };

  void read(uint64_t id);
  void on_read(uint64_t id, const Result<std::vector<wallet::HistoryEntry>>& entries);
  void beat_later(uint64_t id);
  // Ends the stream if its client has gone, or its clerk may no longer view.
  bool write(uint64_t id, std::string_view chunk);

  Loop& loop_;
  wallet::Wallet& wallet_;
  const Plugins& plugins_;
  Authenticator& authenticator_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, Stream> streams_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
