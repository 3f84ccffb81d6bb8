// What a wallet saves so that it can restart, and serve, while the ledger is stopped.
//
// Answers are given before they are on disk, so after a crash any pending request may have had one.
// Showing it as pending, or balances without it, would take that answer back. A wallet that gets no
// answers therefore saves which requests that can still be true of, and takes the note back before
// it hears any more. While the ledger runs it writes nothing.
#pragma once

#include "wallet/requests/book.h"

namespace pledger::wallet {

class Outage {
 public:
  Outage(Store& store, Book& book) : store_(store), book_(book) {}

  // The book must be loaded.
  Result<> load();

  void on_stall();
  // Whether the wallet may learn new outcomes now. If not, it may once the store is durable.
  bool may_hear();
  // It has read all that had committed when it started.
  void on_caught_up();

  // Whether an earlier run may have given this request an outcome that the store lacks.
  bool is_in_doubt(const RequestRecord& record) const;
  bool has_doubts() const;

  // A request was entered before the wallet caught up, so its store may be an old image, and the
  // clerk one who has since been removed.
  void on_early_entry(const RequestRecord& record);
  // The store has turned out to be such an image. Returns whether there were any.
  bool withdraw_early_entries();

 private:
  enum class Note : uint8_t { none, saved, being_erased };

  Store& store_;
  Book& book_;
  Note note_ = Note::none;
  std::optional<Ticket> last_in_doubt_;
  std::optional<Ticket> first_early_;
};

}  // namespace pledger::wallet
