// Downloads one part of every seal, in order.
#pragma once

#include <map>

#include "wallet/link/known_validators.h"

namespace pledger::wallet {

struct FeedFile {
  ledger::SealNumber seal = 0;
  std::shared_ptr<const Bytes> reply;  // Owns `bytes`.
  ByteView bytes;
};

// Seals that are known to exist are fetched in ranges, several at once. It keeps two sources: when
// the first is late, it asks the spare too, and whichever answers becomes the first.
// What it asks for depends only on seal numbers and the sizes of public files.
class FileStream {
 public:
  enum class AtEnd : uint8_t { stop, poll };

  // `on_ready` runs when `take` may have something new. Scan files count only if one of `signers`
  // has signed them. The caller checks other files against those.
  FileStream(Loop& loop, Transport& transport, ledger::Part part, AtEnd at_end, Task on_ready,
             const KnownValidators* signers = nullptr);

  // Drops all that was fetched, and goes on from `seal`.
  void seek(ledger::SealNumber seal);
  // The file of `seal` was bad: after a pause, go on from there with other sources.
  void reject(ledger::SealNumber seal);
  // Every seal up to this one exists.
  void know(ledger::SealNumber seal);

  ledger::SealNumber next() const { return next_; }
  std::optional<FeedFile> take();

 private:
  struct Request {
    uint64_t id = 0;
    uint32_t count = 0;
    size_t lane = 0;  // Asked first.
    uint32_t failures = 0;
    bool hedged = false;
  };
  enum class Repeat : uint8_t { until_answered, never };
  // One GET, and which of the two sources it went to.
  struct Ask {
    ledger::SealNumber first = 0;
    uint64_t request = 0;
    size_t lane = 0;
    uint32_t source = 0;
    std::optional<Instant> began;  // None for a poll, whose time says nothing of the link.
    Repeat repeat = Repeat::until_answered;
  };

  void fill();
  void begin(ledger::SealNumber first, uint32_t count);
  void send(ledger::SealNumber first, uint64_t request);
  void ask(ledger::SealNumber first, uint64_t request, size_t lane,
           Repeat repeat = Repeat::until_answered);
  void ask_afresh(ledger::SealNumber first, uint64_t request);
  void hedge_after(Duration delay, ledger::SealNumber first, uint64_t request);
  void on_response(const Ask& asked, Response response);
  bool accept(const Ask& asked, Response& response);
  void learn_speed(Duration took, size_t seals, size_t bytes);
  void replace_source(size_t lane);
  Request* find(ledger::SealNumber first, uint64_t request);

  Loop& loop_;
  Transport& transport_;
  ledger::Part part_;
  AtEnd at_end_;
  Task on_ready_;
  const KnownValidators* signers_;
  std::array<uint32_t, 2> sources_{};
  size_t first_lane_ = 0;
  ledger::SealNumber next_ = 0;  // Zero until the first `seek`.
  ledger::SealNumber unasked_ = 0;
  ledger::SealNumber known_ = 0;
  Instant paused_until_ = Instant::min();
  uint32_t seals_per_range_ = 1;
  Duration fetch_time_{};  // Of the last files that were not waited for.
  uint64_t requests_made_ = 0;
  std::map<ledger::SealNumber, Request> requests_;  // By first seal.
  std::map<ledger::SealNumber, FeedFile> files_;
  size_t buffered_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
