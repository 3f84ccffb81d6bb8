// A file's switches of lines count as entered when the file was saved, though a full or restarted
// wallet may take long to give their rows to the desk. This keeps that place for them.
#pragma once

#include <map>

#include "contracts/pool/wallet/codes.h"
#include "wallet/contract.h"

namespace pledger::pool {

// When a request came, as far as this store's tickets and the clock tell.
struct EntryTime {
  wallet::Ticket ticket{UINT64_MAX};
  uint64_t unix_time_ms = UINT64_MAX;

  bool is_after(const EntryTime& other) const {
    return other.ticket < ticket && other.unix_time_ms < unix_time_ms;
  }
};

// Whether an open request must be withdrawn, since one of that operation was entered later on its
// line and has gone ahead of it.
bool would_undo(const wallet::RequestRecord& earlier, Operation later);

class Uploads {
 public:
  explicit Uploads(wallet::Host& host) : host_(host) {}
  Result<> load();

  // For a saved file that switches a line. Call it again at each start, until the file is whole.
  void expect(wallet::FileId file);
  void on_whole(wallet::FileId file);

  // A stop that is entered while the ledger's time is in doubt counts as entered as late as it may
  // have been, so that no earlier resumption withdraws it.
  void on_entered(const wallet::RequestRecord& record);
  void on_settled(const wallet::RequestRecord& record);

  // Its place in the order of entry.
  EntryTime entry_of(const wallet::RequestRecord& record) const;
  // For a stop, terms or another copy's resumption, which then has the last word over the rows that
  // are still to come.
  void overrule(const LedgerRequest& request, const EntryTime& came);
  bool is_overruled(const wallet::RequestRecord& row) const;

 private:
  struct LastWord {
    Operation operation{};
    MemberId borrower = 0;
    bool operator==(const LastWord&) const = default;
  };
  struct Upload {
    wallet::FileId file;
    EntryTime saved;
    std::vector<LastWord> last_words{};
  };

  void save(const Upload& upload);

  wallet::Host& host_;
  std::map<wallet::FileId, Upload> all_;
  std::vector<wallet::FileId> expected_;
  std::map<wallet::Ticket, uint64_t> late_stops_;  // Their times of entry.
};

}  // namespace pledger::pool
