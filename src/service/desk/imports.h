#pragma once

#include "service/desk/desk.h"
#include "sheets/sheet.h"

namespace pledger::service {

// The hash of a file's requests, so that the same rows are the same import however they were saved.
using ImportId = Digest<struct ImportIdTag>;
ImportId id_of(const sheets::Sheet& sheet);

struct Tally {
  uint32_t committed = 0;
  uint32_t refused = 0;
  uint32_t rejected = 0;
  uint32_t conflicts = 0;

  uint32_t final() const { return committed + refused + rejected + conflicts; }
};

struct Import {
  ImportId id;
  std::string name;
  std::string clerk;
  uint64_t entered_ms = 0;
  sheets::Sum draws;
  sheets::Sum repayments;
  Tally tally;

  size_t rows() const { return draws.count + repayments.count; }
  bool finished() const { return tally.final() == rows(); }
};

// A row that will not commit. For a conflict, `ticket` is of the request that holds its `ref`.
struct Setback {
  sheets::Row row;
  Ticket ticket;
};

// Uploaded files. A file is saved whole before any row is entered, and its rows go to the desk a
// slice at a time, so a restart carries on and colleagues' calls are served in between.
class Imports {
 public:
  static constexpr size_t kMaxOpenRows = 2 * sheets::kMaxRows;

  Imports(Loop& loop, Desk& desk, wallet::Wallet& wallet)
      : loop_(loop), desk_(desk), wallet_(wallet), store_(wallet.store()) {}
  Result<> load();

  // For an `id` that `find` does not know.
  Result<> begin(Import import, std::vector<sheets::Row> rows);

  // After a restart these two fail with `catching_up` until an open import's rows are counted
  // again.
  Result<std::optional<Import>> find(const ImportId& id) const;
  Result<std::vector<Import>> newest(size_t limit) const;
  size_t awaiting_approval(const ImportId& id) const;
  Result<std::vector<Setback>> setbacks(const ImportId& id) const;  // In the file's order.

  void on_final(const Ticket& ticket);

 private:
  struct Open {
    Import import;
    std::vector<sheets::Row> rows;
    uint64_t entered = 0;  // Rows that the desk has taken, in this run or an earlier one.
    size_t followed = 0;   // Rows that are in `import.tally` or in `unsettled_`.

    Result<Import> counted() const;
  };
  struct Place {
    ImportId import;
    size_t index;
  };

  Result<> forget_setbacks(const ImportId& id);
  void feed_later(const ImportId& id, Duration delay);
  Result<> feed(Open& open);
  void settle(const Place& place, const Ticket& ticket);

  Loop& loop_;
  Desk& desk_;
  wallet::Wallet& wallet_;
  wallet::Store& store_;
  std::map<ImportId, Open> open_;
  std::multimap<RequestKey, Place> unsettled_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
