#pragma once

#include <deque>

#include "fanout/reply_pacer.h"
#include "ledger/cover.h"
#include "ledger/seal_file.h"
#include "protocol/routes.h"

namespace pledger::fanout {

// Serves the last seals from buffers that all readers share, and holds polls for seals to come.
// Validators and relays both use it. For one loop.
class RecentSeals {
 public:
  enum class State {
    closed,   // Nothing may be served.
    cut_off,  // Newer seals may exist, so a reader that waits for one should ask elsewhere.
    live,
  };
  struct Options {
    size_t most_seals = 0;
    size_t most_bytes =
        0;  // Of detail files. Scan files may take half as much, and so last longer.
    bool makes_summaries = false;  // Otherwise they count as not in memory.
  };
  // Gets the requests for seals that exist and are not in memory.
  using ServeOld = std::function<void(const protocol::FeedRange&, Reader)>;

  RecentSeals(Loop& loop, const Options& options, ReplyPacer& pacer, ServeOld serve_old);

  // Forgets every file, and expects the seal after `last`.
  void reset(ledger::SealNumber last);
  // Readers past `most_waiting` are told that the server is busy.
  void set_state(State state, size_t most_waiting = SIZE_MAX);
  // `certificate` is encoded. It is empty for a seal that only a later one's covers.
  // Without `detail`, requests for that file wait for `add_detail`.
  void add(ledger::SealNumber number, ByteView scan, std::optional<ByteView> detail,
           std::string signature, ByteView certificate = {});
  void add_detail(ledger::SealNumber number, ByteView detail);

  void get(const protocol::FeedRange& range, Reader reader);

  State state() const { return state_; }
  ledger::SealNumber last() const { return last_; }
  std::optional<ledger::SealHeader> header_of(ledger::SealNumber number) const;  // If in memory.
  Instant read_at() const { return read_at_; }  // Of the last request, or else of its own start.

 private:
  struct Poll {
    protocol::FeedRange range;
    Reader reader;
    Instant until;
    uint64_t rank = 0;  // In the order of answering.
  };
  // The files are ready to send. Wallets do not read the evidence, so it is not kept.
  struct Seal {
    net::SharedBytes header;
    net::SharedBytes scan;
    net::SharedBytes detail;  // Null until it has come, and once it has been dropped.
    std::string signature;
    net::SharedBytes certificate;  // Or null.
    ledger::Position end = 0;
    net::SharedBytes outline;  // Null if the seal has no summary here.
    ledger::Cover cover;
    net::SharedBytes summary_head;  // What precedes the outline in a summary of this seal alone.
  };

  bool must_wait(const protocol::FeedRange& range) const;
  void answer(const protocol::FeedRange& range, Reader reader);
  void answer_held();
  static void shuffle_in_runs(std::vector<Poll>& polls);
  void expire_held();
  void drop_oldest();
  void summarise_newest(ByteView scan);
  Seal& seal_at(ledger::SealNumber number) {
    return seals_.at(seals_.size() - 1 - (last_ - number));
  }
  const Seal& seal_at(ledger::SealNumber number) const;
  bool is_in_memory(const protocol::FeedRange& range) const;
  net::HttpReply from_memory(const protocol::FeedRange& range) const;
  net::HttpReply summary_from_memory(const protocol::FeedRange& range) const;

  Loop& loop_;
  const Options options_;
  ReplyPacer& pacer_;
  ServeOld serve_old_;
  State state_ = State::closed;
  Instant read_at_ = loop_.now();
  size_t most_waiting_ = 0;
  ledger::SealNumber last_ = 0;
  std::deque<Seal> seals_;
  size_t scan_bytes_ = 0;
  size_t detail_bytes_ = 0;
  ledger::SealNumber details_from_ = 1;
  std::deque<Poll> held_;  // Oldest first.
  Alarm expiry_;
};

}  // namespace pledger::fanout
