// Counts a file's rows by status with a draw-and-pay as one row, where an import's own tally has
// two requests.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "contracts/pool/api/imports.h"

namespace pledger::service {

// Nothing is saved. A file's rows are read when it is first asked about, and from then on one is
// looked up again only if it has changed.
class ImportRowCounts {
 public:
  ImportRowCounts(Context& context, Imports& imports) : context_(context), imports_(imports) {}

  static bool concerns(const Import& import);
  // `done` gets the API's `by_row`, or null if the file has no draw-and-pay. It runs at once if
  // there is little to look up, and otherwise after slices of work for `call`.
  void count(const Call::Ptr& call, const Import& import, Callback<nlohmann::json> done);
  // The request has begun a round, has its outcome, or no longer awaits approval.
  void on_changed(const RequestState& state);

 private:
  struct Request {
    Status status = Status::pending;
    bool is_conflict = false;
    bool is_anothers = false;  // A colleague of the uploader had entered it first.
    bool ends_pair = false;

    std::string_view status_text() const { return is_conflict ? "conflict" : to_string(status); }
  };
  struct File {
    Import import;
    std::vector<Request> requests{};  // Those that have been read.
    uint32_t last_number = 0;
    absl::btree_set<uint32_t> stale{};
    // Of those that may have another round, by a hash of their names.
    absl::flat_hash_map<size_t, uint32_t> indexes{};

    void look_at(uint32_t index, const sheets::Row& row, const std::optional<RequestState>& state);
    nlohmann::json counts(const Imports::HeldAhead& held_ahead) const;
  };

  void refresh(const Call::Ptr& call, File& file, uint32_t first, Task done);

  Context& context_;
  Imports& imports_;
  std::map<ImportId, File> files_;
};

}  // namespace pledger::service
