// Takes public seals in order, and gives them back in order with one member's rows picked out.
#pragma once

#include <deque>

#include "notes/scanner.h"
#include "wallet/sync/file_stream.h"
#include "wallet/sync/found_row.h"
#include "wallet/sync/packed_details.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// Many seals are searched at once, on the workers. Used from one loop.
class SealScanner {
 public:
  struct Match : notes::Match {
    notes::KeyNumber key_number = 0;
    ledger::ScanRow scan;
  };
  struct Scanned {
    SharedSeal seal;
    std::optional<std::vector<Match>> matches;
    std::optional<PackedDetails> detail;

    std::optional<ledger::DetailRow> detail_at(size_t row) const;  // None unless it was fetched.
    std::vector<FoundRow> found() const;
  };

  // `keys` are the member's, by number. `on_ready` runs when `front` may have become ready. See
  // FollowerPorts for `hides_member`.
  SealScanner(Loop& loop, Workers& workers, FeedSources& sources,
              std::vector<notes::ViewingKey> keys, bool hides_member, Task on_ready);

  void push(SharedSeal seal);
  // The oldest seal, once it has been searched and has its detail file if those are being read.
  const Scanned* front() const;
  void pop();

  // From the oldest seal up to `last`, reads every detail file, whether or not it has anything of
  // interest, except those from before the member's admission, unless it hides the member. A later
  // call moves that end.
  void read_details_to(ledger::SealNumber last);
  size_t detail_bytes_after(ledger::SealNumber seal) const {
    return details_ ? details_->bytes_after(seal) : 0;
  }

 private:
  class TagSearch;

  bool lacks_detail(const Scanned& scanned) const;
  void fetch_details();
  void on_detail(const std::shared_ptr<Scanned>& scanned, Result<PackedDetails> detail);

  Loop& loop_;
  Workers& workers_;
  FeedSources& sources_;
  bool hides_member_;
  Task on_ready_;
  std::shared_ptr<TagSearch> search_;
  std::deque<std::shared_ptr<Scanned>> queue_;
  std::optional<FileStream> details_;
  ledger::SealNumber last_detail_ = 0;
  size_t details_taken_ = 0;  // Seals at the front of the queue that need no more fetching.
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
