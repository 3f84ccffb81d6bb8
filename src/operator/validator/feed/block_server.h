#pragma once

#include <deque>

#include "protocol/block_headers.h"
#include "store/certificate_store.h"
#include "validator/history/seal_reader.h"

namespace pledger::validator {

// Answers those who check a disclosure, from seals that may be whole here or coded. It reads on the
// readers' threads, a few blocks at a time. For the feed's loop.
class BlockServer {
 public:
  using Done = Callback<const protocol::BlockHeaders&>;

  struct Source {
    std::shared_ptr<const store::Archive> archive;
    std::shared_ptr<const store::CertificateStore> certificates;
    ledger::SealNumber newest = 0;  // That may be served.
  };

  BlockServer(Context& context, const ReadSeals& read_seals)
      : context_(context), read_seals_(read_seals) {}

  void serve(ledger::SealBlock block, Source source, Instant arrived, Done done);

 private:
  struct Job;
  using SharedJob = std::shared_ptr<Job>;

  void start_waiting();
  void finish(const SharedJob& job, protocol::BlockHeaders reply);
  // These run on the readers' threads.
  void read_headers(const SharedJob& job);
  void read_lists(const SharedJob& job);
  using OnScans = Callback<std::span<const ledger::SealFiles>>;
  void read_scans(const SharedJob& job, ledger::SealNumber first, size_t count, OnScans on_scans);
  void hand_over(const SharedJob& job);

  Context& context_;
  const ReadSeals& read_seals_;
  std::deque<SharedJob> waiting_;
  size_t reading_ = 0;
};

}  // namespace pledger::validator
