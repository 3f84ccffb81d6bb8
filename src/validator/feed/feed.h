#pragma once

#include <atomic>
#include <deque>

#include "protocol/routes.h"
#include "validator/commit/replay.h"
#include "validator/feed/reply_pacer.h"
#include "validator/history/seal_reader.h"

namespace pledger::validator {

// Serves seals to wallets from a loop of its own: recent ones from memory, the rest from the
// archive. Every method may be called from any thread.
class Feed {
 public:
  enum class State {
    closed,   // The validator is not trusted.
    cut_off,  // Newer seals may exist, so a wallet that waits for one should ask elsewhere.
    live,
    leading,  // Live, but every commit crosses its link, so it leaves crowds to the others.
  };

  // `read_elsewhere` is for the seals that the archive cannot give, such as coded ones.
  Feed(Context& context, ReadSeals read_elsewhere);

  // Starts afresh, closed. `archive` is null while the node has no storage open.
  void reset(std::shared_ptr<const store::Archive> archive, ledger::SealNumber last);
  void set_state(State state);
  void publish(std::vector<SharedSealed> seals);

  void get(const protocol::FeedRange& range, HttpRespond respond);

 private:
  struct Held {
    protocol::FeedRange range;
    HttpRespond respond;
    Instant until;
  };

  struct Read;

  struct Recent {
    // Ready to send, and indexed by Part. Wallets do not read the evidence, so it is not kept.
    std::array<SharedBytes, 2> files;
    std::string signature;
  };

  void remember(const ledger::Sealed& sealed);
  std::string sign(const ledger::SealHeader& header) const;
  bool is_full(const protocol::FeedRange& range) const;
  void serve(Held request);
  void serve_held();
  net::HttpReply from_memory(const protocol::FeedRange& range) const;
  void serve_from_archive(Held request);
  void serve_rest(Held request, Read read, size_t count);
  void respond(Held request, Read read);

  Context& context_;
  Loop& loop_;
  ReadSeals read_elsewhere_;
  std::shared_ptr<const store::Archive> archive_;
  State state_ = State::closed;
  ledger::SealNumber last_ = 0;
  std::deque<Recent> recent_;
  size_t recent_bytes_ = 0;
  std::vector<Held> held_;
  ReplyPacer pacer_;
  ReplyPacer pacer_for_laggards_;  // So that long replies never hold up the newest seal.
  Alarm alarm_;
  // Of replies from the archive that are being read or sent.
  std::shared_ptr<std::atomic<size_t>> busy_bytes_ = std::make_shared<std::atomic<size_t>>();
};

}  // namespace pledger::validator
