// Entering the rows of uploaded files, and looking them up.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "contracts/pool/api/imports/import_tables.h"
#include "notes/likeness.h"
#include "service/api/context.h"

namespace pledger::service {

// A row as its clerk sees it, where a draw-and-pay is one.
struct WholeRow {
  sheets::Row row;  // Of a draw-and-pay, the payment.
  bool is_pair = false;
  // Whatever holds its reference now. A payment that waits for a draw's approval awaits that too,
  // and has no clerk then.
  std::optional<RequestState> state{};
  std::optional<std::string> why_turned_away{};  // It then has no state, and counts as refused.

  std::optional<Ending> ending() const {
    if (why_turned_away) return Ending::refused;
    return state ? ending_of(row.request, *state) : std::nullopt;
  }
};

// A file is saved, and then entered whole before its upload is answered. Both go a slice at a time,
// so a restart carries on and colleagues' calls are served in between. The order of its rows is the
// judge's concern from then on.
class Imports {
 public:
  static constexpr size_t kMaxOpenRows = 2 * sheets::kMaxRows;

  // Gives the rows from an index on, up to a slice of them. None means the end.
  using Rows = std::function<Result<std::vector<sheets::Row>>(size_t)>;
  using Visit = absl::AnyInvocable<bool(const WholeRow&)>;  // Returning false ends the walk.
  enum class Pairs : uint8_t { whole, by_halves };

  explicit Imports(Context& context)
      : context_(context), loop_(context.loop), wallet_(context.wallet), tables_(wallet_.store()) {}
  Result<> load();

  // Where a file has the rows that a new request must be held against.
  struct Index {
    absl::btree_multimap<uint64_t, uint32_t> by_likeness;  // Under notes::LikenessKeys::filed.
    std::map<std::pair<pool::Operation, notes::MemberId>, uint32_t> last_switches;
    absl::btree_set<uint64_t> references;  // Hashed, each with its operation.

    void add(std::span<const sheets::Row> rows, size_t first);
    // The places of the rows whose references are like the one that has these keys, or are it.
    std::vector<uint32_t> find(const notes::LikenessKeys& keys, size_t from = 0) const;
  };
  // The rows of an upload that is not saved yet.
  struct Offered {
    std::vector<sheets::Row> rows;
    Index index{};
  };
  // Call it before the rows are compared with the wallet's requests. Later requests are then
  // compared with them, for as long as the caller keeps them.
  void announce(const std::shared_ptr<const Offered>& upload);

  struct Saving {
    Call::Ptr call;
    Import import;
    std::vector<sheets::Row> rows;
    Source source;
    Callback<Result<std::optional<Import>>> done;
    size_t saved = 0;
    Index index{};
  };
  // Saves and enters the rows, unless an import has its id already. `done` gets that one.
  void begin_once(Saving saving);
  // The files that are saved, and of which the desk lacks some rows.
  std::vector<ImportId> being_entered() const;
  // Whether one of those, other than `own`, has a row under this request's reference.
  bool is_in_another_file(const ImportId& own, const pool::LedgerRequest& request) const;
  // The saved or announced rows that the desk lacks, and whose references are like this request's.
  Result<std::vector<wallet::Request>> unentered_like(const wallet::Request& request) const;
  // Fails with `busy` if a new request would have to wait for a saved row that the desk lacks.
  Result<> check_awaits_no_row(const wallet::Request& request) const;
  struct Progress {
    size_t requests_entered = 0;
    size_t rows = 0;  // Of the whole file, where a draw-and-pay is one.
  };
  // Only for a file that was uploaded in this run, and is not whole yet.
  std::optional<Progress> progress(const ImportId& id) const;

  Result<std::optional<Import>> find(const ImportId& id) const { return tables_.find(id); }
  Result<std::vector<Import>> newest(size_t limit, const std::optional<ImportId>& before) const;
  // A retry that waits for this request.
  std::optional<ImportId> retry_that_awaits(const RequestState& state) const;

  Rows rows_of(const ImportId& id) const;
  static Rows rows_in(std::vector<sheets::Row> rows);
  // Looks up each row in order, in slices of work for `call`, and then runs `done`. The first slice
  // runs at once. Give `saved` if they are the rows of that import.
  void walk(const Call::Ptr& call, Rows rows, Pairs pairs, Visit visit, Context::Slice done,
            std::optional<ImportId> saved = {}, size_t first = 0);
  // The row with which `rows` begin. It is at `index` of the import.
  Result<WholeRow> look_up(const ImportId& id, size_t index,
                           std::span<const sheets::Row> rows) const;
  // Whether the row awaits approval, and a decision on its file may take it. That must not reach a
  // colleague's request, a pair of which the row is one half, or a plain payment in place of a
  // pair.
  bool is_held_as_its_own(const Import& import, const WholeRow& row) const;

  // It rises whenever a row of any file is turned away, or may have been given up.
  size_t rows_turned_away() const { return turned_away_.size() + wallet_.losses().last(); }

  ImportTables& tables() { return tables_; }

  const Slots check_slots{4};     // For uploads that have been read and are being checked.
  const Slots upload_turn{1};     // Held from before an upload is checked until it is saved.
  const Slots workbook_slots{4};  // For results that are being written as workbooks.

 private:
  struct Entering {
    Import import;
    uint64_t entered = 0;
    size_t origin_read = 0;
    std::vector<Task>
        waiting{};  // Each runs once all is entered, or the wallet can take no more now.
    std::optional<size_t> rows{};
    Index index{};
  };

  Result<bool> needs_saving(const Saving& saving) const;
  void save_some(std::unique_ptr<Saving> saving);
  void end_saving(Saving& saving);
  void enter_later(const ImportId& id, Duration delay = {});
  void join_queue(const Entering& file);
  Result<> enter_what_fits(Entering& file);
  Result<> enter_some(Entering& file, size_t most);
  bool has_come_in_since(const ImportId& id, const WholeRow& turned_away) const;
  void turn_away(const ImportId& id, const sheets::Row& row, const std::string& why);
  Result<uint64_t> stated_different_at(const ImportId& id, uint32_t row) const;
  void turn_away_if_alike(const Entering& file, std::span<const sheets::Row> halves,
                          bool try_again);
  void turn_away_if_spoilt(const ImportId& id, const sheets::Row& row, bool try_again);
  Result<std::vector<sheets::Row>> open_rows_among(std::vector<sheets::Row>& rows,
                                                   const ImportId& retry, size_t& read) const;
  Result<bool> has_moved_on(const Import& retry, size_t index, const sheets::Row& row) const;
  // Whatever holds the row's reference now.
  Result<std::optional<RequestState>> look_up(const sheets::Row& row) const;
  // The same for the row with which `rows` begin, which may be a pair.
  Result<WholeRow> look_up(std::span<const sheets::Row> rows) const;

  Context& context_;
  Loop& loop_;
  wallet::Wallet& wallet_;
  ImportTables tables_;
  std::map<ImportId, size_t> saving_;  // The number of rows of each.
  std::map<ImportId, Entering> entering_;
  std::deque<ImportId> queue_;  // The same files, in the order in which they were saved.
  std::vector<std::weak_ptr<const Offered>> announced_;
  std::map<wallet::FileId, ImportId> retries_;
  std::map<std::pair<ImportId, uint32_t>, std::string> turned_away_;  // As in ImportTables.
  bool is_held_up_ = false;  // The desk refused the last slice.
  Lifetime lifetime_;
};

}  // namespace pledger::service
