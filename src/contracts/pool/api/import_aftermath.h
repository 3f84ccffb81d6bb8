// Counts the committed rows of a file that are not plain successes: its payments and releases, by
// what the banks have made of them, and the acceptances that were another clerk's.
#pragma once

#include "contracts/pool/api/imports.h"
#include "contracts/pool/wallet/engine.h"

namespace pledger::service {

// Whoever accepts a payment wires the money, so such a row is no success for the file's uploader.
bool is_anothers_acceptance(std::string_view uploader, const sheets::Row& row,
                            const RequestState& state);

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
    size_t accepted_by_others = 0;
  };

  ImportAftermath(Imports& imports, wallet::Wallet& wallet) : imports_(imports), wallet_(wallet) {}

  static bool concerns(const Import& import);
  // `done` runs at once if there is little to look up.
  void count(const Import& import, Callback<Result<Counts>> done);
  void on_final(const RequestState& state);

 private:
  struct Followed {
    sheets::Row row;
    size_t Counts::* count = nullptr;      // The one that it adds to, if any.
    std::optional<pool::Place> undecided;  // Its payment, while that is open.
    bool is_stale = false;
  };
  struct File {
    std::string uploader;
    size_t rows_read = 0;
    Counts settled;
    std::map<RequestName, Followed> followed;
  };

  const pool::Engine& engine() const { return wallet_.contract<pool::Engine>(); }
  void refresh(const ImportId& id, Callback<Result<Counts>> done);
  void look_at(const ImportId& id, const sheets::Row& row,
               const std::optional<RequestState>& state);

  Imports& imports_;
  wallet::Wallet& wallet_;
  std::map<ImportId, File> files_;
};

}  // namespace pledger::service
