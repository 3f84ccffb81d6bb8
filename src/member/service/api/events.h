#pragma once

#include "service/api/authenticator.h"
#include "service/api/plugin.h"

namespace pledger::service {

// Server-sent events: each line of the history once, in order, with its sequence as the event's
// id. The history is the only buffer, so a client resumes from any id, even after a restart.
//
// Two readers serve all streams, so their number does not decide how much of the wallet's loop
// they take. One follows the end of the history. The other gives a page in turn to each stream that
// has yet to reach the end, or whose client has fallen behind.
class Events {
 public:
  static constexpr size_t kMaxStreams = 256;

  Events(Loop& loop, wallet::Wallet& wallet, const Plugins& plugins, Authenticator& authenticator)
      : loop_(loop), wallet_(wallet), plugins_(plugins), authenticator_(authenticator) {}

  Result<> subscribe(Call::Ptr call, uint64_t from_sequence);
  void on_history();

 private:
  struct Reader {
    bool is_busy = false;
    bool has_work = false;
  };
  struct Stream {
    Call::Ptr call;
    uint64_t next_sequence = 0;
    const Reader* reader = nullptr;
    uint64_t last_turn = 0;  // When it last got a page. A new stream goes first.
  };
  using Page = std::vector<wallet::HistoryEntry>;

  void wake(Reader& reader);
  void rest(Reader& reader, Duration time);
  std::optional<uint64_t> next_page_for(const Reader& reader) const;
  // Sends the page to each of the reader's streams that it continues, and returns how long to rest.
  Duration hand_out(Reader& reader, uint64_t from_sequence, const Page& page);
  void beat_later(uint64_t id);
  // Ends the stream if its client has gone, or its clerk may no longer view.
  bool write(uint64_t id, net::SharedBytes chunk);

  Loop& loop_;
  wallet::Wallet& wallet_;
  const Plugins& plugins_;
  Authenticator& authenticator_;
  uint64_t next_id_ = 0;
  uint64_t turns_ = 0;
  std::map<uint64_t, Stream> streams_;
  Reader live_;
  Reader backlog_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
