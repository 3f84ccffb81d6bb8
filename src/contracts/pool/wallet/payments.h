// The payments that a member has made to banks or, as a bank, received. Undecided ones are in
// memory, and the rest only in the store.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "contracts/pool/wallet/credit_line.h"
#include "wallet/store/store.h"

namespace pledger::pool {

enum class PaymentStatus : uint8_t { awaiting, returning, accepted, returned };
constexpr PaymentStatus last_value(PaymentStatus) { return PaymentStatus::returned; }
std::string_view to_string(PaymentStatus status);

// Why a payment goes back, unless a clerk simply returned it.
enum class Objection : uint8_t { over_line, stopped, over_tenor, expired, cancelled };
constexpr Objection last_value(Objection) { return Objection::cancelled; }
std::string_view to_string(Objection objection);
// Such as "the line was stopped".
std::string in_words(Objection objection);
// What the line's terms have against a payment at that time.
std::optional<Objection> objection_of_terms(const CreditLine& line, std::optional<Date> due,
                                            uint64_t unix_time_ms);

struct Payment {
  Place place;
  LineId line;
  bool is_received = false;
  std::string ref;  // Empty for one received before the switch, which stands for a sum.
  Amount amount;
  uint64_t unix_time_ms = 0;
  PaymentStatus status{};
  std::optional<Objection> objection;
  bool was_within_line = false;  // When it came.
  // None while it is open, and for one from before the switch, which nobody decided.
  std::optional<uint64_t> decided_ms;
  Bytes details;  // Its own, with the terms that the line had, and the due date that they imply.
  std::optional<uint64_t> cancelled_ms;  // It counted as accepted until then.
  bool was_accepted_late = false;        // It was `returning` by then. See late_acceptances.h.
  bool operator==(const Payment&) const = default;

  bool is_open() const { return status <= PaymentStatus::returning; }
  bool predates_lines() const { return !is_open() && !decided_ms; }
  MemberId counterparty() const { return is_received ? line.borrower : line.lender; }
  // The same, but for a cancellation at that time or later.
  Payment before(uint64_t unix_ms) const;
};

inline bool read_custom(Decoder& in, Payment& payment) {
  return read_as_far_as_stored(in, payment);
}

struct PaymentFilter {
  bool is_received = false;
  std::optional<PaymentStatus> status;
  std::optional<MemberId> counterparty;

  bool accepts(const Payment& payment) const;
};

class Payments {
 public:
  explicit Payments(wallet::Store& store) : store_(store) {}

  Result<> load();
  Result<> erase_saved();
  // Adds a payment, or replaces an open one.
  void put(const Payment& payment);
  // Marks payments for return. They are awaiting ones of one line, in order, and none of its others
  // that await is between them. However many they are, it writes only a few rows in this task.
  void object_to(std::span<const Place> places, Objection objection);

  const std::map<Place, Payment>& open() const { return open_; }
  Result<std::optional<Payment>> find(const Place& place) const;
  // Even if it has been cancelled since. The judge asks that of each open wire's loans in each
  // pass. If the store cannot say, the check at the request's entry stands.
  bool was_accepted(const Place& place) const;
  // The one with this reference, among those that the transaction at `position` made.
  Result<std::optional<Payment>> find(ledger::Position position, const std::string& ref) const;
  // The newest first. Unless it asks for an open status, it may miss changes that the store has not
  // written out yet.
  Result<std::vector<Payment>> list(const PaymentFilter& filter, std::optional<Place> before,
                                    size_t most) const;

 private:
  // What the last search by reference has read of its transaction. A file's rows are looked up in
  // order, so each payment is then read about twice, and not once for each that follows it.
  struct Searched {
    Place next;
    std::map<std::string, Place> places;  // By reference.
  };

  // Stands in the store for the payments of one `object_to`, until their own rows are rewritten.
  struct Objected {
    LineId line;
    Place first;
    Place last;
    Objection objection{};
  };
  struct Rewriting {
    Objected objected;
    Place next;
  };

  void save(const Payment& payment);
  void rewrite_some();
  void rewrite_later();
  std::vector<Payment> list_open(const PaymentFilter& filter, std::optional<Place> before,
                                 size_t most) const;

  wallet::Store& store_;
  mutable Searched searched_;
  mutable absl::flat_hash_set<std::pair<ledger::Position, uint8_t>> known_as_accepted_;
  std::map<Place, Payment> open_;
  std::deque<Rewriting> rewriting_;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
