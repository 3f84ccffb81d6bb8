// What one history left behind: what clerks entered, what they were told, and what the ledger has.
#pragma once

#include <nlohmann/json.hpp>

#include "judge/script.h"

namespace pledger::reference {

// The promise that a history broke. It is thrown, since the first one ends the history.
struct Broken {
  std::string promise;
  std::string detail;
};

// Accepting and returning a payment have one name.
using Name = std::pair<Operation, std::string>;
inline Name name_of(Operation operation, const std::string& ref) {
  return {is_answer(operation) ? Operation::accept : operation, ref};
}

// How one of the party's transactions first left a wallet.
struct Sending {
  size_t copy = 0;
  Instant at;
  ledger::Position read = 0;  // The wallet had had time to heed all positions below this one.
};

// A request on the ledger that concerns the party, or an act that freezes or thaws the pool.
struct Event {
  ledger::Position position = 0;
  Instant at;
  std::optional<bool> freezes;
  std::optional<Sending> sending;  // If it is the party's own.
  std::string ref;
  Deed deed;
  Outcome outcome{};
  std::vector<pool::Place> shares{};  // The loans that a payback says it pays.
  bool is_overtaken = false;          // As the ledger says from format 4 on.
  Books before{};                     // In the ledger's order.

  bool has_committed() const { return outcome == Outcome::committed; }
  bool is(const Name& name) const { return sending && name_of(deed.operation, ref) == name; }
};

// One round of a request: the first with its name past `after`, once `skipped` are left out.
struct Attempt {
  Name name;
  ledger::Position after = 0;
  size_t skipped = 0;
};

// A request that a call made new at one copy, or that the call itself refused.
struct Entry {
  Order order;  // An answer has the payment's id.
  size_t copy = 0;
  std::string clerk;
  bool is_row = false;
  std::vector<Attempt> attempts;  // A pair has two unless its draw stands. A refused call has none.
  std::vector<size_t> follows;    // The earlier entries of its clerk or file, in their order.
  std::optional<Attempt> draw;    // For a plain payment, the pending draw that it waits for.
  std::optional<Instant> started;  // When it was entered, or approved if it needed that.
  bool was_rejected = false;
  Instant entered;
  Instant answered;             // The end of the call that entered it, or refused it.
  bool is_tried_again = false;  // By its own call, and not by the retry of a file.
  ledger::Position read = 0;    // As in Sending, when the call began.
};

// What a clerk was told of a request.
struct Sighting {
  size_t copy = 0;
  std::string clerk;
  nlohmann::json view;
  Instant at;
};

struct Record {
  std::vector<Entry> entries;
  std::vector<Sighting> sightings;
  std::vector<Event> events;
  ledger::Format format = ledger::kCurrentFormat;
  std::vector<Instant> restarts;
  std::vector<Instant> images_put_back;
  Books opening;
  Books books;  // After the last event.
  std::multimap<Instant, std::string> diary;

  // Null while the ledger has none.
  const Event* ending(const Attempt& attempt) const;
  const Event* last(const Name& name) const;
  // The one that answers for the name. A draw that has committed outlasts later tries that fail.
  const Event* standing(const Name& name) const;
  // A commit of this very repayment. Its row keeps that, whatever is tried under its reference.
  const Event* repayment_of(const Order& row) const;
  bool is_open(const Entry& entry) const;
};

std::string to_string(const Event& event);
std::string_view status_of(Outcome outcome);

}  // namespace pledger::reference
