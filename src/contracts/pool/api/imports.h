// Entering the rows of uploaded files, and keeping count of their answers.
#pragma once

#include <absl/container/btree_map.h>

#include "contracts/pool/api/import_tables.h"
#include "contracts/pool/api/retried_setbacks.h"
#include "service/api/context.h"

namespace pledger::service {

// A file is saved whole before any row is entered, and its rows go to the desk a slice at a time,
// so a restart carries on and colleagues' calls are served in between.
class Imports {
 public:
  static constexpr size_t kMaxOpenRows = 2 * sheets::kMaxRows;

  // Gives the rows from an index on, up to a slice of them. None means the end.
  using Rows = std::function<Result<std::vector<sheets::Row>>(size_t)>;
  // Gets a row and whatever holds its reference now. Returning false ends the walk.
  using Visit = absl::AnyInvocable<bool(const sheets::Row&, const std::optional<RequestState>&)>;

  explicit Imports(Context& context)
      : context_(context), loop_(context.loop), wallet_(context.wallet), tables_(wallet_.store()) {}
  Result<> load();

  // Saves the rows and begins the import, unless one has its id already. `done` gets that one.
  void begin_once(Import import, std::vector<sheets::Row> rows, Source source,
                  Callback<Result<std::optional<Import>>> done);

  // Whether the rows of open imports are being counted again, as after a restart or a takeover.
  bool is_counting() const;
  // These two fail with `catching_up` for an import that has not been counted. A row that failed
  // and is being tried again has no answer in their tallies.
  Result<std::optional<Import>> find(const ImportId& id) const;
  Result<std::vector<Import>> newest(size_t limit, const std::optional<ImportId>& before) const;

  // How many of its rows the desk has taken.
  size_t count_entered(const Import& import) const;
  struct Awaiting {
    size_t rows = 0;
    size_t from_others = 0;  // Those that another clerk than the uploader had entered first.
  };
  Awaiting awaiting_approval(const Import& import) const;
  // Those of them that lie below a row at which the import waits for another. By its index, each
  // says whether another clerk than the uploader had entered it.
  using HeldAhead = absl::btree_map<uint32_t, bool>;
  const HeldAhead& held_ahead(const ImportId& id) const;
  // An unfinished retry that has some of this import's rows.
  std::optional<ImportId> retry_of(const ImportId& id) const { return retried_.retry_of(id); }

  // An unfinished retry that waits for this request.
  std::optional<ImportId> retry_that_awaits(const RequestState& state) const;

  // Whether the import's tally has this row, whose reference `state` holds, as committed. That is
  // not known until the row has been counted.
  std::optional<bool> counts_as_committed(const ImportId& id, size_t index,
                                          const RequestState& state) const;

  Rows rows_of(const ImportId& id) const;
  static Rows rows_in(std::vector<sheets::Row> rows);
  // Looks up each row in order, in slices of work for `call`, and then runs `done`. The first slice
  // runs at once.
  void walk(const Call::Ptr& call, Rows rows, Visit visit, Context::Slice done, size_t first = 0);
  // Whatever holds the row's reference now.
  Result<std::optional<RequestState>> look_up(const sheets::Row& row) const;

  ImportTables& tables() { return tables_; }

  void on_hold_ended(const RequestState& state);
  void on_tried_again(const RequestState& state);
  void on_final(const RequestState& state);

  // Hears of each request that a row begins to wait for.
  std::function<void(const RequestState&)> on_row_open = [](const RequestState& /*state*/) {};

  const Slots check_slots{4};     // For uploads that have been read and are being checked.
  const Slots upload_turn{1};     // Held from before an upload is checked until it is saved.
  const Slots workbook_slots{4};  // For results that are being written as workbooks.

 private:
  // An open import's tally is not saved: after a restart its rows are looked up again.
  struct Open {
    Import import;
    uint64_t entered = 0;  // Rows that the desk has taken, in this run or an earlier one.
    size_t followed = 0;   // Rows that are in `import.tally` or in `unsettled_`.
    Awaiting awaiting{};
    HeldAhead held_ahead{};
    size_t looked_ahead = 0;         // Where the search for those goes on.
    wallet::Ticket newest_hold = 0;  // As of when that search began.

    Result<Import> counted() const;
  };
  enum class Hold : uint8_t { none, uploaders, anothers };
  // A row that has no answer yet. Its reference is its key in `unsettled_`.
  struct Place {
    Open* open = nullptr;  // It stays until all its rows have answers.
    notes::Amount amount;
    uint32_t index = 0;
    std::optional<notes::MemberId> to;
    pool::Operation operation{};
    Hold hold{};  // Whose request awaits approval under the row's reference.
  };
  struct Saving {
    Import import;
    std::vector<sheets::Row> rows;
    Source source;
    Callback<Result<std::optional<Import>>> done;
    size_t saved = 0;
  };

  Result<bool> needs_saving(const Saving& saving) const;
  void save_some(std::unique_ptr<Saving> saving);
  void end_saving(Saving& saving);
  static void set_hold(Place& place, Hold hold);
  void feed_later(const ImportId& id, Duration delay = {});
  Result<> feed(Open& open);
  Result<bool> has_moved_on(const Import& retry, size_t index, const sheets::Row& row) const;
  // How many of the import's next `rows` need not wait for another import.
  Result<size_t> count_free_rows(const Open& open, std::span<const sheets::Row> rows) const;
  // Searches one more slice for `held_ahead`. Returns false if there was no need.
  Result<bool> look_ahead(Open& open);
  void forget_held_ahead(const RequestState& state);
  // `first` is the index of the first of `rows`.
  Result<> enter(const Import& import, size_t first, std::span<const sheets::Row> rows);
  void follow(Place place, const RequestState& state);
  void revise_setbacks(const RequestState& state);
  void recount(const Setback& setback, Ending ending);

  Context& context_;
  Loop& loop_;
  wallet::Wallet& wallet_;
  ImportTables tables_;
  std::map<ImportId, size_t> saving_;  // The number of rows of each.
  std::map<ImportId, Open> open_;
  absl::btree_multimap<RequestName, Place> unsettled_;
  // The rows that were put in a `held_ahead`, until the hold ends. The import may have passed them.
  absl::btree_multimap<RequestName, std::pair<ImportId, uint32_t>> seen_held_;
  RetriedSetbacks retried_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
