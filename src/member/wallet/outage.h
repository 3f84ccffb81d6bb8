// What a wallet saves about the requests that an outage leaves open.
//
// Answers are given before they are on disk, so after a crash any pending request may have had one,
// which a recovery could then lose. A wallet that gets no answers therefore saves which requests
// that can still be true of, and takes the note back before it hears any more. While the ledger
// runs it writes nothing.
//
// Release 0.5 also took requests before it had caught up. The store of such an *early entry* may be
// an old image, and its clerk one who had been removed.
#pragma once

#include "wallet/requests/book.h"

namespace pledger::wallet {

class Outage {
 public:
  // Whether a request that an old store took is to be carried out.
  using Stands = std::function<bool(const RequestState&)>;

  // `on_changed` must tell the request's contract.
  Outage(Store& store, Book& book, std::function<void(const SharedRecord&)> on_changed)
      : store_(store), book_(book), on_changed_(std::move(on_changed)) {}

  // The book must be loaded.
  Result<> load();

  void on_stall();
  // Whether the wallet may learn new outcomes now. If not, it may once the store is durable.
  bool may_hear();
  // It has read all that had committed when it started. If that showed its store to be old, the
  // early entries wait for `confirm_early_entries`.
  void on_caught_up(bool is_store_old);

  // Whether an earlier run may have given this request an outcome that the store lacks.
  bool is_in_doubt(const RequestRecord& record) const;

  const Book::ByTicket& unconfirmed_entries();
  // Those that do not stand are withdrawn in the administrator's name.
  void confirm_early_entries(const Stands& stands, const std::string& administrator);

 private:
  enum class Note : uint8_t { none, saved, being_erased };

  Book::ByTicket early_entries() const;
  void set_unconfirmed(const SharedRecord& record, bool is_unconfirmed);
  void forget_early_entries();

  Store& store_;
  Book& book_;
  std::function<void(const SharedRecord&)> on_changed_;
  Note note_ = Note::none;
  std::optional<Ticket> last_in_doubt_;
  std::optional<Ticket> first_early_;
  Book::ByTicket unconfirmed_;
};

}  // namespace pledger::wallet
