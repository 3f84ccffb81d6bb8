// Fetches and checks the files of one seal, apart from any chain.
#pragma once

#include "wallet/link/client.h"
#include "wallet/sync/file_stream.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// Checks the files against the header that the scan file starts with.
Result<FetchedSeal> read_files(const FeedFile& scan_file,
                               const std::optional<FeedFile>& detail_file);

// A relay sees which seal is asked for, so the choice must not depend on what a member owns.
class SealFetch {
 public:
  // `done` runs once, in a task of its own, when a validator has signed the seal and both of its
  // files are sound. The seal must exist. `client` must outlive this.
  SealFetch(Loop& loop, Workers& workers, Client& client, ledger::SealNumber number,
            Callback<FetchedSeal> done);

 private:
  void on_file();
  void on_read(Result<FetchedSeal> seal);

  Loop& loop_;
  Workers& workers_;
  ledger::SealNumber number_;
  Callback<FetchedSeal> done_;
  FileStream scans_;
  FileStream details_;
  std::optional<FeedFile> scan_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
