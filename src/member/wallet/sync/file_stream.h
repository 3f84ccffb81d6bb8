// Downloads one part of every seal, in order.
#pragma once

#include <map>

#include "base/alarm.h"
#include "net/progress.h"
#include "wallet/link/feed_sources.h"
#include "wallet/link/seal_check.h"

namespace pledger::wallet {

struct FeedFile {
  ledger::SealNumber seal = 0;         // A summary's last.
  std::shared_ptr<const Bytes> reply;  // Owns `bytes`.
  ByteView bytes;
  std::shared_ptr<const Backing> backing;  // Of a scan file's reply.
};

// Seals that are known to exist are fetched in ranges, several at once, and later ones are polled
// for. Requests take the two lanes in turn. One that is late goes to a second source as well, never
// to more at once, and the loser is cancelled. A poll may be late because the seal is, and then
// every wallet would get it twice. So the second source is first asked only for the header. What it
// asks for depends only on seal numbers and the sizes of public files.
class FileStream {
 public:
  enum class AtEnd : uint8_t { stop, poll };

  // `on_ready` runs when `take` may have something new. Scan files count only if they pass `check`.
  // The caller checks other files against those.
  FileStream(Loop& loop, FeedSources& sources, ledger::Part part, AtEnd at_end, Task on_ready,
             SealCheck* check = nullptr);

  // Has it fetch summaries in place of scan files. Up to that seal, each is of one seal only.
  void ask_for_summaries(ledger::SealNumber last_single) {
    last_single_ = std::max(last_single_.value_or(0), last_single);
  }
  // Has it fetch scan files that end after their headers.
  void ask_for_headers() { has_only_headers_ = true; }
  // Goes on from `seal`. What was fetched or asked for beyond it is kept, unless it goes back.
  void seek(ledger::SealNumber seal);
  // The file of `seal` was bad: after a pause, go on from there without its source.
  void reject(ledger::SealNumber seal);
  // Every seal up to this one exists.
  void know(ledger::SealNumber seal);

  ledger::SealNumber next() const { return next_; }
  std::optional<FeedFile> take();
  // About how much has come of the seals after this one, in any order, and whether whole or not.
  size_t bytes_after(ledger::SealNumber seal) const;

 private:
  enum class Want : uint8_t { files, header };
  // One GET. Destroying it cancels it.
  struct Ask {
    uint32_t source = 0;
    size_t lane = 0;
    Instant sent_at;
    bool is_poll = false;  // Its time then says nothing of the link.
    Want want = Want::files;
    uint32_t count = 0;  // The first of the request's seals, as many as the link now takes.
    net::Progress progress{sent_at};
    net::SharedControl control = std::make_shared<net::RequestControl>();
    std::shared_ptr<void> cancels;
  };
  // A reply that has passed its check.
  struct Delivery {
    Ask asked;
    std::shared_ptr<const Bytes> reply;  // Owns `files`.
    std::vector<ByteView> files;
    std::shared_ptr<const Backing> backing;
    uint64_t seals_in_a_file = 1;
  };
  struct Request {
    uint32_t count = 0;
    size_t lane = 0;        // Asked first.
    std::vector<Ask> asks;  // Oldest first.
    std::vector<uint32_t> tried;
    std::optional<uint32_t> offered_by;  // It has sent the header, so it is asked next.
    Instant due_at = Instant::max();     // When to ask another source.
    uint32_t failures = 0;
    uint32_t silences = 0;                // Each doubles the wait for its oldest ask.
    bool is_awaited = false;              // A source has said that the seal does not exist yet.
    std::optional<Delivery> uncertified;  // Set aside, while another source is asked.
    Instant set_aside_until;

    void forget_past_asks();  // Their sources may be tried again.
  };
  struct PastReply {
    uint32_t source = 0;
    ledger::SealNumber last = 0;
    size_t bytes = 0;
  };
  struct FetchTime {
    Duration took{};
    Instant ended_at;
  };
  using Requests = std::map<ledger::SealNumber, Request>;  // By first seal.

  protocol::FeedRange range_of(ledger::SealNumber first, const Ask& ask) const;
  uint32_t count_from(ledger::SealNumber first) const;
  void start_again_at(ledger::SealNumber seal);
  void fill();
  void note_backlog();
  void begin(ledger::SealNumber first, uint32_t count);
  void ask(ledger::SealNumber first, Request& request, uint32_t source, Want want);
  void ask_another(ledger::SealNumber first, Request& request);
  void ask_again_by(Request& request, Instant time);
  void review();
  Duration patience() const;
  Duration longest_silence(const Request& request, const Ask& ask) const;
  void on_response(ledger::SealNumber first, const net::SharedControl& control, Response response);
  void on_offer(Request& request, const Ask& asked);
  void on_not_yet(Requests::iterator request, uint32_t source);
  void on_failed(Request& request, const Ask& asked, int status);
  bool accept(Requests::iterator request, const Ask& asked, Response& response);
  bool sets_aside(Requests::iterator request, const Delivery& delivery);
  void release_uncertified();
  void keep(Requests::iterator request, const Delivery& delivery);
  void offer_to_earlier_polls(Requests::iterator later, uint32_t source);
  void on_lost(const Ask& loser, const Ask& winner);
  void learn_speed(const Ask& asked, size_t seals, size_t bytes);

  Loop& loop_;
  FeedSources& sources_;
  ledger::Part part_;
  AtEnd at_end_;
  Task on_ready_;
  SealCheck* check_;
  std::optional<ledger::SealNumber> last_single_;  // Set if it fetches summaries.
  ledger::SealNumber next_ = 0;                    // Zero until the first `seek`.
  ledger::SealNumber unasked_ = 0;
  ledger::SealNumber known_ = 0;
  ledger::SealNumber sought_ = 0;  // It was said to exist, and not every source has been asked yet.
  bool has_only_headers_ = false;
  bool is_ledger_busy_ = false;  // The last poll brought a seal.
  bool was_certified_ = false;   // The last reply that was kept.
  Instant paused_until_ = Instant::min();
  uint32_t seals_per_range_ = 1;
  size_t requests_made_ = 0;
  std::array<FetchTime, FeedSources::kLanes> fetch_times_{};  // Of each lane's last range.
  Requests requests_;
  std::map<ledger::SealNumber, FeedFile> files_;
  std::map<ledger::SealNumber, PastReply> replies_;  // The last ones, by first seal.
  size_t buffered_bytes_ = 0;
  std::shared_ptr<std::optional<Backlog>> backlog_ = sources_.new_backlog();
  ledger::SealNumber backlog_ends_at_ = 0;  // The newest seal that was known when it began.
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
