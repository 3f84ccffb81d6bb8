#pragma once

#include <atomic>

#include "fanout/recent_seals.h"
#include "store/certificate_store.h"
#include "validator/commit/replay.h"
#include "validator/feed/block_server.h"
#include "validator/feed/fetches.h"
#include "validator/history/seal_reader.h"

namespace pledger::validator {

using HttpRespond = Callback<net::HttpReply>;

// Serves certified seals from a loop of its own: recent ones from memory, the rest from the
// archive, and summaries and single rows by the cache. Every method may be called from any thread.
class FeedServer {
 public:
  enum class State {
    closed,   // The validator has no certificate, is no voter, or has halted.
    cut_off,  // Newer seals may exist, so a wallet that waits for one should ask elsewhere.
    live,
    leading,  // Live, but every commit crosses its link, so it leaves crowds to the others.
  };

  // `read_elsewhere` is for the seals that the archive cannot give, such as coded ones.
  FeedServer(Context& context, ReadSeals read_elsewhere);

  // Starts afresh, closed and with no seals.
  void reset(std::shared_ptr<const store::Archive> archive,
             std::shared_ptr<const store::CertificateStore> certificates,
             const store::SealedTree& head);
  void cut_off();  // Unless it is closed.
  void set_state(State state);
  // How many updates of the validators' set the ledger has.
  void set_updates(uint64_t updates) { updates_ = updates; }
  uint64_t updates() const { return updates_; }
  void set_time_abroad(Duration time) { time_abroad_ = time; }  // See protocol::kTimeAbroadHeader.
  // Serves up to that certificate's seal. `seals` end there, and spare a read of the archive.
  void publish(const ledger::Certificate& certificate, std::vector<SharedSealed> seals);
  // Takes each seal as soon as it is made, since a row proves itself to whoever has the
  // certificate.
  void cache(std::vector<SharedSealed> seals, ledger::SealNumber coded_through);
  bool has_readers() const;  // Of the newest seals, lately. For the node's loop.

  void get(const protocol::FeedRange& range, HttpRespond respond);
  void fetch(const protocol::Fetch& call, Instant arrived, Fetches::Done done);
  void fetch(ledger::SealBlock block, Instant arrived, BlockServer::Done done);
  // The reply at protocol::kNewestSealPath.
  void get_newest(HttpRespond respond);

 private:
  struct Request {
    protocol::FeedRange range;
    HttpRespond respond;
    std::shared_ptr<const store::CertificateStore> certificates;
  };

  struct Read;

  std::string sign(const ledger::SealHeader& header) const;
  void serve_from_archive(Request request);
  Result<net::HttpReply> summary_reply(const Request& request, const store::CacheView& cache,
                                       ledger::SealNumber last) const;
  void serve_rest(Request request, Read read, size_t count);
  void respond(Request request, Read read);

  Context& context_;
  Loop& loop_;
  ReadSeals read_elsewhere_;
  std::shared_ptr<const store::Archive> archive_;
  std::shared_ptr<const store::CertificateStore> certificates_;
  std::atomic<Instant> read_until_ = Instant::min();
  std::atomic<uint64_t> updates_ = 0;
  std::atomic<Duration> time_abroad_{};
  CacheKeeper cache_;
  Fetches fetches_{context_, cache_};
  BlockServer blocks_{context_, read_elsewhere_};
  fanout::ReplyPacer pacer_;
  fanout::RecentSeals recent_;
  // The bytes of replies from the archive that are being read or sent.
  std::shared_ptr<std::atomic<size_t>> busy_bytes_ = std::make_shared<std::atomic<size_t>>();
};

}  // namespace pledger::validator
