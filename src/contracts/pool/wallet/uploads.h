// When each switch of a line was entered: among this store's requests, and in the ledger's order.
//
// A file's switches count as entered when the file was saved, though a full or restarted
// wallet may take long to give their rows to the desk. This keeps that place for them.
#pragma once

#include <map>

#include "contracts/pool/wallet/codes.h"
#include "wallet/contract.h"

namespace pledger::pool {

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

  // Call the first when the pool first hears of a request in this run.
  void on_listed(const wallet::RequestRecord& record);
  void on_settled(const wallet::RequestRecord& record);
  // For terms: the end of the ledger at their entry, which was on fresh books. A recovery makes all
  // of these unknown.
  std::optional<ledger::Position> position_of(const wallet::RequestRecord& record) const;
  Result<> forget_positions();

  // Its place in the order of entry.
  wallet::Ticket entry_of(const wallet::RequestRecord& record) const;
  // For a stop or terms, which then has the last word over earlier rows that are still to come.
  // Another store's terms do not have it over a file that was saved beyond their `position`.
  void overrule(const LedgerRequest& request, wallet::Ticket came,
                ledger::Position position = UINT64_MAX);
  bool is_overruled(const wallet::RequestRecord& row) const;

 private:
  struct LastWord {
    Operation operation{};
    MemberId borrower = 0;
    bool operator==(const LastWord&) const = default;
  };
  struct Upload {
    wallet::FileId file;
    wallet::Ticket saved;
    uint64_t unused = 0;  // Release 0.6 kept a time here.
    std::vector<LastWord> last_words{};
  };

  void save(const Upload& upload);
  void save_position(const Bytes& key);
  std::optional<ledger::Position> position_under(const Bytes& key) const;

  wallet::Host& host_;
  std::map<wallet::FileId, Upload> all_;
  std::vector<wallet::FileId> expected_;
};

}  // namespace pledger::pool
