// Counts the committed rows of a file that are not plain successes: its payments and releases, by
// what the banks have made of them, its acceptances, by their clerks, and its stops and resumptions
// that were tried again.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "contracts/pool/api/imports.h"
#include "contracts/pool/wallet/engine.h"

namespace pledger::service {

// A bank may answer weeks later, so the counts are worked out from the wallet's book and never
// saved. A file's rows are read when it is first asked about. From then on only those that can
// still change are kept, and one is looked up again only if it has.
class ImportAftermath {
 public:
  struct Counts {
    size_t awaiting = 0;
    size_t accepted = 0;
    size_t returned = 0;  // With those that are on their way back.
    size_t releases_not_kept = 0;
    // Rows that were undone and tried again, by their status if that has not committed. The
    // import's own tally has them as committed.
    std::map<Status, size_t> tried_again;
    size_t held_for_others = 0;  // Those of them that await approval for another clerk.
    size_t conflicts = 0;        // Stops and resumptions whose reference has gone to another line.
    // By their clerk and time of entry, which the rows of a slice share.
    std::map<std::pair<std::string, uint64_t>, size_t> acceptances;
  };

  ImportAftermath(Context& context, Imports& imports) : context_(context), imports_(imports) {}

  static bool concerns(const Import& import);
  // `done` runs at once if there is little to look up, and otherwise after slices of work for
  // `call`.
  void count(const Call::Ptr& call, const Import& import, Callback<const Counts&> done);
  // The request has begun a round, has its outcome, or no longer awaits approval.
  void on_changed(const RequestState& state);

 private:
  enum class Kind : uint8_t { uncounted, awaiting, returned, tried_again, conflict };
  struct Followed {
    std::optional<pool::Place> undecided;  // Its payment, while that is open.
    Kind kind{};
    bool is_stale = false;
    Status status{};                   // If it is tried again.
    bool is_held_for_another = false;  // Likewise.
  };
  struct File {
    ImportId id;
    std::string clerk;
    uint32_t rows_read = 0;
    Counts counts;
    absl::btree_map<uint32_t, Followed> followed;   // By the row's index.
    absl::flat_hash_map<size_t, uint32_t> indexes;  // Of those rows, by a hash of their names.

    void count(const Followed& row, int change);
  };

  const pool::Engine& engine() const { return context_.wallet.contract<pool::Engine>(); }
  Result<> refresh(const Call::Ptr& call, File& file, uint32_t first, Task done);
  void read_new_rows(const Call::Ptr& call, File& file, Task done);
  bool must_look_again(File& file, Followed& row) const;
  void look_at(File& file, uint32_t index, const sheets::Row& row,
               const std::optional<RequestState>& state);
  // None once the row has been counted for good.
  std::optional<Followed> judge(File& file, uint32_t index, const sheets::Row& row,
                                const std::optional<RequestState>& state) const;

  Context& context_;
  Imports& imports_;
  std::map<ImportId, File> files_;
};

}  // namespace pledger::service
