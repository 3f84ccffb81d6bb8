// Counts a file's rows by how they stand now.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "contracts/pool/api/hub_share.h"
#include "contracts/pool/api/imports/imports.h"
#include "contracts/pool/wallet/engine.h"

namespace pledger::service {

// A failed row may be tried again, and a bank may answer weeks later, so no count is saved. A
// file's rows are looked up when it is first asked about. From then on only those that can still
// change are kept, and one is looked up again only if it has.
class ImportCounts {
 public:
  enum Kind : uint8_t {
    pending,
    held,
    held_for_another,  // It awaits approval, and not as the file's own request.
    refused,
    rejected,
    conflict,
    // These have all committed.
    plain,
    awaiting_bank,
    accepted_by_bank,
    returned,  // Or on its way back.
    release_not_kept,
    undone,  // A payback that was reversed, or a write-off that was undone.
  };

  struct Counts {
    std::array<size_t, undone + 1> rows{};
    size_t called_off = 0;  // Committed acceptances that nobody is to wire.
    size_t for_hub = 0;
    size_t in_doubt = 0;  // Whether they are the hub's.
    // The other committed ones by their clerk and time of entry, which the rows of a slice share.
    std::map<std::pair<std::string, uint64_t>, size_t> acceptances;
    // The numbers of the rows that last stop or resume a line, where it has been switched back
    // since.
    std::set<uint32_t> switched_back;
    std::map<ImportId, size_t> by_retry;  // The rows that other imports are trying again.
  };

  ImportCounts(Context& context, Imports& imports) : context_(context), imports_(imports) {}

  // `done` runs at once if there is little to look up, and otherwise after slices of work for
  // `call`.
  void count(const Call::Ptr& call, const Import& import, Callback<const Counts&> done);

  // The request has begun a later round, has its outcome, or no longer awaits approval.
  void on_changed(const RequestState& state);

 private:
  // A row that may change.
  struct Followed {
    Kind kind{};
    std::optional<pool::Place> undecided{};  // Its payment, while that is open.
    const ImportId* retry = nullptr;         // A key of `by_retry`.
  };

  struct Acceptance {
    std::pair<std::string, uint64_t> entry;  // As in `Counts::acceptances`.
    bool is_called_off = false;
    bool is_closed = false;
    ledger::Position position = 0;
  };

  // Rows are known by the index of their first request.
  struct File {
    Import import;
    bool lacks_rows = false;  // Release 0.1 dropped the committed rows of a finished import.
    uint32_t read = 0;
    Counts counts{};
    absl::btree_map<uint32_t, Followed> followed{};
    absl::btree_set<uint32_t> stale{};
    std::map<notes::MemberId, WholeRow> last_switches{};
    absl::btree_map<std::string, Acceptance> accepted{};  // By the payment's id.
    uint64_t closings_seen = 0;
  };

  const pool::Engine& engine() const { return context_.wallet.contract<pool::Engine>(); }
  // The rows beyond `entered` count as pending, with no look.
  Result<> refresh(const Call::Ptr& call, File& file, uint32_t first, size_t entered, Task done);
  // Each does one slice, and returns where the next begins.
  Result<uint32_t> look_again(File& file, uint32_t first);
  Result<uint32_t> read_on(File& file);
  void mark_stale(const std::string& ref);
  bool has_changed(const File& file, uint32_t index, const Followed& row) const;
  // Returns whether the row has committed, and there is no more to it.
  bool recount(File& file, uint32_t index, const WholeRow& row);
  void follow_closings(File& file) const;
  void add_acceptances(File& file, const HubShare& share, Counts& counts) const;
  Followed standing_of(const File& file, const WholeRow& row) const;

  Context& context_;
  Imports& imports_;
  std::map<ImportId, File> files_;
  size_t corrections_seen_ = 0;
  uint64_t losses_seen_ = 0;
  absl::btree_set<std::tuple<size_t, File*, uint32_t>> by_ref_;  // Followed rows, by a hash.
};

}  // namespace pledger::service
